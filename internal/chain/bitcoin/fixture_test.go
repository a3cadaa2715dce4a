package bitcoin

import (
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// recipient is the P2WPKH example of BIP 173.
const recipient = "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"

// fixture is a wallet whose private key is known, with a PSBT that pays 0.5 bitcoins from deposits of 1 bitcoin each.
type fixture struct {
	*Wallet
	privateKey *btcec.PrivateKey
	deposit    *wire.MsgTx
	psbt       *PSBT
}

func newFixture(t testing.TB, isECDSA bool, paths ...bip32.Path) *fixture {
	privateKey, publicKey := btcec.PrivKeyFromBytes([]byte("vault key"))
	f := &fixture{privateKey: privateKey, deposit: wire.NewMsgTx(2), Wallet: &Wallet{IsECDSA: isECDSA,
		Network: address.Mainnet,
		Key:     protocoltest.Require(bip32.NewExtendedKey(publicKey.SerializeCompressed(), [32]byte{1}))}}
	f.deposit.AddTxIn(new(wire.TxIn))
	for _, path := range paths {
		f.deposit.AddTxOut(wire.NewTxOut(satoshisPerBitcoin, protocoltest.Require(f.deriveKey(path, nil)).script))
	}
	f.psbt = protocoltest.Require(f.CreatePSBT(t.Context(), f.newWithdrawal()))
	return f
}

func (f *fixture) newWithdrawal() *Withdrawal {
	return &Withdrawal{Deposits: [][]byte{encodeTransaction(f.deposit)}, FeeRate: 2, ScanCount: 8,
		Payments: []Payment{{Address: recipient, Amount: satoshisPerBitcoin / 2}}}
}

// reviewPSBT encodes the fixture's transaction and PSBT, and reviews what ParsePSBT returns.
func (f *fixture) reviewPSBT() (*Review, []InputRequest, error) {
	if _, isVersion0 := f.psbt.global.findValue(globalUnsignedTransaction); isVersion0 {
		f.psbt.global.setValue(globalUnsignedTransaction, nil, encodeTransaction(f.psbt.transaction))
	}
	parsed, err := ParsePSBT(f.psbt.Encode())
	if err != nil {
		return nil, nil, err
	}
	f.psbt = parsed
	return f.ReviewPSBT(parsed)
}

func (f *fixture) signRequest(request InputRequest) []byte {
	child := protocoltest.Require(f.Key.DeriveChild(request.Path))
	var scalar btcec.ModNScalar
	scalar.SetBytes(&child.Tweak.Value)
	key := btcec.PrivKeyFromScalar(scalar.Add(&f.privateKey.Key))
	if f.IsECDSA {
		return protocoltest.Require(ecdsa.SignCompact(key, request.Sighash, true))[1:]
	}
	key = txscript.TweakTaprootPrivKey(*key, request.MerkleRoot)
	return protocoltest.Require(schnorr.Sign(key, request.Sighash)).Serialize()
}

// signPSBT returns the encoded transaction, or nil if that is incomplete.
func (f *fixture) signPSBT(requests []InputRequest) []byte {
	var signatures [][]byte
	for _, request := range requests {
		signatures = append(signatures, f.signRequest(request))
	}
	return f.AddSignatures(f.psbt, requests, signatures)
}

// executeScripts validates an encoded transaction against the real deposit.
func (f *fixture) executeScripts(encoded []byte) error {
	transaction, fetcher := protocoltest.Require(decodeTransaction(encoded)), txscript.NewMultiPrevOutFetcher(nil)
	for _, input := range transaction.TxIn {
		fetcher.AddPrevOut(input.PreviousOutPoint, f.deposit.TxOut[input.PreviousOutPoint.Index])
	}
	for index, input := range transaction.TxIn {
		spent := fetcher.FetchPrevOutput(input.PreviousOutPoint)
		engine := protocoltest.Require(txscript.NewEngine(spent.PkScript, transaction, index, txscript.StandardVerifyFlags,
			nil, txscript.NewTxSigHashes(transaction, fetcher), spent.Value, fetcher))
		if err := engine.Execute(); err != nil {
			return err
		}
	}
	return nil
}

func (m *fieldMap) deleteType(keyType byte) {
	*m = slices.DeleteFunc(*m, func(f field) bool { return f.key[0] == keyType })
}

func requireError(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: the error is %v, expected %q", name, err, expected)
	}
}
