//go:build linux

package e2e

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	btcaddress "github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// bitcoinVault is the Schnorr vault "v" of an enrolled tenant.
type bitcoinVault struct {
	*lifecycle
	key                        *client.ExtendedKey
	directory, spendingKeyPath string
	profile, otherProfile      string
}

func (v *bitcoinVault) writeFile(name string, content []byte) string {
	path := filepath.Join(v.directory, name)
	requireNoError(v.T, os.WriteFile(path, content, 0o600))
	return path
}

// requireOutput runs a command, by default with the tenant's profile, and searches both of its output streams.
func (v *bitcoinVault) requireOutput(status int, expected string, arguments ...string) {
	v.Helper()
	process := exec.CommandContext(v.ctx, programs.Keyforge, arguments...)
	process.Env = append(os.Environ(), "KEYFORGE_PROFILE="+v.profile)
	output, err := process.CombinedOutput()
	if process.ProcessState.ExitCode() != status || !bytes.Contains(output, []byte(expected)) {
		v.Errorf("keyforge %q printed %q (%v), expected status %d and %q", arguments, output, err, status, expected)
	}
}

// newWithdrawal spends inputCount deposits of one bitcoin. An amount of 0 takes them all.
func (v *bitcoinVault) newWithdrawal(inputCount int, amount client.Satoshis) *client.Withdrawal {
	address := protocoltest.Require(v.key.DeriveAddress("m/0/0", client.BitcoinTaproot, client.Mainnet))
	script := protocoltest.Require(txscript.PayToAddrScript(
		protocoltest.Require(btcaddress.DecodeAddress(address, &chaincfg.MainNetParams))))
	deposit := &wire.MsgTx{TxIn: []*wire.TxIn{{}}, TxOut: slices.Repeat([]*wire.TxOut{wire.NewTxOut(1e8, script)},
		inputCount)}
	var encoded bytes.Buffer
	requireNoError(v.T, deposit.Serialize(&encoded))
	return &client.Withdrawal{Deposits: [][]byte{encoded.Bytes()}, FeeRate: 2, ScanCount: 1, Payments: []client.Payment{
		{Address: "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", Amount: amount, TakesRemainder: amount == 0}}}
}

func (v *bitcoinVault) createPSBT(inputCount int, amount client.Satoshis) []byte {
	psbt, _, err := v.key.CreatePSBT(v.ctx, client.Mainnet, v.newWithdrawal(inputCount, amount))
	requireNoError(v.T, err)
	return []byte(psbt)
}

func TestBitcoinVaultSignsClosesAndIsRescued(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	v := &bitcoinVault{lifecycle: newLifecycle(ctx, t, c), directory: t.TempDir(), profile: c.GetProfilePath()}
	var certificate string
	certificate, v.otherProfile = v.createAdministrator("acme")
	v.runClient("admin", "add-tenant", "acme", certificate)
	v.spendingKeyPath = filepath.Join(v.directory, "spending.key")
	for path, profile := range map[string]string{v.spendingKeyPath: v.profile, v.spendingKeyPath + "2": v.otherProfile} {
		v.requireExitStatus(command.ExitSuccess, "", "spending-key", "create", path)
		v.requireExitStatus(command.ExitSuccess, "", "spending-key", "enroll", path, "--profile", profile)
	}
	v.runClient("key", "create", "v", "--curve", "secp256k1")
	v.key = protocoltest.Require(c.Administrator.GetExtendedKey(ctx, "v"))

	v.checkRequestIDs()
	v.checkRecreatedRequests()
	v.checkChangeOfClosingVault()
	v.runClient("spending-key", "authorize-export", "v", "--recovery-key", v.spendingKeyPath+".recovery")
	var shares []byte
	for _, node := range c.ListNodes(cluster.RoleOperator) {
		if slices.Contains(v.key.Key.Committee, node.Name) {
			shares = append(shares, protocoltest.Require(runProgram(ctx, programs.Keyforge, "share", "export",
				v.key.Key.PublicKey.String(), "--config", node.Config, "--json"))...)
		}
	}
	v.checkRescue(shares, func() { requireNoError(t, c.KillNodes(c.ListNodes(cluster.RoleReferee))) })
}

