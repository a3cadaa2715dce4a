package witness_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestNoReplicaSignsBeforeAQuorumHasAcknowledged(t *testing.T) {
	f := startFixture(t)
	toleratedCount := f.quorum.WitnessCount - f.quorum.AcknowledgementCount
	f.dropAcknowledgements(toleratedCount + 1)
	size := f.commitEntry()
	for _, n := range f.Replicas {
		f.RequireRefusal(f.certifySize(n, size), refusal.TooFewOperators)
		f.RequireEqual("the uncertified count", int(n.GetStatus().UncertifiedCount), 1)
		f.RequireEqual("the unwitnessed count", f.GetMetric(n, "referee_unwitnessed_entries"), 1)
	}
	if f.findSignedSize() >= size {
		t.Fatalf("a replica has signed size %d, which one witness too few has acknowledged", f.findSignedSize())
	}
	f.dropAcknowledgements(toleratedCount)
	f.requireCertification(f.Replicas...)
	f.RequireEqual("the uncertified count", int(f.Leader.GetStatus().UncertifiedCount), 0)
}

func TestIdleFollowerCoversForTheOthersBeforeAnyResend(t *testing.T) {
	f := startFixture(t)
	f.requireCertification(f.Replicas...)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) && m.From != f.Followers[0].GetIdentityKey()
	}
	f.commitEntry()
	f.requireCertification(f.Replicas...)
	f.RequireEqual("the resent pieces", f.GetMetric(f.Followers[0], "referee_resent_pieces_total"), 0)
}

func TestSentPiecesDecodeToTheLedger(t *testing.T) {
	for name, isBusy := range map[string]bool{"idle": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixtureWith(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 4, Threshold: 3})
			if isBusy {
				f.SaturateProcessors()
			}
			nextIndex := f.Leader.GetView().Size
			for range 3 {
				f.CreateKeys(f.Leader, 3)
			}
			f.requireCertification(f.Replicas...)
			segments := make(map[uint64]*log.Segment)
			for header, pieces := range f.groupPieces() {
				f.RequireEqual("the piece count of a segment", len(pieces), len(f.witnesses))
				decoded := new(log.Segment)
				f.RequireSuccess(wire.Decode(protocoltest.Require(f.getSegmentKeys().Decode(&header, pieces)), decoded))
				segments[decoded.Start] = decoded
			}
			expected := protocoltest.Require(f.Leader.GetView().ReadSegment(nextIndex, 1<<20))
			actual := &log.Segment{Start: nextIndex}
			for segments[actual.GetEnd()] != nil {
				actual.Entries = append(actual.Entries, segments[actual.GetEnd()].Entries...)
			}
			if f.quorum.DataPieceCount < 2 || !bytes.Equal(wire.Encode(actual), wire.Encode(expected)) {
				t.Fatalf("with %+v, the pieces yield %d entries that differ from the ledger's %d", f.quorum,
					len(actual.Entries), len(expected.Entries))
			}
		})
	}
}

func TestOpenIsWitnessedOnlyOnDemandOrAfterADelay(t *testing.T) {
	timeouts := map[string]time.Duration{"demanded": 10 * refereetest.NetworkDelay, "idle": 2 * time.Second}
	for name, timeout := range timeouts {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = refereetest.HasType[*message.DealResponse](m) ||
					refereetest.HasType[*message.CertifiedOutcomeRequest](m)
			}
			f.StartCreate(f.Leader, "vault")
			f.Loop.Advance(50 * time.Millisecond)
			f.RequireEqual("the open session count", int(f.Leader.GetView().Counters.OpenSessions), 1)
			f.RequireEqual("the segment count", len(f.groupPieces()), 0)
			if name == "demanded" {
				f.Followers[0].RequestCertification(f.Leader.GetView().Size, 0, func(*ledger.CertifiedLog, error) {})
			}
			f.WaitUntil("the ledger is certified", timeout, func() bool { return f.Leader.GetStatus().UncertifiedCount == 0 })
			f.RequireEqual("the open session count", int(f.Leader.GetView().Counters.OpenSessions), 1)
		})
	}
}

func TestOtherFollowersResendThePiecesOfASilentOne(t *testing.T) {
	f := startFixture(t)
	f.SaturateProcessors()
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) && m.From != f.Followers[3].GetIdentityKey()
	}
	f.commitEntry()
	f.requireCertification(f.Replicas...)
	if f.GetMetric(f.Followers[3], "referee_resent_pieces_total") == 0 {
		t.Fatal("the ledger is certified without a resent piece")
	}
}

