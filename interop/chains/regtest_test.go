package chains

import (
	"bytes"
	"encoding/hex"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/integration/rpctest"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

var regtestParameters = &chaincfg.RegressionNetParams

// regtestNode is a btcd process on loopback, with a wallet that holds mined coins.
type regtestNode struct{ *rpctest.Harness }

func startRegtestNode(t *testing.T) regtestNode {
	program := strings.TrimSpace(string(require(exec.CommandContext(t.Context(), "go", "tool", "-n", "btcd").Output())))
	node := regtestNode{require(rpctest.New(regtestParameters, nil, []string{"--rejectnonstd", "--txindex"}, program))}
	t.Cleanup(func() { requireNoError(t, node.TearDown()) })
	requireNoError(t, node.SetUp(true, 20))
	return node
}

func computeScript(regtestAddress string) []byte {
	return require(txscript.PayToAddrScript(require(address.DecodeAddress(regtestAddress, regtestParameters))))
}

// confirmTransaction requires that the node relays transaction, and then accepts a block with it.
func (n regtestNode) confirmTransaction(t *testing.T, transaction *wire.MsgTx) {
	t.Helper()
	id, err := n.Client.SendRawTransaction(transaction, true)
	requireNoError(t, err)
	require(n.Client.Generate(1))
	if count := require(n.Client.GetRawTransactionVerbose(id)).Confirmations; count != 1 {
		t.Fatalf("transaction %s has %d confirmations, expected 1", id, count)
	}
}

// confirmDeposit returns a transaction whose first outputs pay amount to each address.
func (n regtestNode) confirmDeposit(t *testing.T, amount int64, addresses ...string) *wire.MsgTx {
	var outputs []*wire.TxOut
	for _, depositAddress := range addresses {
		outputs = append(outputs, wire.NewTxOut(amount, computeScript(depositAddress)))
	}
	deposit := require(n.CreateTransaction(outputs, 10, true))
	n.confirmTransaction(t, deposit)
	return deposit
}

func encodeTransaction(transaction *wire.MsgTx) string {
	var encoded bytes.Buffer
	_ = transaction.Serialize(&encoded) // A bytes.Buffer returns no error.
	return hex.EncodeToString(encoded.Bytes())
}

func decodeTransaction(t *testing.T, text string) *wire.MsgTx {
	transaction := new(wire.MsgTx)
	requireNoError(t, transaction.Deserialize(hex.NewDecoder(strings.NewReader(strings.TrimSpace(text)))))
	return transaction
}

// runShell runs a script in the cluster's directory, with the tenant's profile, and returns its standard output.
func (c *testCluster) runShell(t *testing.T, script string) string {
	t.Helper()
	var stderr bytes.Buffer
	shell := exec.CommandContext(c.ctx, "bash", "-c", "set -eo pipefail\n"+script)
	shell.Dir, shell.Stderr = c.Directory, &stderr
	shell.Env = append(os.Environ(), "KEYFORGE_PROFILE="+filepath.Join(c.Directory, "client.toml"),
		"PATH="+filepath.Dir(keyforgePath)+":"+os.Getenv("PATH"))
	output, err := shell.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, &stderr)
	}
	t.Logf("$ %s\n%s%.600s", script, &stderr, output)
	return strings.TrimSpace(string(output))
}

func (c *testCluster) writeFile(t *testing.T, name, content string) {
	requireNoError(t, os.WriteFile(filepath.Join(c.Directory, name), []byte(content), 0o600))
}
