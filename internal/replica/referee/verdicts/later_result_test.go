package verdicts_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// A dealer is ejected while the first result is in transit, and the runner's second result arrives during its check.
func TestResultThatFollowsAnEjectionNeedsNoSecondDispute(t *testing.T) {
	options := refereetest.Options{OperatorCount: 8, CommitteeSize: 7, Threshold: 5}
	e := &equivocation{Cluster: refereetest.StartCluster(t, options)}
	var arrivalTime time.Duration
	e.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.SessionResult](m) {
			arrivalTime = cmp.Or(arrivalTime, e.Loop.Now()+2100*time.Millisecond)
			m.Delay = arrivalTime - e.Loop.Now()
		}
		if request, isRequest := m.Content.(*message.DealRequest); isRequest && e.session == nil {
			e.session = protocoltest.Require(protocol.NewSession(&request.Signed.Descriptor))
		}
	}
	listResults := func() []*message.SessionResult { // The runner repeats its latest result.
		return slices.CompactFunc(refereetest.ListSent[*message.SessionResult](e.Cluster),
			func(a, b *message.SessionResult) bool { return bytes.Equal(a.Record.PublicKey, b.Record.PublicKey) })
	}
	e.SaturateProcessors() // The leader's timeout is then longer than the delay.
	call := e.StartCreate(e.Leader, "vault")
	e.WaitUntil("the runner sends a result", 10*time.Second, func() bool { return len(listResults()) == 1 })
	e.Loop.Advance(time.Second)
	first := listResults()[0].Record.Headers[0]
	second := first
	e.signSecondHeader(&second)
	e.SendMessage(e.getKey(2), e.Leader.GetIdentityKey(), &message.EvidenceSubmission{Culprit: e.getKey(1),
		Evidence: *e.session.NewEquivocationEvidence(first, second)})
	e.Loop.Advance(time.Second)
	e.RequireEqual("the result count after the ejection", len(listResults()), 2)
	acknowledgementCount := len(refereetest.ListSent[*message.AcknowledgementSubmission](e.Cluster))
	e.RequireSuccess(e.WaitForCall(call, time.Minute))
	e.RequireEqual("the acknowledgement count", len(refereetest.ListSent[*message.AcknowledgementSubmission](e.Cluster)),
		acknowledgementCount)
	e.RequireEqual("the qualified dealer count", e.GetKey(e.Leader, "vault").Record.GetQualified().Count(), 6)
	e.requireOnlyEquivocatorEjected()
}
