package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// minWideAreaDuration is the duration of a session with round trips of about 30 ms.
	minWideAreaDuration = 120 * time.Millisecond
	// earlySessionsPerSecond bounds the leader's cost, which is one descriptor per member and session.
	earlySessionsPerSecond = 10
)

// requestEarlyDealings saves a create half a round trip on a wide-area network. See journal/wide-area.md.
func (m *manager) requestEarlyDealings(s *session, coordinator signature.PublicKey) {
	if s.Version < protocol.Version3 || s.IsReshare() || m.coordinators.findShortestDuration() < minWideAreaDuration ||
		!m.isIdle() || !m.earlyDealingLimiter.AllowN(dkg.ConvertLoopTime(m.Now()), 1) {
		return
	}
	request := &message.EarlyDealRequest{DealRequest: *s.NewDealRequest(), Coordinator: coordinator}
	for _, operator := range s.ListOperators() {
		m.Send(operator, request)
	}
}
