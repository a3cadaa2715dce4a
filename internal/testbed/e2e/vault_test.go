//go:build linux

package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestVaultIsFoundAddressedReopenedAndClosed(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	requireOutput := func(expected string, arguments ...string) string {
		t.Helper()
		output, err := runProgram(ctx, programs.Keyforge, append(arguments, "--profile", c.GetProfilePath())...)
		expected, expectsError := strings.CutPrefix(expected, "error: ")
		if err != nil {
			output = []byte(err.Error())
		}
		if (err != nil) != expectsError || !strings.Contains(string(output), expected) {
			t.Fatalf("%v yields %q, expected %q", arguments, output, expected)
		}
		return strings.TrimSpace(string(output))
	}
	spendingKey := filepath.Join(t.TempDir(), "spending.key")
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "spending-key", "create", spendingKey))
	requireOutput("", "spending-key", "enroll", spendingKey)
	key := protocoltest.Require(c.Administrator.CreateKey(ctx, "v", client.CreateOptions{Curve: client.Secp256k1}))
	publicKey, sign := key.PublicKey.String(), []string{"sign", "v", "--message", "00", "--spending-key", spendingKey}

	requireOutput(`"vault_id":"v"`, "key", "get", "--public-key", "0x"+strings.ToUpper(publicKey), "--json")
	requireOutput("error: needs a key with scheme ecdsa", "key", "address", "v", "--chain", "ethereum")
	address := requireOutput("bc1p", "key", "address", "v", "--chain", "bitcoin-taproot")
	testAddress := requireOutput("bcrt1p", "key", "address", "v", "--chain", "bitcoin-taproot", "--network", "regtest")
	requireOutput(publicKey, "key", "get", "--address", testAddress)
	requireOutput("error: has no vault", "key", "get", "--address",
		"bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcr")
	requireOutput("state,address,scheme\nv,secp256k1,"+publicKey+",open,"+address, "key", "list", "--csv", "--chain",
		"bitcoin-taproot")
	requireOutput(`"address":""`, "key", "list", "--json", "--chain", "solana")
	profile := protocoltest.Require(client.LoadProfile(c.GetProfilePath()))
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: identity.NewReplicaClientConfig(
		profile.Certificate.GetTLSCertificate(),
		protocol.NewAuthorityTracker(protocoltest.Require(protocol.ParseGenesis(profile.Genesis))))}
	api := keyforgev1.NewKeyforgeServiceClient(&http.Client{Transport: transport}, "https://"+profile.Endpoints[0])
	addressRequest := &keyforgev1.GetAddressRequest{VaultId: "v", Chain: client.BitcoinTaproot}
	if served := protocoltest.Require(api.GetAddress(ctx, addressRequest)).GetAddress(); served != address {
		t.Errorf("the API's address is %s, expected %s", served, address)
	}
	requireState := func(expected string) { // Both readers have cached the key.
		t.Helper()
		served := protocoltest.Require(api.GetKey(ctx, &keyforgev1.GetKeyRequest{VaultId: "v"})).GetKey().GetState()
		if state := protocoltest.Require(c.Administrator.GetKey(ctx, "v")).State; state != expected || served != expected {
			t.Fatalf("the state is %s in the SDK and %s in the API, expected %s", state, served, expected)
		}
	}

	requireOutput("error: nothing was closed", "key", "close", "v", "--confirm", strings.Repeat("02", 33))
	requireOutput("error: --recovery-key", "key", "close", "v", "--confirm", publicKey)
	closing := []string{"key", "close", "v", "--confirm", publicKey, "--recovery-key", spendingKey + ".recovery"}
	requireState(client.StateOpen)
	requireOutput("vault v is closing", closing...)
	requireState(client.StateClosing)
	if output := requireOutput(`your closing vaults: "v"`, "status"); strings.Contains(output, "since 0001-") {
		t.Errorf("a problem has no start time: %s", output)
	}
	requireOutput("signature", sign...)
	requireOutput("vault v is open", "key", "reopen", "v")
	requireState(client.StateOpen)

	c.SetEnvironment("KEYFORGE_CLOSING_DELAY=1s")
	newLifecycle(ctx, t, c).restartNodes(c.ListNodes(cluster.RoleReferee)...)
	requireOutput("vault v is clos", closing...)
	waitForOutput(t, ctx, c, `"state":"closed"`, "key", "get", "v", "--json")
	requireState(client.StateClosed)
	for _, expected := range []string{"requested the closing", "requested the reopening", "closed permanently"} {
		requireOutput(expected, "signature", "list", "--vault-changes")
		requireOutput(expected, "signature", "list", "v", "--vault-changes")
	}
	for _, arguments := range [][]string{sign, {"key", "reopen", "v"},
		{"key", "reshare", "v", "--spending-key", spendingKey},
		{"key", "create", "v", "--curve", "secp256k1"}, {"key", "address", "v", "--chain", "bitcoin-taproot"}} {
		requireOutput("error: closed", arguments...)
	}
	requireNoError(t, c.KillNodes(c.ListNodes(cluster.RoleOperator)[:1]))
	waitForOutput(t, ctx, c, "30 of 31 holders proved possession", "key", "check", "v")
	if output := requireOutput("The vault is closed", "key", "check", "v"); strings.Contains(output, "key reshare") {
		t.Errorf("`key check` advises a reshare of a closed vault: %s", output)
	}
	table := requireOutput("vault_id,curve,public_key,state,scheme\nv,secp256k1,"+publicKey+",closed,schnorr",
		"key", "list", "--csv")
	tablePath := filepath.Join(t.TempDir(), "vaults.csv")
	requireNoError(t, os.WriteFile(tablePath, []byte(table), 0o600))
	requireOutput(`error: line 2: vault "v" is closed`, "key", "create", "--file", tablePath)
	requireOutput("error: 1 of 1 vault was refused", "key", "create", "--file", tablePath)
	if _, err := api.GetAddress(ctx, addressRequest); err == nil {
		t.Error("the API returns the address of a closed vault")
	}
	var exported bytes.Buffer
	requireNoError(t, c.Administrator.ExportLedger(ctx, &exported))
	protocoltest.Require(loadChecker(c.Cluster).VerifyLedger(ctx, &exported, t.TempDir()))
}
