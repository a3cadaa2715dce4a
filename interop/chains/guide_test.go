package chains

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/chainhash/v2"
)

// readGuideCommands returns the shell blocks under a heading of docs/withdrawals.md.
func readGuideCommands(t *testing.T, heading string) (script string) {
	_, section, _ := strings.Cut(string(require(os.ReadFile("../../docs/withdrawals.md"))), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script += match[1]
	}
	if script == "" {
		t.Fatalf("the guide has no command under %q", heading)
	}
	return script
}

// guideSession runs sections of the guide against a cluster and a btcd node.
type guideSession struct {
	*testCluster
	t    *testing.T
	node regtestNode
	// environment precedes each script.
	environment string
}

// startGuideSession runs the guide up to the vault's first addresses.
func startGuideSession(t *testing.T) *guideSession {
	g := &guideSession{t: t, node: startRegtestNode(t), testCluster: startCluster(t)}
	rpc := g.node.RPCConfig()
	g.writeFile(t, "rpc.crt", string(rpc.Certificates))
	g.writeFile(t, "btcctl.conf", "")
	// Each approver enters yes, and btcd's client takes the same commands as Bitcoin Core's.
	g.environment = fmt.Sprintf(`
		keyforge() { if [[ $2 == approve ]]; then command keyforge "$@" <<< yes; else command keyforge "$@"; fi; }
		bitcoin-cli() { %s -C btcctl.conf --rpccert rpc.crt -s %s -u %s -P %s "${@:2}"; }
	`, strings.TrimSpace(string(require(exec.CommandContext(t.Context(), "go", "tool", "-n", "btcctl").Output()))),
		rpc.Host, rpc.User, rpc.Pass)
	g.runSections("", "1. Create the keys", "Receive")
	return g
}

// runSections sets the shell variables in assignments, and returns the output of the last section.
func (g *guideSession) runSections(assignments string, headings ...string) (output string) {
	g.t.Helper()
	for _, heading := range headings {
		output = g.runShell(g.t, g.environment+assignments+"\n"+readGuideCommands(g.t, heading))
	}
	return output
}

func (g *guideSession) readWords(name string) []string {
	return strings.Fields(string(require(os.ReadFile(filepath.Join(g.Directory, name)))))
}

func (g *guideSession) listDeposit(amount int64, addresses ...string) {
	g.runSections("DEPOSIT_ID="+g.node.confirmDeposit(g.t, amount, addresses...).TxID(), "List each deposit")
}

// interop/guide runs the other sections.
func TestGuideWithdrawsBitcoinsWithTwoApprovers(t *testing.T) {
	g := startGuideSession(t)
	recipient := require(g.node.NewAddress()).String()
	g.listDeposit(1_000_000, g.readWords("addresses.txt")...)
	order := "ORDER=order AMOUNT=0.07 FEE_RATE=5 RECIPIENT=" + recipient
	g.runSections(order, "Request")
	g.runShell(t, g.environment+`cp order.json one.json
		keyforge signature approve one.json --approver-key alice.pem
		if keyforge signature submit one.json --spending-key spending.pem; then exit 1; fi`)
	id := require(chainhash.NewHashFromStr(g.runSections(order, "Approve", "Sign and broadcast")))
	require(g.node.Client.Generate(1))
	confirmed := require(g.node.Client.GetRawTransactionVerbose(id))
	if payment := confirmed.Vout[0]; confirmed.Confirmations != 1 || len(confirmed.Vin) != 12 || payment.Value != 0.07 ||
		payment.ScriptPubKey.Address != recipient {
		t.Errorf("the withdrawal is %+v", confirmed)
	}
	if output := g.runSections("", "5. Watch the ledger"); strings.Count(output, "approved by") != 12 ||
		strings.Count(output, "signed    bitcoin") != 12 {
		t.Errorf("the ledger shows\n%s", output)
	}
}

