package operator

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// addCheckpoint signs a Merkle log that has a genesis entry and the session ID of each outcome.
func (f *fixture) addCheckpoint(batch *message.OutcomeBatch) {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indices []int64) (hashes []tlog.Hash, err error) {
		for _, index := range indices {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	stored = protocoltest.Require(tlog.StoredHashes(0, nil, reader))
	for _, outcome := range f.outcomes {
		stored = append(stored, protocoltest.Require(tlog.StoredHashes(int64(outcome.LedgerIndex),
			outcome.Descriptor.SessionID[:], reader))...)
	}
	genesis, size := f.cluster.Genesis, int64(len(f.outcomes)+1)
	checkpoint := &record.Checkpoint{Size: uint64(size),
		Root: protocol.Digest(protocoltest.Require(tlog.TreeHash(size, reader)))}
	digest := protocol.ComputeDigest("checkpoint", genesis.ClusterID[:], binary.AppendUvarint(nil, checkpoint.Size),
		checkpoint.Root[:])
	checkpoint.Approvals = []protocol.Approval{{Signature: protocoltest.NewKey(genesis.Referees[0].Name).Sign(digest)}}
	batch.Checkpoint = wire.Encode(checkpoint)
	if pinnedSize := int64(batch.Request.PinnedSize); 0 < pinnedSize && pinnedSize <= size {
		for _, hash := range protocoltest.Require(tlog.ProveTree(size, pinnedSize, reader)) {
			batch.ConsistencyProof = append(batch.ConsistencyProof, hash[:]...)
		}
	}
}

func TestForkedLedgerIsRefusedUntilReset(t *testing.T) {
	f := newFixture(t)
	original := f.issueKeys(2)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(2 * lazySyncDelay)
	disk := p.crashProcess(0)

	f.outcomes = f.outcomes[:1]
	p = f.startProcess(disk)
	f.loop.Advance(time.Minute)
	if status := p.GetStatus(); status.CaughtUp || len(status.Warnings) != 1 || !strings.Contains(status.Warnings[0],
		"no replica serves") {
		t.Fatalf("status with a truncated ledger is %+v", status)
	}
	forked := f.issueKeys(3)
	f.loop.Advance(2 * refusalDuration)
	p.requireShares(original...)
	if status := p.GetStatus(); status.Ready || len(status.Warnings) != protocol.RefereeCount ||
		!strings.Contains(status.Warnings[0], "does not extend") {
		t.Fatalf("status is %+v", status)
	}

	p.ReplayOutcomes(true)
	f.loop.Advance(2 * time.Second)
	p.requireShares(append(original, forked...)...)
	f.requireValidShare(original[1], protocoltest.Require(p.exportShare(original[1])))
	if status := p.GetStatus(); !status.Ready || len(status.Warnings) > 0 {
		t.Fatalf("status after the reset is %+v", status)
	}
}

func TestBatchNeedsSignedCheckpoint(t *testing.T) {
	f := newFixture(t)
	batch := new(message.OutcomeBatch)
	if _, err := advanceProgress(f.cluster.Genesis, sharestore.Progress{}, batch, true); err == nil {
		t.Error("a first batch without a checkpoint is accepted")
	}
	f.addCheckpoint(batch)
	batch.Checkpoint[len(batch.Checkpoint)-40] ^= 1
	if _, err := advanceProgress(f.cluster.Genesis, sharestore.Progress{}, batch, false); err == nil {
		t.Error("a checkpoint with an invalid signature is accepted")
	}
}
