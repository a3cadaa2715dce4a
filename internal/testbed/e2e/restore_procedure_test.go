//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// requireOutput runs keyforge, and checks whether it succeeds and that its output or error has each expected text.
func (l *lifecycle) requireOutput(isSuccess bool, arguments []string, expectedTexts ...string) {
	l.Helper()
	output, err := runProgram(l.ctx, programs.Keyforge, arguments...)
	for _, expected := range append(expectedTexts, "") {
		if isSuccess != (err == nil) || !strings.Contains(fmt.Sprintf("%s%v", output, err), expected) {
			l.Fatalf("keyforge %q printed %q with error %v; expected success %t and %q", arguments, output, err, isSuccess,
				expected)
		}
	}
}

// createAdministrator returns the paths of a new certificate, and of a profile that knows only the genesis.
func (l *lifecycle) createAdministrator(name string) (certificatePath, profilePath string) {
	directory, profile := l.TempDir(), protocoltest.Require(config.LoadProfile(l.GetProfilePath()))
	l.requireOutput(true, []string{"credentials", "create", name, "--dir", directory})
	prefix := filepath.Join(directory, name)
	requireNoError(l.T, config.WriteFile(prefix+".toml", &config.Profile{Genesis: profile.Genesis,
		Endpoints: profile.Endpoints, Certificate: prefix + ".crt", PrivateKey: prefix + ".key"}))
	return prefix + ".crt", prefix + ".toml"
}

// The steps are those of docs/disaster-recovery.md.
func TestDocumentedRestoreOnRebuiltMachinesUndoesNoChange(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees, directory := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	asTenant := func(arguments ...string) []string { return append(arguments, "--profile", c.GetProfilePath()) }
	for _, name := range []string{"leaked.pem", "next.pem", "recovery.pem"} {
		l.requireOutput(true, []string{"spending-key", "create", getPath(name)})
	}
	recoveryFlag := "--recovery-key=" + getPath("recovery.pem")
	l.runClient("spending-key", "enroll", getPath("leaked.pem"), recoveryFlag)
	l.runClient("key", "create", "recorded")
	l.runClient("referee", "backup", "--output", getPath("archive"))

	// The backup lacks an admission, a spending key, a VRF key, a key and two administrators.
	l.joinOperators("later", 1)
	l.runClient("spending-key", "enroll", getPath("next.pem"), recoveryFlag)
	l.runClient("admin", "replace-vrf-key")
	late := protocoltest.Require(runKeyforge[*client.Key](ctx, asTenant("key", "create", "late")...))
	danaCertificate, danaProfile := l.createAdministrator("dana")
	erinCertificate, erinProfile := l.createAdministrator("erin")
	l.runClient("admin", "change-administrators", "--remove", c.Genesis.Administrators[0].Name, "--quorum", "2",
		"--add", "dana="+danaCertificate, "--add", "erin="+erinCertificate)
	holder := l.operators[late.Committee[0]]
	authorityPath := filepath.Join(filepath.Dir(holder.KeyFile), holder.Name+".authority")
	l.waitUntil(func() error {
		changes, err := os.ReadFile(authorityPath)
		if count := strings.Count(string(changes), "\n"); err == nil && count != 2 {
			return fmt.Errorf("%s has stored %d authority changes, expected 2", holder.Name, count)
		}
		return err
	})

	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		requireNoError(t, errors.Join(c.ReplaceDisk(node, scenario.Empty),
			os.RemoveAll(filepath.Join(filepath.Dir(node.KeyFile), node.Name+".authority"))))
	}
	// The removed administrator's profile knows of its removal, and the new profiles know only the genesis.
	l.requireOutput(false, asTenant("referee", "fence", "--output", getPath("removed.json")), "not an administrator's key")
	l.requireOutput(false, []string{"referee", "fence", "--output", getPath("new.json"), "--profile", danaProfile},
		"--authority")
	fencePath := l.signFence("--profile", danaProfile, "--authority", authorityPath)
	_, err := l.restoreReplicas(fencePath, getPath("archive"))
	if !strings.Contains(fmt.Sprint(err), "lacks 1 signature") {
		t.Fatalf("a restore with half of a quorum ended with %v, expected a request for the other signature", err)
	}
	l.requireOutput(true, []string{"admin", "approve", fencePath, "--profile", erinProfile}, "restore --fence")
	l.requireOutput(false, []string{"admin", "submit", fencePath, "--profile", erinProfile}, "authorizes a recovery")
	output, err := l.restoreReplicas(fencePath, getPath("archive"))
	if err != nil || !strings.Contains(output, "No acknowledged entry is missing") || !strings.Contains(output, "2 keys") {
		t.Fatalf("restore printed %q with error %v, expected both keys", output, err)
	}
	requireNoError(t, c.RestartNodes(referees))
	recovery := []string{"referee", "recover", "--profile", danaProfile, "--proposal", getPath("recovery.json")}
	l.requireOutput(false, recovery[:4], "pass --proposal")
	l.requireOutput(false, recovery, "lacks 1 signature:")
	l.requireOutput(true, []string{"admin", "approve", getPath("recovery.json"), "--profile", erinProfile}, "Next: repeat")
	l.requireOutput(false, append(slices.Clone(recovery), "--accept-loss"), "proposes another change")
	l.requireOutput(true, recovery, "The referee serves again")

	l.requireOutput(true, asTenant("key", "get", "late"), late.PublicKey.String())
	l.requireOutput(false, asTenant("admin", "rotate-pool"))
	l.requireOutput(false, asTenant("sign", "recorded", "--message", "00", "--spending-key", getPath("leaked.pem")),
		"not the current spending key")
	l.runClient("sign", "recorded", "--message", "00", "--spending-key", getPath("next.pem"))
	l.runClient("key", "create", "later")
	waitForOutput(t, ctx, c, "32 online", "status")
	report, err := runProgram(ctx, programs.Keyforge, "ledger", "export", "--profile", danaProfile)
	requireNoError(t, err)
	verified, err := loadChecker(c.Cluster).VerifyLedger(ctx, strings.NewReader(string(report)), t.TempDir())
	if err != nil || !strings.Contains(fmt.Sprint(verified.Changes), "let the referee continue") {
		t.Fatalf("the checker reports %+v with error %v, expected the record of the recovery", verified, err)
	}
}