func TestLeaderRepeatsALostProposal(t *testing.T) {
	f := startFixture(t)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentProposal](m) }
	size := f.commitEntry()
	f.RequireRefusal(f.certifySize(f.Leader, size), refusal.NoQuorum)
	f.Intercept = nil
	f.requireCertification(f.Replicas...)
}

func TestReplicaWithoutAcknowledgementsAdoptsThePrefixOfTwoPeers(t *testing.T) {
	f := startFixture(t)
	for _, informedCount := range []int{1, 2} {
		f.Intercept = func(m *refereetest.Message) {
			m.IsDropped = refereetest.HasType[*message.SegmentAcknowledgement](m) &&
				(m.To != f.Followers[0].GetIdentityKey() && (informedCount == 1 || m.To != f.Followers[1].GetIdentityKey()))
		}
		size := f.commitEntry()
		f.Loop.Advance(2 * time.Second)
		if isAdopted := f.Leader.GetStatus().Witnessing.WitnessedSize == size; isAdopted != (informedCount == 2) {
			t.Fatalf("with %d informed peers, the leader has adopted their size: %t", informedCount, isAdopted)
		}
	}
	f.requireCertification(f.Replicas...)
}

func TestNewLeaderWitnessesAgainWhatOnlyItKnowsToBeWitnessed(t *testing.T) {
	f := startFixture(t)
	successor := f.Followers[0]
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To != successor.GetIdentityKey() && (refereetest.HasType[*message.SegmentProposal](m) ||
			refereetest.HasType[*message.SegmentAcknowledgement](m))
	}
	size := f.commitEntry()
	f.WaitUntil("one follower knows that the entry is witnessed", time.Second, func() bool {
		return successor.GetStatus().Witnessing.WitnessedSize == size
	})
	protocoltest.Require(f.Leader.GetReplica().TransferLeadership(
		replication.ReplicaID(slices.Index(f.Replicas, successor) + 1)))
	f.WaitUntil("that follower leads", 5*time.Second, successor.IsLeading)
	f.WaitForLeader()
	f.Intercept = nil
	f.commitEntry()
	f.requireCertification(f.Replicas...)
}

func TestLeaderChangeWithPendingSegmentsNeedsNoTimeout(t *testing.T) {
	f := startFixture(t)
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.SegmentAcknowledgement](m) {
			m.Delay = 300 * time.Millisecond
		}
	}
	f.commitEntry()
	f.Loop.Advance(10 * time.Millisecond)
	// The next leader's first segment then extends beyond the one that the followers have signed.
	previous, delayAcknowledgement := f.Leader, f.Intercept
	f.Intercept = func(m *refereetest.Message) {
		delayAcknowledgement(m)
		m.IsDropped = m.From == previous.GetIdentityKey() &&
			(refereetest.HasType[*message.SegmentProposal](m) || refereetest.HasType[*message.SegmentPiece](m))
	}
	f.commitEntry()
	protocoltest.Require(f.Leader.GetReplica().TransferLeadership(0))
	f.WaitUntil("the leader steps down", time.Second, func() bool { return !previous.IsLeading() })
	f.WaitForLeader()
	f.commitEntry()
	f.Intercept = func(m *refereetest.Message) { // The previous leader has signed no segment as a follower.
		m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) && m.From == previous.GetIdentityKey()
	}
	f.RequireEqual("the uncertified count", int(f.Leader.GetStatus().UncertifiedCount), 3)
	f.WaitUntil("the ledger is certified", 400*time.Millisecond, func() bool {
		return f.Leader.GetStatus().UncertifiedCount == 0
	})
}

func TestEmptiedReplicaLeadsWithoutWitnessingOldEntries(t *testing.T) {
	f := startFixture(t)
	size, index := f.commitEntry(), slices.Index(f.Replicas, f.Followers[0])
	f.requireCertification(f.Replicas...)
	f.Sent = nil
	f.ReplaceDisk(index)
	f.WaitUntil("the emptied replica can take over", 30*time.Second, func() bool {
		_, err := f.Leader.GetReplica().TransferLeadership(replication.ReplicaID(index + 1))
		return err == nil
	})
	f.WaitUntil("it leads", 10*time.Second, f.Replicas[index].IsLeading)
	f.WaitForLeader()
	f.commitEntry()
	f.requireCertification(f.Replicas...)
	for _, proposal := range refereetest.ListSent[*message.SegmentProposal](f.Cluster) {
		if proposal.Header.Start.Size < size {
			t.Fatalf("a segment starts at index %d, expected at least %d", proposal.Header.Start.Size, size)
		}
	}
}