func (v *bitcoinVault) checkRequestIDs() {
	requestID, psbt := bytes.Repeat([]byte{7}, client.RequestIDSize), v.createPSBT(3, 1e6)
	sign := []string{"sign", "v", "--spending-key", v.spendingKeyPath, "--request-id", hex.EncodeToString(requestID)}
	listRecordedIDs := func() (ids []string) {
		for event, err := range v.Administrator.ListAuditEvents(v.ctx, client.AuditOptions{VaultID: "v"}) {
			requireNoError(v.T, err)
			ids = append(ids, event.RequestID.String())
		}
		return ids
	}
	signPSBT := slices.Concat(sign, []string{"--psbt", v.writeFile("first.psbt", psbt), "--extract"})
	v.requireOutput(command.ExitSuccess, "", signPSBT...)
	spendingKey := protocoltest.Require(identity.ReadSpendingKey(v.spendingKeyPath))
	if _, err := v.Administrator.SignPSBT(v.ctx, "v", v.createPSBT(5, 1e6), spendingKey,
		client.PSBTOptions{RequestID: requestID}); !errors.Is(err, client.ErrConflict) {
		v.Errorf("another PSBT with the request ID yields %v, expected ErrConflict", err)
	}
	v.requireOutput(command.ExitFailure, "request ID", append(sign, "--message", "c0ffee")...)
	for _, id := range listRecordedIDs() {
		v.requireOutput(command.ExitSuccess, id, signPSBT...)
	}
	if ids := listRecordedIDs(); len(ids) != 3 || ids[0] != hex.EncodeToString(requestID) {
		v.Errorf("the records have request IDs %v, expected %x and two others", ids, requestID)
	}
}

func (v *bitcoinVault) checkRecreatedRequests() {
	spendingKey := protocoltest.Require(identity.ReadSpendingKey(v.spendingKeyPath))
	for index, content := range []client.RequestContent{{Message: []byte("message")}, {PSBT: v.createPSBT(2, 1e6)}} {
		options := client.PSBTOptions{RequestID: bytes.Repeat([]byte{byte(index)}, client.RequestIDSize)}
		for attempt := range 2 {
			request := protocoltest.Require(v.Administrator.CreateSignatureRequest(v.ctx, "v", content))
			if _, err := v.Administrator.SubmitSignatureRequest(v.ctx, request, spendingKey, options); err != nil {
				v.Errorf("attempt %d of request %d: %v", attempt, index, err)
			}
		}
	}
}

func (v *bitcoinVault) checkChangeOfClosingVault() {
	withChange, requestPath := v.writeFile("change.psbt", v.createPSBT(1, 1e6)), filepath.Join(v.directory, "r.json")
	v.runClient("sign", "v", "--psbt", withChange, "--output", requestPath)
	v.runClient("key", "close", "v", "--confirm", v.key.Key.PublicKey.String(), "--recovery-key",
		v.spendingKeyPath+".recovery")
	const refusal = `the transaction has change, and vault "v" is closing`
	sign := []string{"sign", "v", "--psbt", withChange, "--spending-key", v.spendingKeyPath}
	v.requireOutput(command.ExitFailure, refusal, sign...)
	v.requireOutput(command.ExitFailure, refusal, "signature", "submit", requestPath, "--spending-key", v.spendingKeyPath)
	withdrawal := v.newWithdrawal(1, 0)
	create := []string{"psbt", "create", "v", "--fee-rate", "2", "--deposits",
		v.writeFile("deposits.hex", hex.AppendEncode(nil, withdrawal.Deposits[0])), "--to"}
	v.requireOutput(command.ExitFailure, refusal, append(create, withdrawal.Payments[0].Address+"=0.01")...)
	sweep := v.runClient(append(create, withdrawal.Payments[0].Address+"=rest")...)
	v.runClient("sign", "v", "--psbt", v.writeFile("sweep.psbt", sweep), "--spending-key", v.spendingKeyPath)
	v.runClient("key", "reopen", "v")
	v.runClient(sign...)
}

