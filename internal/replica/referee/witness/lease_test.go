package witness_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// requireLeases fails the test unless exactly the expected replicas have a read lease.
func (f *fixture) requireLeases(expected ...*referee.Node) {
	f.Helper()
	for _, n := range f.Replicas {
		if err := n.CheckReadLease(); (err == nil) != slices.Contains(expected, n) {
			f.Fatalf("at %v, the lease check of %s returns %v", f.Loop.Now(), n.GetStatus().Name, err)
		}
	}
}

func (f *fixture) dropHeadReports(count int) {
	f.modifyHeadReports(count, func(m *refereetest.Message, _ *message.HeadReport) { m.IsDropped = true })
}

func TestReplicasThatNoWitnessReachesLoseTheirLeaseBeforeAFenceTakesEffect(t *testing.T) {
	f := startFixture(t)
	f.requireLeases(f.Replicas...)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = slices.Contains(f.witnesses, m.From) }
	for _, key := range f.witnesses {
		f.SendMessage(f.Leader.GetIdentityKey(), key, &message.FenceRequest{Fence: *f.SignFence()})
	}
	f.Loop.Advance(segment.LeaseDuration)
	f.requireLeases()
	f.Loop.Advance(time.Minute)
	refused := f.RequireRefusal(f.Leader.CheckReadLease(), refusal.NoQuorum)
	if !strings.Contains(refused.Message, "may be outdated") || !strings.Contains(refused.Message, "0 of the 7") ||
		!hasProblem(f.Leader, "may be outdated") || f.Leader.GetStatus().IsReady() {
		t.Fatalf("the refusal is %q and the problems are %v, expected the lease and the witnesses as the cause",
			refused.Message, f.Leader.GetStatus().Problems)
	}
	f.Intercept = nil
	f.Loop.Advance(6 * time.Second)
	f.requireLeases()
	f.RequireRefusal(f.waitForResult(f.Leader.RequestReadBarrier), refusal.NoQuorum)
}

func TestLeaseNeedsExactlyAQuorumOfReports(t *testing.T) {
	f := startFixture(t)
	toleratedCount := f.quorum.WitnessCount - f.quorum.AcknowledgementCount
	f.dropHeadReports(toleratedCount)
	for range 300 {
		f.Loop.Advance(100 * time.Millisecond)
		f.requireLeases(f.Replicas...)
	}
	f.dropHeadReports(toleratedCount + 1)
	f.Loop.Advance(segment.LeaseDuration)
	f.requireLeases()
	f.RequireSuccess(f.waitForResult(f.Leader.RequestReadBarrier)) // Exports and backups need only that.
	f.dropHeadReports(toleratedCount)
	f.Loop.Advance(time.Second)
	f.requireLeases(f.Replicas...)
}

func TestDelayedAndReplayedMessagesExtendNoLease(t *testing.T) {
	f := startFixture(t)
	var held []refereetest.Message
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.HeadReport](m)
		if m.IsDropped || refereetest.HasType[*message.WitnessedPrefix](m) {
			held = append(held, *m)
		}
	}
	f.Loop.Advance(segment.LeaseDuration)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.HeadReport](m) }
	f.Loop.Advance(segment.LeaseDuration)
	for _, restarts := range []bool{false, false, true} {
		if restarts {
			f.RestartAllReplicas()
			f.WaitForLeader()
		}
		for _, m := range held {
			for _, n := range f.Replicas {
				if n.GetIdentityKey() == m.To {
					n.HandleMessage(m.From, m.Content)
				}
			}
			f.requireLeases()
		}
		f.Loop.Advance(time.Second)
		f.requireLeases()
	}
}