func TestPreviousSetWitnessesItsChangeWhichIsStoredBeforeItIsSigned(t *testing.T) {
	f := startFixtureWith(t, refereetest.Options{OperatorCount: 8, CommitteeSize: 7, Threshold: 5})
	f.dropAcknowledgements(len(f.witnesses))
	f.RequireSuccess(f.SubmitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name}))
	f.WaitUntil("the set changes", 10*time.Second, func() bool {
		return len(f.Leader.GetView().GetWitnessSet().Members) == 7
	})
	changedSize := f.Leader.GetView().GetWitnessSet().StartIndex
	f.commitEntry()
	signatureCount := 0
	f.Intercept = func(m *refereetest.Message) {
		if signed, isSignature := m.Content.(*message.CheckpointSignature); isSignature && signed.Size >= changedSize {
			signatureCount++
			if stored := f.LoadDurablePrefix(m.From); stored.Size < changedSize {
				t.Errorf("a replica signs size %d with a stored size of %d, expected %d", signed.Size, stored.Size, changedSize)
			}
		}
	}
	f.requireCertification(f.Replicas...)
	for header := range f.groupPieces() {
		if isOld := header.Start.Size < changedSize; isOld != (header.End.Size <= changedSize) ||
			isOld != (header.PieceCount == 8) || signatureCount == 0 {
			t.Fatalf("the set changes at size %d, and a segment has the header %+v", changedSize, header)
		}
	}
}

func TestWitnessedSizeIsStoredWithinItsDeadline(t *testing.T) {
	f := startFixture(t)
	size := f.commitEntry()
	f.requireCertification(f.Replicas...)
	f.Loop.Advance(100 * time.Millisecond)
	for _, n := range f.Replicas {
		f.RequireEqual("the stored size", int(f.LoadDurablePrefix(n.GetIdentityKey()).Size), int(size))
	}
}

func TestWitnessOutageRefusesNewWorkAndBoundsPendingSegments(t *testing.T) {
	f := startFixture(t)
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "certified"), time.Second))
	f.requireCertification(f.Replicas...)
	certifiedSize := f.Leader.GetView().Size
	f.Sent = nil
	f.dropAcknowledgements(3)
	for range 100 {
		f.commitEntry()
	}
	f.Loop.Advance(5 * time.Second)
	f.RequireRefusal(f.WaitForCall(f.StartCreate(f.Followers[0], "refused"), time.Second), refusal.TooFewOperators)
	f.RequireRefusal(f.WaitForCall(f.StartReshare(f.Leader, "certified", 0), time.Second), refusal.TooFewOperators)
	f.RequireSuccess(f.SubmitAction(&record.RevokeAuditor{Name: "auditor-1"}))
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the number of pending segments", len(f.groupPieces()), 64)
	for _, n := range f.Replicas {
		f.RequireSuccess(f.waitForResult(n.RequestReadBarrier))
		f.RequireSuccess(f.certifySize(n, certifiedSize))
		if !hasProblem(n, "fewer than 5 of the 7 witnesses have stored") {
			t.Fatalf("a replica has the problems %v", n.GetStatus().Problems)
		}
	}
	publicKey := f.GetKey(f.Leader, "certified").Record.PublicKey
	f.RequireSharing(f.ExportShares(publicKey), publicKey, 0, 7)

	f.Intercept = nil
	f.requireCertification(f.Replicas...)
	f.Loop.Advance(time.Second)
	f.CreateKeys(f.Leader, 1)
}

func TestStatementsAreConfirmedOnlyOnceCertified(t *testing.T) {
	f := startFixtureWith(t, refereetest.Options{OperatorCount: 8, CommitteeSize: 7, Threshold: 5})
	f.dropAcknowledgements(len(f.witnesses))
	f.RequireSuccess(f.SubmitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name}))
	f.Loop.Advance(4 * time.Second)
	if len(refereetest.ListSent[*message.StatementQuery](f.Cluster)) == 0 {
		t.Fatal("the operator has not asked whether it is retired")
	}
	f.RequireEqual("the confirmation count", len(refereetest.ListSent[*message.StatementConfirmation](f.Cluster)), 0)
	f.Intercept = nil
	f.WaitUntil("a replica confirms the retirement", 5*time.Second, func() bool {
		return len(refereetest.ListSent[*message.StatementConfirmation](f.Cluster)) > 0
	})
}
