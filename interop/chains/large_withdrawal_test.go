package chains

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var inputCount = flag.Int("input-count", 3, "the number of inputs in TestApprovedWithdrawalOfEachScheme")

// With -v, it logs the time of each command.
func TestApprovedWithdrawalOfEachScheme(t *testing.T) {
	node, c := startRegtestNode(t), startCluster(t)
	c.runShell(t, readGuideCommands(t, "1. Create the keys"))
	recipient := require(node.NewAddress()).String()
	for _, vault := range [][2]string{{"schnorr", "bitcoin-taproot"}, {"ecdsa", "bitcoin-segwit"}} {
		t.Run(vault[0], func(t *testing.T) {
			timeCommand := func(format string, arguments ...any) string {
				command, startTime := strings.ReplaceAll(fmt.Sprintf(format, arguments...), "VAULT", vault[0]), time.Now()
				defer func() { t.Logf("%v: %.40s", time.Since(startTime).Round(time.Millisecond), command) }()
				return c.runShell(t, "keyforge "+command)
			}
			timeCommand("key create VAULT --curve secp256k1 --scheme VAULT")
			var deposits []string
			for addresses := range slices.Chunk(strings.Fields(timeCommand(
				"key address VAULT --chain %s --network regtest --path m/0/0 --count %d", vault[1], *inputCount)), 100) {
				deposits = append(deposits, encodeTransaction(node.confirmDeposit(t, 100_000, addresses...)))
			}
			c.writeFile(t, "deposits.hex", strings.Join(deposits, "\n"))
			timeCommand("psbt create VAULT --network regtest --deposits deposits.hex --to %s=rest --fee-rate 2 "+
				"--scan-count %d > unsigned.psbt", recipient, *inputCount)
			timeCommand("sign VAULT --psbt unsigned.psbt --output VAULT.json")
			timeCommand("signature show VAULT.json")
			timeCommand("signature approve VAULT.json --approver-key alice.pem --yes")
			timeCommand("signature approve VAULT.json --approver-key carol.pem --yes --offline")
			withdrawal := decodeTransaction(t,
				timeCommand("signature submit VAULT.json --spending-key spending.pem --extract --timeout 5m"))
			if node.confirmTransaction(t, withdrawal); len(withdrawal.TxIn) != *inputCount {
				t.Errorf("the withdrawal has %d inputs", len(withdrawal.TxIn))
			}
		})
	}
}
