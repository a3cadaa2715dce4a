package operator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestOldOrEmptyDiskRegainsEveryShare(t *testing.T) {
	f := newFixture(t)
	keys := f.issueKeys(3)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	p.requireShares(keys...)
	oldDisk := p.database.Clone()
	p.crashProcess(0)

	f.commitRecord(f.cluster.NewSession(group.Ed25519), nil, nil)
	keys = append(keys, f.issueKeys(4)...)
	for _, disk := range []*kvtest.Memory{oldDisk, kvtest.NewMemory()} {
		p = f.startProcess(disk)
		f.loop.Advance(time.Second)
		p.requireShares(keys...)
		if status := p.GetStatus(); !status.CaughtUp || !status.Ready || len(status.Warnings) > 0 {
			t.Fatalf("status is %+v", status)
		}
	}
}

// A write that fails, as on a full or read-only disk, stops the node. Whatever the disk kept, no share is lost.
func TestFailureAtEachWriteLosesNoShare(t *testing.T) {
	f := newFixture(t)
	keys := append(f.issueKeys(5), f.issueWhileAbsent(false))
	for successCount := 1; ; successCount++ {
		for keptCount := range successCount + 1 {
			disk := kvtest.NewMemory()
			disk.FailAfter(successCount)
			p := f.startProcess(disk)
			f.loop.Advance(2 * lazySyncDelay)
			if p.failure == nil {
				if successCount < len(keys)/testBatchSize || disk.CountUnsynced() > 0 {
					t.Fatalf("the node needed only %d writes and left %d unsynced", successCount, disk.CountUnsynced())
				}
				return
			}
			if !errors.Is(p.failure, kvtest.ErrWriteFailed) || p.CheckReadiness() == nil {
				t.Fatalf("failure is %v, readiness is %v", p.failure, p.CheckReadiness())
			}
			p = f.startProcess(p.crashProcess(keptCount))
			f.loop.Advance(time.Second)
			p.requireShares(keys...)
			p.crashProcess(0)
		}
	}
}

func TestStreamFailsOverAndReturns(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(2 * pollTimeout)
	preferred := p.stream.preferred
	if p.stream.replica != preferred {
		t.Fatalf("the stream uses replica %d, expected %d", p.stream.replica, preferred)
	}
	if p.link.IsLeader(f.cluster.Genesis.Referees[preferred].Key) {
		t.Fatalf("the stream prefers replica %d, which is the leader", preferred)
	}

	f.isSilent[preferred] = true
	keys := f.issueKeys(1)
	f.loop.Advance(pollTimeout + time.Second)
	p.requireShares(keys...)

	f.isSilent[p.stream.replica] = true
	keys = append(keys, f.issueKeys(1)...)
	p.HandleDisconnect(f.cluster.Genesis.Referees[p.stream.replica].Key)
	f.loop.Advance(10 * networkDelay)
	p.requireShares(keys...)

	f.isSilent[preferred] = false
	f.loop.Advance(preferredRetryDelay + pollTimeout)
	if p.stream.replica != preferred {
		t.Fatalf("the stream stays on replica %d, expected %d", p.stream.replica, preferred)
	}
}

func TestShareIsErasedOnlyAfterReshareCommits(t *testing.T) {
	f := newFixture(t)
	issued := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	f.commitRecord(f.cluster.NewReshare(issued.session, issued.record, 1), nil, nil)
	f.loop.Advance(time.Second)
	p.requireShares(issued)

	retained := f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 4))
	share, err := p.exportShare(retained) // The stream has not delivered the reshare yet.
	if err != nil {
		t.Fatal(err)
	}
	f.requireValidShare(retained, share)
	f.loop.Advance(time.Second)
	p.requireShares(retained)

	moved := f.commitUnanimous(f.cluster.NewReshare(retained.session, retained.record, 1))
	f.loop.Advance(time.Second)
	p.requireShares()
	if _, err := p.exportShare(moved); !errors.Is(err, control.ErrNotFound) {
		t.Fatalf("export of a key that moved away returned %v", err)
	}
	p.ReplayOutcomes()
	f.loop.Advance(time.Second)
	p.requireShares()
}

