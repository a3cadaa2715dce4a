package coordinator

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxIdleSessionCount is the most sessions with which a coordinator expects a delay to cause a dispute. Above it,
// reports omit the dealings, which would saturate the leader, and a runner requests them from the dealers.
const maxIdleSessionCount = 20

// reportDelay lets the leader start a dispute. The current phase continues until it does.
func (c *Coordinator) reportDelay(s *coordinatedSession) {
	now := c.config.Loop.Now()
	var waits []time.Duration
	for index := range (s.awaited &^ s.answered).All() {
		operator := s.getCommittee()[index-1].SigningKey
		c.responses.RecordRequest(operator, now)
		waits = append(waits, c.lateness.recordOverdue(operator, s.SessionID, s.phaseStart, now))
	}
	wait := slices.Max(waits)
	if slices.Contains(waits, 0) { // One answer that will not come makes the dispute certain.
		wait = 0
	}
	s.isDelayReported = true
	c.restartExpiry(s)
	report := &message.DelayReport{SessionID: s.SessionID, WaitMilliseconds: uint16(wait.Milliseconds())}
	if wait == 0 || len(c.sessions) <= maxIdleSessionCount {
		report.Dealings = s.takeUnreported()
	}
	c.config.Sender.Send(s.leader, report)
}

// requestDispute ends the unanimous attempt.
func (c *Coordinator) requestDispute(s *coordinatedSession) {
	c.submitResult(s, &message.DisputeRequest{SessionID: s.SessionID, Dealings: s.takeUnreported()})
}

// takeUnreported returns the dealings that no earlier call has returned.
func (s *coordinatedSession) takeUnreported() []protocol.Dealing {
	dealings := s.listDealings(s.GetAllIndices() &^ s.reported)
	for index := range dealings {
		s.reported.Add(dealings[index].Header.Dealer)
	}
	return dealings
}