// deriveDescriptorAddress returns the address of a Taproot descriptor, with index in place of its wildcard.
func deriveDescriptorAddress(descriptor string, index uint32) string {
	match := regexp.MustCompile(`^tr\(\[\w{8}](\w+)(?:/([01])/\*)?\)#\w{8}$`).FindStringSubmatch(descriptor)
	key := require(hdkeychain.NewKeyFromString(match[1]))
	if match[2] != "" {
		key = deriveKey(key, []uint32{uint32(match[2][0] - '0'), index})
	}
	return encodeTaprootAddress(require(key.ECPubKey()), nil)
}

func TestGuideMakesTwentyWithdrawalsAndASweep(t *testing.T) {
	const withdrawalCount, depositAmount, paymentAmount = 20, 1_000_000, 100_000
	g := startGuideSession(t)
	_, firstHeight, err := g.node.Client.GetBestBlock()
	requireNoError(t, err)
	descriptors := g.readWords("bitcoin.descriptor")
	if len(descriptors) != 3 {
		t.Fatalf("the descriptors are %q, expected those of m/0/*, m/1/* and m", descriptors)
	}
	vaultAddresses, idByRecipient := []string{deriveDescriptorAddress(descriptors[1], 0)}, make(map[string]string)
	withdraw := func(number int, amount string, isReplaced bool) {
		recipient := require(g.node.NewAddress()).String()
		order := fmt.Sprintf("ORDER=order-%d AMOUNT=%s RECIPIENT=%s FEE_RATE=", number, amount, recipient)
		idByRecipient[recipient] = g.runSections(order+"2", "Request", "Approve", "Sign and broadcast")
		if isReplaced {
			idByRecipient[recipient] = g.runSections(order+"20", "Replace a withdrawal", "Request", "Approve",
				"Sign and broadcast")
		}
	}
	// Two withdrawals share each block, so the second could replace the first. The last deposits are beyond index 1,000.
	for number := 0; number < withdrawalCount; number += 2 {
		addresses := []string{deriveDescriptorAddress(descriptors[0], uint32(70*number)),
			deriveDescriptorAddress(descriptors[2], 0)}[:1+number/2%2]
		vaultAddresses = append(vaultAddresses, addresses...)
		g.listDeposit(depositAmount, addresses...)
		pending := g.node.confirmDeposit(t, depositAmount, addresses[0])
		withdraw(number, []string{"0.001", "rest", "0.001"}[number/2%3], number%8 == 2)
		g.runSections("DEPOSIT_ID="+pending.TxID(), "List each deposit")
		withdraw(number+1, []string{"0.001", "0.001", "0.001", "rest"}[number/2%4], number%8 == 4)
	}
	withdraw(withdrawalCount, "rest", false)
	require(g.node.Client.Generate(1))

	paymentCount := 0
	for height := int64(firstHeight); height <= require(g.node.Client.GetBlockCount()); height++ {
		for _, transaction := range require(g.node.Client.GetBlockVerboseTx(
			require(g.node.Client.GetBlockHash(height)))).RawTx {
			for _, output := range transaction.Vout {
				address, id := output.ScriptPubKey.Address, require(chainhash.NewHashFromStr(transaction.Txid))
				if expectedID, isPayment := idByRecipient[address]; isPayment {
					if paymentCount++; expectedID != transaction.Txid ||
						len(transaction.Vout) > 1 && output.Value != paymentAmount/1e8 {
						t.Errorf("%s pays %v to %s, expected only transaction %s", id, output.Value, address, expectedID)
					}
				} else if slices.Contains(vaultAddresses, address) && require(g.node.Client.GetTxOut(id, output.N, true)) != nil {
					t.Errorf("the sweep has left %v at %s", output.Value, address)
				}
			}
		}
	}
	if paymentCount != withdrawalCount+1 {
		t.Errorf("%d payments have confirmed, expected %d", paymentCount, withdrawalCount+1)
	}
}