func TestExportIgnoresTheShareOfALostReshareWithTheSameSessionID(t *testing.T) {
	f := newFixture(t)
	issued := f.issueKeys(1)[0]
	lost := f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 0))
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	p.requireShares(lost)

	// A ledger that was restored from a stale backup repeats the reshare. The stream has not delivered it yet.
	repeated := f.commitUnanimous(f.cluster.NewReshare(issued.session, issued.record, 0))
	if repeated.session.SessionID != lost.session.SessionID {
		t.Fatal("the two reshares have different session IDs")
	}
	f.requireValidShare(repeated, protocoltest.Require(p.exportShare(repeated)))
}

func TestExportWhileRefereeIsDown(t *testing.T) {
	f := newFixture(t)
	stored := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	session := f.cluster.NewSession(group.Ed25519)
	unknown := issuedKey{session, session.IssueUnanimous()}
	if _, err := p.exportShare(unknown); !errors.Is(err, control.ErrNotFound) {
		t.Fatalf("export of an unknown key returned %v", err)
	}

	f.isSilent = [protocol.RefereeCount]bool{true, true, true, true, true}
	for range 2 { // First while the leader is still believed to run, then without one.
		f.requireValidShare(stored, protocoltest.Require(p.exportShare(stored)))
		if _, err := p.exportShare(unknown); !errors.Is(err, control.ErrUnavailable) {
			t.Fatalf("export of a key that is not stored returned %v", err)
		}
	}
	if len(p.lookups) > 0 {
		t.Fatalf("%d lookups remain", len(p.lookups))
	}
}

func TestRecoverySurvivesRestartAndBlocksNothing(t *testing.T) {
	f := newFixture(t)
	poisoned := f.issueWhileAbsent(true)
	p := f.startProcess(kvtest.NewMemory())
	p.heldWork = new([]func())
	f.loop.Advance(time.Second)
	later := f.issueKeys(1)[0]
	f.loop.Advance(2 * lazySyncDelay)
	p.requireShares(later)
	if _, err := p.exportShare(poisoned); !errors.Is(err, control.ErrUnavailable) ||
		p.GetStatus().RecoveringShareCount != 1 {
		t.Fatalf("export during recovery returned %v, with status %+v", err, p.GetStatus())
	}
	submissions := listReceived[*message.EvidenceSubmission](f)
	if verdict, err := submissions[0].Evidence.Judge(); err != nil || verdict.Culprit.Operator != 1 ||
		verdict.Culprit.SigningKey != submissions[0].Culprit {
		t.Fatalf("verdict is %+v, error %v", verdict, err)
	}
	if confirmations := listReceived[*message.ShareConfirmation](f); len(confirmations) > 0 {
		t.Fatal("the operator released recovery data that it needs")
	}

	f.isSilent = [protocol.RefereeCount]bool{true, true, true, true, true}
	p = f.startProcess(p.crashProcess(0))
	f.loop.Advance(time.Second)
	p.requireShares(poisoned, later)
}

func TestRecoveryDoesNotStoreSupersededShare(t *testing.T) {
	f := newFixture(t)
	poisoned := f.issueWhileAbsent(true)
	p := f.startProcess(kvtest.NewMemory())
	p.heldWork = new([]func())
	f.loop.Advance(time.Second)

	// The poisoned key has no ordinary shares to deal from, so another key's reshare takes its public key.
	other := f.issueKeys(1)[0]
	moved := f.commitUnanimous(f.cluster.NewReshare(other.session, other.record, 1))
	reshare := *moved.record
	reshare.PublicKey = poisoned.record.PublicKey
	f.commitRecord(moved.session, &reshare, nil)
	f.loop.Advance(time.Second)
	(*p.heldWork)[0]()
	p.requireShares()
}

func TestAbsentMemberConfirmsValidShare(t *testing.T) {
	f := newFixture(t)
	key := f.issueWhileAbsent(false)
	unanimous := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	p.requireShares(key, unanimous)
	confirmations := listReceived[*message.ShareConfirmation](f)
	if len(confirmations) != 1 || !slices.Equal(confirmations[0].Sessions, []protocol.SessionID{key.session.SessionID}) {
		t.Fatalf("confirmations are %v", confirmations)
	}
}
