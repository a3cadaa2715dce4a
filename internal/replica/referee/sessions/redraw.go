package sessions

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (m *manager) handleStall(from machine.Peer, report *message.StallReport) {
	s := m.findRunningSession(report.SessionID)
	if s != nil && (s.findRunner(from.Index) != nil || s.isLocal && from.Index == m.ReplicaIndex) {
		s.stall = report
		m.checkRedraw(s)
	}
}

// checkRedraw aborts a session once fewer than t members are online and have not failed. Faulty members alone cannot
// cause that, and members that answer within 1.6 s never do. Without operators to replace enough of them, another draw
// would only repeat the session's traffic, which may be what delays them.
func (m *manager) checkRedraw(s *session) {
	if s.isRedrawn || s.hasResult {
		return
	}
	offline := dkg.SelectIndices(s.Members, m.isOffline)
	var stall message.StallReport
	if s.stall != nil {
		stall = *s.stall
	}
	excessCount := (offline | stall.FailingMembers&s.GetAllIndices()).Count() - s.GetFaultLimit()
	if excessCount <= 0 || m.countSpareOperators(s) < excessCount {
		return
	}
	if offline.Count() > s.GetFaultLimit() && s.request.attemptCount == 1 {
		s.isRedrawn = true
		m.queueAbort(s, fmt.Sprintf("more than %d members went offline", s.GetFaultLimit()), stall.Headers)
	} else if m.hasLostMember(s) {
		s.isRedrawn = true
		m.queueAbort(s, fmt.Sprintf("more than %d members went offline, refused or stayed silent", s.GetFaultLimit()),
			stall.Headers)
	}
}

// hasLostMember reports whether a member has gone offline since the draw, so that another draw can differ.
func (m *manager) hasLostMember(s *session) bool {
	return slices.ContainsFunc(s.opened.Members, func(member record.EpochID) bool {
		operator := m.GetView().GetRegistry().Operators[member.Operator]
		return operator.IsUnavailable() && operator.AvailabilityIndex > s.opened.OpenIndex
	})
}

// countSpareOperators counts the online operators that a draw can select, and that are not members of s.
func (m *manager) countSpareOperators(s *session) (count int) {
	for _, operator := range m.GetView().GetRegistry().Operators {
		if operator.IsDrawable() && !operator.IsUnavailable() &&
			!slices.ContainsFunc(s.opened.Members, func(member record.EpochID) bool { return member.Operator == operator.ID }) {
			count++
		}
	}
	return count
}