func TestReplicaWithoutWitnessesTakesTheLeaseOfTwoPeers(t *testing.T) {
	f := startFixture(t)
	isolated := f.Followers[0]
	lessors := []signature.PublicKey{f.Leader.GetIdentityKey(), f.Followers[1].GetIdentityKey()}
	f.Intercept = func(m *refereetest.Message) {
		if m.To != isolated.GetIdentityKey() {
			return
		}
		m.IsDropped = slices.Contains(f.witnesses, m.From)
		if prefix, isPrefix := m.Content.(*message.WitnessedPrefix); isPrefix && !slices.Contains(lessors, m.From) {
			prefix.LeaseNanoseconds = 0
		}
	}
	for range 300 {
		f.Loop.Advance(100 * time.Millisecond)
		f.requireLeases(f.Replicas...)
	}
	lessors = lessors[:1]
	f.Loop.Advance(segment.LeaseDuration)
	f.requireLeases(append(f.Followers[1:], f.Leader)...)
}

func TestOneLyingPeerExtendsNoLease(t *testing.T) {
	f := startFixture(t)
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.HeadReport](m)
		if prefix, isPrefix := m.Content.(*message.WitnessedPrefix); isPrefix && m.From == f.Leader.GetIdentityKey() {
			prefix.LeaseNanoseconds = uint64(time.Hour)
		}
	}
	f.Loop.Advance(segment.LeaseDuration)
	f.requireLeases()
}

// The set of eight needs six reports, and that of seven needs five.
func TestLeaseFollowsAChangeOfTheSet(t *testing.T) {
	f := startFixtureWith(t, refereetest.Options{OperatorCount: 8, CommitteeSize: 7, Threshold: 5})
	retiredID := f.Leader.GetView().GetWitnessSet().Members[0]
	f.RequireSuccess(f.SubmitAction(&record.Retire{Operator: f.Genesis.Operators[retiredID].Name}))
	for range 150 {
		f.Loop.Advance(100 * time.Millisecond)
		f.requireLeases(f.Replicas...)
	}
	f.RequireEqual("the size of the set", len(f.Leader.GetView().GetWitnessSet().Members), 7)
	f.dropHeadReports(3) // Five remain, which only the new set accepts.
	f.Loop.Advance(2 * segment.LeaseDuration)
	f.requireLeases(f.Replicas...)
	f.witnesses = f.witnesses[1:]
	f.dropHeadReports(3) // Four remain, and the retired one.
	f.Loop.Advance(segment.LeaseDuration)
	f.requireLeases()
}

func TestRecoveryIsNotWitnessedWithinTheLeaseOfLostMachines(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		t.Run(fmt.Sprintf("acceptsLoss=%t", acceptsLoss), func(t *testing.T) {
			f := startFixture(t)
			f.Loop.Advance(time.Second)
			backup := f.TakeBackup()
			var fenceTime, acknowledgementTime time.Duration
			f.Intercept = func(m *refereetest.Message) {
				switch m.Content.(type) {
				case *message.FenceRequest:
					if fenceTime == 0 {
						fenceTime = f.Loop.Now()
					}
				case *message.SegmentAcknowledgement:
					if fenceTime > 0 && acknowledgementTime == 0 {
						acknowledgementTime = f.Loop.Now()
					}
				}
			}
			if acceptsLoss {
				f.RestoreBackup(backup)
				f.AcceptLoss()
			} else {
				f.RecoverWithoutLoss(backup)
			}
			f.WaitUntil("a witness acknowledges", time.Minute, func() bool { return acknowledgementTime > 0 })
			if delay := acknowledgementTime - fenceTime; delay < segment.LeaseWait || delay > segment.LeaseWait+2*time.Second {
				t.Fatalf("the first acknowledgement follows the fence after %v, expected just over %v", delay, segment.LeaseWait)
			}
			f.requireCertification(f.Replicas...)
			f.requireLeases(f.Replicas...)
			if view := f.Leader.GetView(); !acceptsLoss { // No operator has become offline meanwhile.
				f.RequireEqual("the ledger size", int(view.Size), int(view.GetLatestRecovery().Index)+1)
			}
		})
	}
}
