//go:build linux

package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestApprovedRequestHasOneRecordHoweverOftenItIsSubmitted(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory := newLifecycle(ctx, t, c), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	runClient := func(arguments ...string) { l.requireExitStatus(command.ExitSuccess, "", l.addProfile(arguments...)...) }
	for _, name := range []string{"spending", "recovery", "alice", "bob"} {
		l.requireExitStatus(command.ExitSuccess, "", "spending-key", "create", getPath(name))
	}
	enrollApprovers := func(spendingKey string, approvers ...string) {
		arguments := []string{"spending-key", "enroll", getPath(spendingKey), "--recovery-key", getPath("recovery"),
			"--quorum", "1"}
		for _, name := range approvers {
			arguments = append(arguments, "--approver", getPath(name+".pub"))
		}
		runClient(arguments...)
	}
	submitApprovedRequest := func(name string) {
		runClient("sign", "vault", "--message", "c0ffee", "--output", getPath(name), "--expires-in", "5m")
		runClient("signature", "approve", getPath(name), "--approver-key", getPath("bob"), "--yes")
		submit := []string{"signature", "submit", getPath(name), "--spending-key", getPath("next")}
		runClient(submit...)
		runClient(submit...)
		l.requireExitStatus(command.ExitFailure, "the approvals were used",
			l.addProfile(append(submit, "--request-id", strings.Repeat("07", client.RequestIDSize))...)...)
	}
	l.requireExitStatus(command.ExitSuccess, "", "spending-key", "create", getPath("next"))
	enrollApprovers("next", "bob")
	runClient("key", "create", "vault")
	submitApprovedRequest("without-epoch.json")
	enrollApprovers("spending", "alice")
	enrollApprovers("next", "alice", "bob")
	submitApprovedRequest("with-epoch.json")
	recordCount := 0
	for _, err := range c.Administrator.ListAuditEvents(ctx, client.AuditOptions{VaultID: "vault"}) {
		requireNoError(t, err)
		recordCount++
	}
	if recordCount != 2 {
		t.Errorf("two requests have %d records", recordCount)
	}
}
