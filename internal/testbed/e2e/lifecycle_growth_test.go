//go:build linux

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestRecoveryDataIsDroppedOnceEveryAbsentMemberHasItsShare(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, absent := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)[:3]
	checkRecoveryCount := func(expected int) error {
		if indices := protocoltest.Require(l.downloadLedger().ListRecoveryIndices(0, 10)); len(indices) != expected {
			return fmt.Errorf("ledger indices %v have recovery data, expected %d of them", indices, expected)
		}
		return nil
	}
	requireNoError(t, c.KillNodes(absent))
	keys := []*client.Key{protocoltest.Require(l.createKey(0)), protocoltest.Require(l.createKey(1))}
	// The reshare has its own recovery data, and drops that of the first generation.
	protocoltest.Require(c.Administrator.ReshareKey(ctx, keys[1].VaultID))
	l.restartNodes(absent[1:]...)
	for _, key := range keys {
		waitForOutput(t, ctx, c, "30 of 31 holders proved possession", "key", "check", key.VaultID)
	}
	// The next leader has none of the confirmations so far.
	l.restartNodes(l.findLeader())
	requireNoError(t, checkRecoveryCount(2))
	bytesBefore := l.downloadLedger().Counters.StoredBytes

	l.restartNodes(absent[0])
	l.waitUntil(func() error { return checkRecoveryCount(0) })
	bytesAfter := l.downloadLedger().Counters.StoredBytes
	t.Logf("the ledger went from %d to %d bytes", bytesBefore, bytesAfter)
	if bytesAfter >= bytesBefore {
		t.Fatal("the ledger did not shrink")
	}

	// The records alone still verify, and still restore an absent member that loses its disk.
	var export bytes.Buffer
	requireNoError(t, c.Administrator.ExportLedger(ctx, &export))
	if report, err := loadChecker(c.Cluster).VerifyLedger(ctx, &export, t.TempDir()); err != nil || report.KeyCount != 2 {
		t.Fatalf("the checker reports %v with error %v, expected 2 keys", report, err)
	}
	requireNoError(t, errors.Join(c.KillNodes(absent[:1]), c.ReplaceDisk(absent[0], scenario.Empty)))
	l.restartNodes(absent[0])
	l.waitForStoredShares(2)
	for _, key := range keys {
		l.requireUsableKey(key, 31)
	}
}
