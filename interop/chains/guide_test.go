package chains

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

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

// interop/guide runs the other sections.
func TestGuideWithdrawsBitcoinsWithTwoApprovers(t *testing.T) {
	node, c := startRegtestNode(t), startCluster(t)
	rpc, recipient := node.RPCConfig(), require(node.NewAddress()).String()
	c.writeFile(t, "rpc.crt", string(rpc.Certificates))
	c.writeFile(t, "btcctl.conf", "")
	// Each approver enters yes, and btcd's client takes the same commands as Bitcoin Core's.
	environment := fmt.Sprintf(`
		keyforge() { if [[ $2 == approve ]]; then command keyforge "$@" <<< yes; else command keyforge "$@"; fi; }
		bitcoin-cli() { %s -C btcctl.conf --rpccert rpc.crt -s %s -u %s -P %s "${@:2}"; }
		RECIPIENT=%s
	`, strings.TrimSpace(string(require(exec.CommandContext(t.Context(), "go", "tool", "-n", "btcctl").Output()))),
		rpc.Host, rpc.User, rpc.Pass, recipient)
	runSection := func(heading string) string { return c.runShell(t, environment+readGuideCommands(t, heading)) }

	runSection("1. Create the keys")
	runSection("Receive")
	addresses := strings.Fields(string(require(os.ReadFile(filepath.Join(c.Directory, "addresses.txt")))))
	environment += fmt.Sprintf("DEPOSIT_ID=%s\n", node.confirmDeposit(t, 1_000_000, addresses...).TxHash())
	runSection("List each deposit")
	environment += "ORDER=order AMOUNT=0.07 FEE_RATE=5\n"
	runSection("Request")
	c.runShell(t, environment+`cp order.json one.json
		keyforge signature approve one.json --approver-key alice.pem
		if keyforge signature submit one.json --spending-key spending.pem; then exit 1; fi`)
	runSection("Approve")
	id := require(chainhash.NewHashFromStr(runSection("Sign and broadcast")))
	require(node.Client.Generate(1))
	confirmed := require(node.Client.GetRawTransactionVerbose(id))
	if payment := confirmed.Vout[0]; confirmed.Confirmations != 1 || len(confirmed.Vin) != 12 || payment.Value != 0.07 ||
		payment.ScriptPubKey.Address != recipient {
		t.Errorf("the withdrawal is %+v", confirmed)
	}
	if output := runSection("5. Watch the ledger"); strings.Count(output, "approved by") != 12 ||
		strings.Count(output, "signed    bitcoin") != 12 {
		t.Errorf("the ledger shows\n%s", output)
	}
}