// forgeFirstPin returns shares, of which the first has the pin of the tenant's vault with vaultID.
func (v *bitcoinVault) forgeFirstPin(shares []byte, vaultID string) []byte {
	connection := protocoltest.Require(client.Open(v.profile))
	defer connection.Close()
	chain := connection.GetTrustedChain()
	root := protocol.ChainRoot{Tenant: chain.Tenant, SpendingKey: []byte(chain.FirstSpendingKey),
		RecoveryKey: []byte(chain.RecoveryKey)}
	computePin := func(id string) []byte {
		return []byte(protocol.ComputePin(protocol.SchemeSchnorr, protocol.DerivePinSalt(protocol.Digest(chain.Salt), id),
			root.ComputeDigest(protocol.ClusterID(chain.ClusterID))).String())
	}
	if !bytes.Contains(shares, computePin("v")) {
		v.Fatalf("no share has the computed pin %s", computePin("v"))
	}
	return bytes.Replace(shares, computePin("v"), computePin(vaultID), 1)
}

func (v *bitcoinVault) checkRescue(shares []byte, stopReferee func()) {
	keyFile, outputPath := v.runClient("key", "get", "v", "--json"), filepath.Join(v.directory, "private.json")
	keyPath, sharesPath := v.writeFile("key.json", keyFile), v.writeFile("shares.json", shares)
	renamedPath := v.writeFile("renamed.json", bytes.Replace(keyFile, []byte(`"v"`), []byte(`"w"`), 1))
	unpinnedPath := v.writeFile("unpinned.json", bytes.ReplaceAll(shares, []byte(`"pin":`), []byte(`"other":`)))
	forgedPath := v.writeFile("forged.json", v.forgeFirstPin(shares, "w"))
	childKey := protocoltest.Require(v.key.DerivePublicKey("m/0/17")).String()
	// field is the one that must have the child's key. It is empty if the command must fail.
	requireRescue := func(field, expectedOutput, profile string, arguments ...string) {
		v.Helper()
		_ = os.Remove(outputPath)
		status := command.ExitSuccess
		if field == "" {
			status = command.ExitFailure
		}
		v.requireOutput(status, expectedOutput, append([]string{"share", "combine", "--path", "0/17", "--output",
			outputPath, "--profile", profile}, arguments...)...)
		content, _ := os.ReadFile(outputPath)
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(content, &fields) // A failed command leaves no file.
		if strings.Contains(string(fields[field]), childKey) != (field != "") ||
			(fields["xprv"] != nil) != (field == "children") {
			v.Errorf("%v writes %s, expected key %s in field %q", arguments, content, childKey, field)
		}
	}
	requireRescue("", "has no vault", v.otherProfile, sharesPath, "--key", keyPath)
	requireRescue("children", "", v.profile, sharesPath, "--key", renamedPath)
	requireRescue("children", "", v.profile, unpinnedPath, "--key", keyPath)
	requireRescue("children", "", v.profile, forgedPath, "--key", renamedPath)
	stopReferee()
	const timeout = "--timeout=200ms"
	requireRescue("", "pass that in --vault", v.profile, sharesPath, timeout)
	requireRescue("", `vault "w"`, v.profile, sharesPath, "--vault", "w", timeout)
	requireRescue("", `vault "w"`, v.profile, forgedPath, "--vault", "w", timeout)
	requireRescue("children", "", v.profile, forgedPath, "--vault", "v", timeout)
	requireRescue("children", "", v.profile, sharesPath, "--vault", "v", timeout)
	requireRescue("children", "", v.profile, sharesPath, "--key", keyPath, timeout)
	requireRescue("unverified", "compare", v.profile, unpinnedPath, "--key", keyPath, timeout)
}
