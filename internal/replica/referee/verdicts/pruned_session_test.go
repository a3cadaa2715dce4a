package verdicts_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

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
