package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestOnlyAValidOrdinaryShareReleasesRecoveryData(t *testing.T) {
	f := newFixture(t)
	valid, poisoned := f.issueWhileAbsent(false), f.issueWhileAbsent(true)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Minute)
	p.requireShares(valid, poisoned)
	for _, key := range []issuedKey{valid, poisoned} {
		f.sendFromReplica(f.leader, &message.ConfirmationRequest{SessionID: key.session.SessionID,
			PublicKey: key.record.PublicKey, Commitments: key.record.Commitments, ReleasesRecoveryData: true})
	}
	f.loop.Advance(time.Second)
	if signed := listReceived[*message.SignedConfirmation](f); len(signed) != 1 ||
		signed[0].SessionID != valid.session.SessionID {
		t.Fatalf("the operator signed %v, expected only the release of session %s", signed, valid.session.SessionID)
	}
}

func TestCachedCheckConfirmsOnlyTheRecordedCommitments(t *testing.T) {
	f := newFixture(t)
	key, other := f.issueWhileAbsent(false), f.issueWhileAbsent(false)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	if len(p.passedChecks.newer) != 2 {
		t.Fatalf("%d checks are cached, expected 2", len(p.passedChecks.newer))
	}
	for range 2 {
		for expectedCount, commitments := range [][]byte{other.record.Commitments, key.record.Commitments} {
			f.received = nil
			f.sendFromReplica(f.leader, &message.ConfirmationRequest{SessionID: key.session.SessionID,
				PublicKey: key.record.PublicKey, Commitments: commitments})
			f.loop.Advance(time.Second)
			if count := len(listReceived[*message.SignedConfirmation](f)); count != expectedCount {
				t.Fatalf("the operator signed %d confirmations, expected %d", count, expectedCount)
			}
		}
		p.passedChecks = shareCheckCache{}
	}
}
