package adversary

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	// maxMemberWait is the longest time that a coordinator under load waits for a member.
	maxMemberWait = 3 * time.Second
	// acknowledgerCount is the number of colluders that acknowledge in turn. The others deal in turn.
	acknowledgerCount = 5
	// windowsPerAcknowledgement is the interval between two acknowledgements, in complaint windows.
	windowsPerAcknowledgement = 4
)

// delayStrategy is one member's part of the worst-delay behavior in one session. The colluders answer only when the
// session would otherwise continue without them, and in turn, so that every timer that an answer restarts runs again.
// Each sends a replica some answer, so none counts as absent. journal/worst-delay.md has the reasoning.
type delayStrategy struct {
	operator *operator
	session  *operatorSession
	// rank is the member's index in an order of the colluding dealers that all of them derive, or -1 if it is none.
	rank             int
	isDisputed       bool
	disputeStartTime time.Duration
	// acknowledgementTime is zero until a replica has served the member's dealing.
	acknowledgementTime time.Duration
}

func newDelayStrategy(o *operator, s *operatorSession) *delayStrategy {
	dealers := slices.Collect(s.selectDealers(s.group).All())
	s.newRandom("ranks").Shuffle(len(dealers), func(i, j int) { dealers[i], dealers[j] = dealers[j], dealers[i] })
	o.reportStage(s, cheat.StageInjected)
	return &delayStrategy{operator: o, session: s, rank: slices.Index(dealers, s.dealer)}
}

// subtractMargin returns a delay after which a message still arrives before timeout.
func subtractMargin(timeout time.Duration) time.Duration { return timeout * 9 / 10 }

// observeUpdate measures the replica's timing. It changes update so that the node accepts no dealing, which makes every
// dealer justify, and does not justify its own.
func (d *delayStrategy) observeUpdate(update *message.DisputeUpdate) {
	now := d.operator.Loop.Now()
	if !d.isDisputed {
		d.isDisputed, d.disputeStartTime = true, now
	}
	isAcknowledger := 0 <= d.rank && d.rank < acknowledgerCount
	if isAcknowledger && d.acknowledgementTime == 0 && update.Held.Contains(d.session.dealer) {
		// The round trip of the member's dealing estimates the delay by which the replica scales its timers.
		window := max(dkg.MinComplaintWindow, 2*(now-d.disputeStartTime))
		windowCount := 1 + d.rank*windowsPerAcknowledgement
		d.acknowledgementTime = d.disputeStartTime + subtractMargin(time.Duration(windowCount)*window)
	}
	update.Held, update.Recipients = 0, 0
}

// sendAnswer delays or drops one of the node's answers.
func (d *delayStrategy) sendAnswer(to signature.PublicKey, answer message.Message) {
	now := d.operator.Loop.Now()
	_, isDealing := answer.(*message.DealResponse)
	_, isAcknowledgement := answer.(*message.AcknowledgementSubmission)
	var sendTime time.Duration
	switch {
	case isDealing && !d.isDisputed:
		sendTime = now + subtractMargin(maxMemberWait)
	case isDealing:
		windowCount := max(0, d.rank+1-acknowledgerCount)
		sendTime = d.disputeStartTime + subtractMargin(time.Duration(windowCount)*dkg.MinComplaintWindow)
	case isAcknowledgement && d.acknowledgementTime != 0:
		sendTime = d.acknowledgementTime
	default:
		return
	}
	d.operator.Loop.Schedule(max(0, sendTime-now), func() { d.operator.Network.Send(to, answer) })
}
