package operator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func encodeClosingRecord(outcome *protocol.Outcome) []byte {
	closing := record.Record{Body: &record.Abort{SessionID: outcome.Descriptor.SessionID}}
	if outcome.Record != nil {
		closing.Body = &record.Issue{SessionID: outcome.Descriptor.SessionID, Key: *outcome.Record}
	}
	return wire.Encode(&closing)
}

// merkleTree holds the stored hashes of a log.
type merkleTree []tlog.Hash

func (t merkleTree) ReadHashes(indices []int64) (hashes []tlog.Hash, err error) {
	for _, index := range indices {
		hashes = append(hashes, t[index])
	}
	return hashes, nil
}

// buildTree returns a log that has an empty genesis entry, and each closing record or recovery.
func (f *fixture) buildTree() merkleTree {
	tree := merkleTree(protocoltest.Require(tlog.StoredHashes(0, nil, merkleTree(nil))))
	for _, outcome := range f.outcomes {
		entry, isRecovery := f.recoveries[outcome]
		if !isRecovery {
			entry = encodeClosingRecord(outcome)
		}
		tree = append(tree, protocoltest.Require(tlog.StoredHashes(int64(outcome.LedgerIndex), entry, tree))...)
	}
	return tree
}

// certifyOutcomes proves outcomes in the log of buildTree.
func (f *fixture) certifyOutcomes(pinnedSize uint64, outcomes ...*protocol.Outcome) (result message.CertifiedOutcomes) {
	tree := f.buildTree()
	genesis, size, checkpoint := f.cluster.Genesis, int64(len(f.outcomes)+1), &result.Checkpoint
	checkpoint.Size, checkpoint.Root = uint64(size), protocol.Digest(protocoltest.Require(tlog.TreeHash(size, tree)))
	checkpoint.Approvals = ledgertest.SignAsReplicas(genesis, checkpoint.ComputeDigest(genesis.ClusterID), 3)
	if pinnedSize := int64(pinnedSize); 0 < pinnedSize && pinnedSize <= size {
		result.PinnedRoot = protocol.Digest(protocoltest.Require(tlog.TreeHash(pinnedSize, tree)))
		result.ConsistencyProof = record.NewProof(protocoltest.Require(tlog.ProveTree(size, pinnedSize, tree)))
	}
	var indices []uint64
	for _, outcome := range outcomes {
		indices = append(indices, outcome.LedgerIndex)
		result.Claims = append(result.Claims, wire.Encode(record.NewOutcomeClaim(outcome, encodeClosingRecord(outcome))))
	}
	var hashRange func(start, end uint64) tlog.Hash
	hashRange = func(start, end uint64) tlog.Hash {
		getLeaf := func() tlog.Hash { return tree[tlog.StoredHashIndex(0, int64(start))] }
		return record.FoldTree(start, end, []uint64{start}, getLeaf, hashRange)
	}
	record.FoldTree(0, checkpoint.Size, indices, func() (unused tlog.Hash) { return }, func(start, end uint64) tlog.Hash {
		hash := hashRange(start, end)
		result.BatchProof = append(result.BatchProof, hash[:]...)
		return hash
	})
	return result
}

func (f *fixture) newBatch(
	request message.OutcomeRequest, through uint64, knownIndices []uint64,
) *message.CertifiedOutcomeBatch {
	outcomes := slices.DeleteFunc(slices.Clone(f.outcomes[request.After:through]), func(outcome *protocol.Outcome) bool {
		return slices.Contains(knownIndices, outcome.LedgerIndex) || f.recoveries[outcome] != nil
	})
	return &message.CertifiedOutcomeBatch{Request: request, Through: through,
		CertifiedOutcomes: f.certifyOutcomes(request.PinnedSize, outcomes...)}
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

	f.requireSuccess(p.ResetCheckpoint())
	f.loop.Advance(2 * time.Second)
	p.requireShares(append(forked, original[0])...)
	f.requireValidShare(original[1], protocoltest.Require(p.exportShare(original[1])))
	if status := p.GetStatus(); !status.Ready || len(status.Warnings) > 0 {
		t.Fatalf("status after the reset is %+v", status)
	}
}
