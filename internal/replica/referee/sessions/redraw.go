package sessions

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (m *manager) handleStall(from machine.Peer, report *message.StallReport) {
	s := m.findRunningSession(report.SessionID)
	if s != nil && (s.findRunner(from.Index) != nil || s.isLocal && from.Index == m.ReplicaIndex) {
		s.stall = report
		m.checkRedraw(s)
	}
}

// checkRedraw aborts a request's first session if offline members keep it from finishing: more than f, or any beside
// faulty ones. Faulty members alone cause no stall, so they gain no other draw by going offline.
func (m *manager) checkRedraw(s *session) {
	if !s.allowRedraw || s.hasResult {
		return
	}
	var headers []protocol.Header
	if s.stall != nil {
		headers = s.stall.Headers
	}
	if dkg.SelectIndices(s.Members, m.isOffline).Count() > s.GetFaultLimit() {
		s.allowRedraw = false
		m.queueAbort(s, fmt.Sprintf("more than %d members went offline", s.GetFaultLimit()), headers)
	} else if s.stall != nil && m.hasLostMember(s) {
		s.allowRedraw = false
		m.queueAbort(s, fmt.Sprintf("a member went offline, and fewer than %d answered in time", s.Threshold), headers)
	}
}

// hasLostMember reports whether a member has gone offline since the draw, so that another draw can differ.
func (m *manager) hasLostMember(s *session) bool {
	return slices.ContainsFunc(s.opened.Members, func(member record.EpochID) bool {
		operator := m.GetView().GetRegistry().Operators[member.Operator]
		return operator.IsUnavailable() && operator.AvailabilityIndex > s.opened.OpenIndex
	})
}
