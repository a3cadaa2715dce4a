package verdicts_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
	"github.com/fuller-keyforge/keyforge/verify"
)

// pruneEquivocation shows member 2 the second header in generation 1, and prunes that while isDropped applies.
func pruneEquivocation(t *testing.T, isDropped func(*equivocation, *refereetest.Message) bool) *equivocation {
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5,
		Settings: machine.Settings{PruneListInterval: time.Second}})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 10*time.Second))
	c.Loop.Advance(time.Second)
	e := interceptEquivocation(c)
	e.isDropped = func(m *refereetest.Message) bool { return isDropped(e, m) }
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 10*time.Second))
	c.Loop.Advance(10 * time.Second)
	issueIndex := c.GetKey(c.Leader, "vault").Session.CloseIndex
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = (m.From == e.getKey(2) || m.To == e.getKey(2)) && isDropped(e, m)
	}
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 1), 10*time.Second))
	c.Loop.Advance(20 * time.Second)
	c.TakeBackup()
	c.WaitUntil("generation 1 is pruned", 10*time.Second, func() bool {
		return protocoltest.Require(c.Leader.GetView().IsPruned(issueIndex))
	})
	c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 0)
	c.Intercept = nil
	e.restartWitness()
	return e
}

func TestEvidenceFromAPrunedGenerationConvicts(t *testing.T) {
	e := pruneEquivocation(t, func(_ *equivocation, m *refereetest.Message) bool {
		return refereetest.HasType[*message.EvidenceSubmission](m)
	})
	e.requireOnlyEquivocatorEjected()
	var file strings.Builder
	view := e.Leader.GetView()
	e.RequireSuccess(export.WriteEvidence(&file, view, view.Registry.Verdicts[0].LedgerIndex))
	checker := protocoltest.Require(verify.NewChecker(protocoltest.EncodeGenesis(e.Genesis)))
	protocoltest.Require(checker.VerifyEvidence(strings.NewReader(file.String())))
}

// The closing record lacks dealer 1.
func TestLateHeaderOfAPrunedGenerationIsSettled(t *testing.T) {
	e := pruneEquivocation(t, func(e *equivocation, m *refereetest.Message) bool {
		return m.From == e.getKey(1) || refereetest.HasType[*message.LateHeader](m)
	})
	e.Loop.Advance(20 * time.Second)
	sentCount := len(refereetest.ListSent[*message.LateHeader](e.Cluster))
	if sentCount == 0 {
		t.Fatal("member 2 sent no late header")
	}
	e.Loop.Advance(10 * time.Second)
	e.RequireEqual("the count of late headers", len(refereetest.ListSent[*message.LateHeader](e.Cluster)), sentCount)
}

func TestKnownIssueMemberThatMissesAPrunedOutcomeConvictsNobody(t *testing.T) {
	e := pruneEquivocation(t, func(e *equivocation, m *refereetest.Message) bool { return m.To == e.getKey(2) })
	e.Loop.Advance(time.Minute)
	knownissue.Bug{Name: "pruning-hides-an-offense"}.ExpectFailure(t, func() error {
		if !e.Leader.GetView().Registry.IsEjected(e.getKey(1)) {
			return errors.New("dealer 1 is not ejected a minute after member 2 has returned")
		}
		return nil
	})
}
