package verdicts_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/verify"
)

// supersedeEquivocation shows member 2 the second header in generation 0 or 1. While isDropped applies, generation 2 is
// confirmed and a backup is recorded. isPruned reports the state of generation 1.
func supersedeEquivocation(
	t *testing.T, generation uint32, isDropped func(*equivocation, *refereetest.Message) bool,
) (e *equivocation, isPruned func() bool) {
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5,
		Settings: machine.Settings{PruneListInterval: time.Second}})
	for number := range uint32(3) {
		if number == generation {
			e = interceptEquivocation(c)
			e.isDropped = func(m *refereetest.Message) bool { return isDropped(e, m) }
		}
		if number == 0 {
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 10*time.Second))
		} else {
			c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", number-1), 10*time.Second))
		}
		c.Loop.Advance(10 * time.Second)
		if number == generation {
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = (m.From == e.getKey(2) || m.To == e.getKey(2)) && isDropped(e, m)
			}
		}
	}
	c.Loop.Advance(time.Minute)
	c.TakeBackup()
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 0)
	issueIndex := protocoltest.Require(c.Leader.GetView().FindVault(c.GetOwner("vault"))).Generations[1].IssueIndex
	return e, func() bool { return protocoltest.Require(c.Leader.GetView().IsPruned(issueIndex)) }
}

func (e *equivocation) reconnectWitness() {
	e.Intercept = nil
	e.restartWitness()
}

func (e *equivocation) waitForPrune(isPruned func() bool) {
	e.Loop.Advance(30 * time.Second)
	e.TakeBackup()
	e.WaitUntil("generation 1 is pruned", 10*time.Second, isPruned)
}

func TestEvidenceFromAPrunedGenerationConvicts(t *testing.T) {
	e, isPruned := supersedeEquivocation(t, 1, func(_ *equivocation, m *refereetest.Message) bool {
		return refereetest.HasType[*message.EvidenceSubmission](m)
	})
	e.WaitUntil("generation 1 is pruned", time.Second, isPruned)
	e.reconnectWitness()
	e.requireOnlyEquivocatorEjected()
	var file strings.Builder
	view := e.Leader.GetView()
	e.RequireSuccess(export.WriteEvidence(&file, view, view.Registry.Verdicts[0].LedgerIndex))
	checker := protocoltest.Require(verify.NewChecker(protocoltest.EncodeGenesis(e.Genesis)))
	protocoltest.Require(checker.VerifyEvidence(strings.NewReader(file.String())))
}

// dropLateHeaders makes the closing record lack dealer 1, and the leader its late header.
func dropLateHeaders(e *equivocation, m *refereetest.Message) bool {
	return m.From == e.getKey(1) || refereetest.HasType[*message.LateHeader](m)
}

func TestGenerationStaysUntilItsLateHeaderIsSettled(t *testing.T) {
	e, isPruned := supersedeEquivocation(t, 1, dropLateHeaders)
	if isPruned() {
		t.Fatal("generation 1 is pruned")
	}
	e.reconnectWitness()
	e.waitForPrune(isPruned)
}

// An operator that returns with an old disk has reported a larger index than it has checked.
func TestLateHeaderOfAPrunedGenerationIsSettled(t *testing.T) {
	e, isPruned := supersedeEquivocation(t, 1, func(e *equivocation, m *refereetest.Message) bool {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat {
			heartbeat.CheckedIndex = math.MaxUint64
		}
		return dropLateHeaders(e, m)
	})
	e.WaitUntil("generation 1 is pruned", time.Second, isPruned)
	e.reconnectWitness()
	e.Loop.Advance(20 * time.Second)
	sentCount := len(refereetest.ListSent[*message.LateHeader](e.Cluster))
	if sentCount == 0 {
		t.Fatal("member 2 sent no late header")
	}
	e.Loop.Advance(10 * time.Second)
	e.RequireEqual("the count of late headers", len(refereetest.ListSent[*message.LateHeader](e.Cluster)), sentCount)
}

func TestMemberThatWasCutOffConvictsInASupersededGeneration(t *testing.T) {
	for generation := range uint32(2) {
		t.Run(fmt.Sprint("generation=", generation), func(t *testing.T) {
			e, isPruned := supersedeEquivocation(t, generation, func(e *equivocation, m *refereetest.Message) bool {
				update, isUpdate := m.Content.(*message.DisputeUpdate)
				showsSecondHeader := isUpdate && len(update.Headers) > 0 && &update.Headers[0] == e.shown
				return m.To == e.getKey(2) && !showsSecondHeader
			})
			e.reconnectWitness()
			e.requireOnlyEquivocatorEjected()
			e.waitForPrune(isPruned)
		})
	}
}

// Under load with a late dealer, a member always has a recent late header. No index reaches the leader before that.
func TestUnsettledLateHeaderWithholdsNoEarlierGeneration(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5,
		Settings: machine.Settings{PruneListInterval: time.Second}})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 10*time.Second))
	hideCheckedIndex := func(m *refereetest.Message) {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat {
			heartbeat.CheckedIndex = 0
		}
	}
	c.Intercept = func(m *refereetest.Message) {
		hideCheckedIndex(m)
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey &&
			refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 10*time.Second))
	disputed := c.GetKey(c.Leader, "vault").Session
	if disputed.State == state.SessionUnanimous {
		t.Fatal("generation 1 is unanimous")
	}

	e := interceptEquivocation(c)
	e.isDropped = func(m *refereetest.Message) bool { return dropLateHeaders(e, m) }
	equivocate := c.Intercept
	c.Intercept = func(m *refereetest.Message) { hideCheckedIndex(m); equivocate(m) }
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 1), 10*time.Second))
	c.WaitUntil("a late header is sent", 10*time.Second, func() bool {
		return len(refereetest.ListSent[*message.LateHeader](c)) > 0
	})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.LateHeader](m) }
	e.waitForPrune(func() bool { return protocoltest.Require(c.Leader.GetView().IsPruned(disputed.CloseIndex)) })
}

func TestLateHeaderOfALostSessionStopsNoCheck(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			e := startEquivocation(t)
			backup := e.TakeBackup()
			e.isDropped = func(m *refereetest.Message) bool { return dropLateHeaders(e, m) }
			e.RequireSuccess(e.WaitForCall(e.StartCreate(e.Leader, "vault"), 10*time.Second))
			if e.Loop.Advance(10 * time.Second); len(refereetest.ListSent[*message.LateHeader](e.Cluster)) == 0 {
				t.Fatal("member 2 sent no late header")
			}
			if restarts {
				e.restartWitness()
			}
			e.RestoreBackup(backup)
			var checkedIndex uint64
			e.Intercept = func(m *refereetest.Message) {
				if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat && m.From == e.getKey(2) {
					checkedIndex = heartbeat.CheckedIndex
				}
			}
			e.AcceptLoss()
			e.RequireSuccess(e.WaitForCall(e.StartCreate(e.Leader, "later"), time.Minute))
			closeIndex := e.GetKey(e.Leader, "later").Session.CloseIndex
			e.Loop.Advance(30 * time.Second)
			if checkedIndex < closeIndex {
				t.Errorf("member 2 reports CheckedIndex %d, expected at least %d", checkedIndex, closeIndex)
			}
		})
	}
}
