package witness

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const entrySize = 1000

// disputedLedger has recovery data at every index from 1 to size - 1. That of even indices is released.
type disputedLedger struct {
	Ledger
	size          uint64
	keepsReleased bool
}

func (l disputedLedger) FindEncodedRecoveryData(issueIndex uint64) ([]byte, error) {
	return make([]byte, issueIndex%2*entrySize), nil
}

func (l disputedLedger) ReadSegment(start uint64, maxBytes int) (*log.Segment, error) {
	page := &log.Segment{Start: start}
	for page.GetEnd() < l.size && maxBytes > 0 || len(page.Entries) == 0 {
		entry := log.Entry{Record: make([]byte, entrySize)}
		if entry.RecoveryData, _ = l.FindEncodedRecoveryData(page.GetEnd()); l.keepsReleased {
			entry.RecoveryData = make([]byte, entrySize)
		}
		page.Entries, maxBytes = append(page.Entries, entry), maxBytes-len(entry.Record)-len(entry.RecoveryData)
	}
	return page, nil
}

func TestReplicasReadTheSameEntriesWhetherOrNotTheyKeepReleasedRecoveryData(t *testing.T) {
	for _, leaderKeepsReleased := range []bool{false, true} {
		leader := disputedLedger{size: 100, keepsReleased: leaderKeepsReleased}
		proposed := protocoltest.Require(readEntries(leader, 1, leader.size, 31*entrySize))
		if len(proposed.Entries) != 20 || len(proposed.Entries[0].RecoveryData) != entrySize {
			t.Fatalf("the leader has read %d entries, expected 20 with their unreleased data", len(proposed.Entries))
		}
		follower, plaintext := disputedLedger{size: 200, keepsReleased: !leaderKeepsReleased}, wire.Encode(proposed)
		recomputed := protocoltest.Require(readEntries(follower, 1, proposed.GetEnd(), len(plaintext)))
		if !bytes.Equal(wire.Encode(recomputed), plaintext) {
			t.Errorf("with keepsReleased of %t on the leader, the follower reads other bytes", leaderKeepsReleased)
		}
	}
}

func TestEntryBeyondTheTargetSizeGetsASegmentOfItsOwn(t *testing.T) {
	if entries := protocoltest.Require(readEntries(disputedLedger{size: 100}, 1, 100, 1)); len(entries.Entries) != 1 {
		t.Fatalf("the segment has %d entries, expected 1", len(entries.Entries))
	}
}
