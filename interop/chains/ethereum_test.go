package chains

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/params"

	"github.com/fuller-keyforge/keyforge/client"
)

const tokenInterface = `[
	{"type": "function", "name": "transfer", "inputs": [{"type": "address"}, {"type": "uint256"}],
		"outputs": [{"type": "bool"}]},
	{"type": "function", "name": "balanceOf", "inputs": [{"type": "address"}], "outputs": [{"type": "uint256"}]}]`

var tokenAddress, recipient = common.HexToAddress("0x70ce"), common.HexToAddress("0xbeef")

// assembleToken returns a contract with ERC-20's transfer, balanceOf and Transfer event. The storage slot of a balance
// is its owner's address.
func assembleToken(token abi.ABI) []byte {
	const transferOffset, revertOffset = 0x40, 0xc0
	code := program.New()
	pushArgument := func(index int) *program.Program { return code.Push(4 + 32*index).Op(vm.CALLDATALOAD) }
	returnWord := func() { code.Push(0).Op(vm.MSTORE).Return(0, 32) }
	startBlock := func(offset int) { code.Append(make([]byte, offset-code.Size())).Op(vm.JUMPDEST) }

	code.Push(0).Op(vm.CALLDATALOAD).Push(224).Op(vm.SHR).Push(token.Methods["transfer"].ID).Op(vm.EQ)
	code.Push(transferOffset).Op(vm.JUMPI)
	pushArgument(0).Op(vm.SLOAD)
	returnWord()

	startBlock(transferOffset)
	pushArgument(1).Op(vm.CALLER, vm.SLOAD, vm.LT).Push(revertOffset).Op(vm.JUMPI)
	pushArgument(1).Op(vm.CALLER, vm.SLOAD, vm.SUB, vm.CALLER, vm.SSTORE)
	pushArgument(1)
	pushArgument(0).Op(vm.SLOAD, vm.ADD)
	pushArgument(0).Op(vm.SSTORE)
	pushArgument(1).Push(0).Op(vm.MSTORE)
	pushArgument(0).Op(vm.CALLER).Push(crypto.Keccak256([]byte("Transfer(address,address,uint256)")))
	code.Push(32).Push(0).Op(vm.LOG3).Push(1)
	returnWord()

	startBlock(revertOffset)
	return code.Push(0).Push(0).Op(vm.REVERT).Bytes()
}

// checkEthereumTransfers has account send ether and a token from its deposit address.
func checkEthereumTransfers(t *testing.T, c *testCluster, account *client.EthereumAccount, depositAddress string) {
	sender := common.HexToAddress(depositAddress)
	if sender.Hex() != depositAddress || sender != account.Address {
		t.Fatalf("the address is %s, go-ethereum prints %s, and the account has %x", depositAddress, sender, account.Address)
	}
	token := require(abi.JSON(strings.NewReader(tokenInterface)))
	backend := simulated.NewBackend(types.GenesisAlloc{sender: {Balance: big.NewInt(params.Ether)},
		tokenAddress: {Code: assembleToken(token),
			Storage: map[common.Hash]common.Hash{common.BytesToHash(sender[:]): common.BigToHash(big.NewInt(1000))}}})
	defer backend.Close()
	node := backend.Client()
	signer := types.LatestSignerForChainID(require(node.ChainID(c.ctx)))
	options := bind.TransactOpts{From: account.Address, Context: c.ctx,
		Signer: client.NewTransactionSigner[common.Address](c.ctx, account, signer)}
	mineTransaction := func(transaction *types.Transaction, err error) {
		t.Helper()
		requireNoError(t, err)
		backend.Commit()
		if receipt := require(bind.WaitMined(c.ctx, node, transaction.Hash())); receipt.Status != 1 {
			t.Fatalf("the transaction failed: %+v", receipt)
		}
	}

	// A gas price selects a legacy transaction (EIP-155). The token's has dynamic fees (EIP-1559).
	payment := options
	payment.Value, payment.GasLimit, payment.GasPrice = big.NewInt(5), 300_000, big.NewInt(2*params.GWei)
	mineTransaction(bind.NewBoundContract(recipient, abi.ABI{}, node, node, node).RawTransact(&payment, nil))
	contract := bind.NewBoundContract(tokenAddress, token, node, node, node)
	mineTransaction(contract.Transact(&options, "transfer", recipient, big.NewInt(300)))

	if balance := require(node.BalanceAt(c.ctx, recipient, nil)); balance.Int64() != 5 {
		t.Errorf("the recipient has %v wei, expected 5", balance)
	}
	for owner, expected := range map[common.Address]int64{sender: 700, recipient: 300} {
		var results []any
		requireNoError(t, contract.Call(nil, &results, "balanceOf", owner))
		if balance := results[0].(*big.Int); balance.Int64() != expected {
			t.Errorf("%s has %v tokens, expected %d", owner, balance, expected)
		}
	}
	if _, err := options.Signer(recipient, types.NewTx(new(types.LegacyTx))); err == nil {
		t.Error("the account signed for another sender")
	}
}
