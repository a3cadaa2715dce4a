//go:build linux

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
	lost := protocoltest.Require(runKeyforge[*client.Key](ctx, asTenant("key", "create", "lost")...))
	danaCertificate, danaProfile := l.createAdministrator("dana")
	erinCertificate, erinProfile := l.createAdministrator("erin")
	l.runClient("admin", "change-administrators", "--remove", c.Genesis.Administrators[0].Name, "--quorum", "2",
		"--add", "dana="+danaCertificate, "--add", "erin="+erinCertificate)
	knownKeys := l.saveOutput("key", "list", "--csv")
	holder := l.operators[lost.Committee[0]]
	l.waitUntil(func() error {
		changes, err := os.ReadFile(filepath.Join(filepath.Dir(holder.KeyFile), holder.Name+".authority"))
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
	l.requireOutput(true, []string{"referee", "restore", getPath("archive"), "--config", referees[0].Config})
	requireNoError(t, c.RestartNodes(referees))
	listing := []string{"referee", "recover", "--from-backup", "--profile", danaProfile}
	l.waitUntil(func() error {
		if _, err := runProgram(ctx, programs.Keyforge, listing...); !strings.Contains(fmt.Sprint(err), "would be lost") {
			return fmt.Errorf("the listing ends with %w", err)
		}
		return nil
	})
	lostLine := lost.PublicKey.String() + "  generation 0"
	l.requireOutput(false, listing, "32 of 32 operators", lostLine, "replaced its spending key", "The list is complete")
	l.requireOutput(false, asTenant("referee", "recover", "--from-backup", "--accept-loss"), "administrator")

	var granted struct{ Grant string }
	requireNoError(t, json.Unmarshal(l.runClient("spending-key", "authorize-export", "lost", recoveryFlag, "--public-key",
		lost.PublicKey.String(), "--json"), &granted))
	export := []string{"share", "export", lost.PublicKey.String(), "--grant", granted.Grant, "--config", holder.Config}
	l.requireOutput(true, export)

	acceptance := append([]string{"referee", "recover", "--from-backup", "--accept-loss", "--proposal"},
		getPath("recovery.json"), "--profile", danaProfile)
	l.requireOutput(false, acceptance, "lacks 1 signature:")
	l.requireOutput(true, []string{"admin", "approve", getPath("recovery.json"), "--profile", erinProfile})
	l.requireOutput(true, acceptance, "The referee serves again")

	l.requireOutput(false, asTenant("key", "list"), "keyforge key reconcile")
	l.requireOutput(false, asTenant("key", "reconcile", knownKeys), lost.PublicKey.String(), "1 of 2 keys")
	l.requireOutput(true, asTenant("key", "reconcile", knownKeys, "--accept-loss"), lost.PublicKey.String())
	l.requireOutput(true, listing, lostLine, "The list is complete")
	l.requireOutput(true, export)
	l.requireOutput(false, asTenant("admin", "rotate-pool"))
	l.requireOutput(false, asTenant("sign", "recorded", "--message", "00", "--spending-key", getPath("leaked.pem")),
		"not the current spending key")
	l.runClient("sign", "recorded", "--message", "00", "--spending-key", getPath("next.pem"))
	l.runClient("key", "create", "later")
	waitForOutput(t, ctx, c, "32 online", "status")
	report, err := runProgram(ctx, programs.Keyforge, "ledger", "export", "--profile", danaProfile)
	requireNoError(t, err)
	verified, err := loadChecker(c.Cluster).VerifyLedger(ctx, strings.NewReader(string(report)), t.TempDir())
	if err != nil || !strings.Contains(fmt.Sprint(verified.Changes), "accepted the loss") {
		t.Fatalf("the checker reports %+v with error %v, expected the record of the recovery", verified, err)
	}
}
