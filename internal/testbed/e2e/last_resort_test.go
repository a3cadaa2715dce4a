//go:build linux

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestLastResortNeedsTheRecordedBackupOrAnOverride(t *testing.T) {
	f := startDisasterFixture(t, 31)
	protocoltest.Require(f.createKey(0))
	earlier := f.getPath("earlier")
	f.runClient("referee", "backup", "--output", earlier)
	f.runClient("admin", "rotate-pool")
	f.waitForBackupRequest()
	f.runClient("referee", "backup", "--output", f.getPath("latest"))
	for _, node := range f.operators {
		f.waitForStatus(node, func(status *control.Status) bool { return slices.Equal(status.StoredEpochs, []uint32{2}) })
	}
	f.destroyReplicas()
	f.requireOutput(true, []string{"referee", "restore", earlier, "--config", f.referees[0].Config})
	requireNoError(t, f.RestartNodes(f.referees))
	arguments := f.addProfile("referee", "recover", "--accept-loss", "--term", fmt.Sprint(time.Now().Unix()+3600))
	f.requireExitStatus(command.ExitFailure, "it lacks a recorded backup of", arguments...)
	if status := protocoltest.Require(f.waitForReplicaStatus(0)); status.GetRecoveryPending() {
		t.Fatal("the refused recovery has started")
	}
	f.requireOutput(true, append(arguments, "--accept-erased-secrets"), "every tenant is suspended")
	status := protocoltest.Require(f.waitForReplicaStatus(0))
	if term := fmt.Sprint(status.GetRestartTerm()); !slices.Contains(arguments, term) {
		t.Fatalf("the term is %s, expected that of %q", term, arguments)
	}
}
