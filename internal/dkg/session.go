// Package dkg holds the deterministic state machines of a session: Member runs on an operator,
// Coordinator on a coordinator, and Arbiter on the referee leader. They use no goroutines, clock or
// I/O beyond the ports in their configurations. Their methods must be called inside the event loop.
package dkg

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// listByOpenIndex returns the values of sessions in a deterministic order.
func listByOpenIndex[S interface{ getOpenIndex() uint64 }](sessions map[protocol.SessionID]S) []S {
	return slices.SortedFunc(maps.Values(sessions), func(a, b S) int { return cmp.Compare(a.getOpenIndex(), b.getOpenIndex()) })
}

// describedSession is a session with the signed descriptor that it was created from.
type describedSession struct {
	*protocol.Session
	signed *protocol.SignedDescriptor
}

func newDescribedSession(signed *protocol.SignedDescriptor) (describedSession, error) {
	session, err := protocol.NewSession(&signed.Descriptor)
	return describedSession{Session: session, signed: signed}, err
}

func (s *describedSession) getOpenIndex() uint64 { return s.OpenIndex }

// listOperators returns each dealer and member once.
func (s *describedSession) listOperators() []signature.PublicKey {
	operators := make([]signature.PublicKey, 0, len(s.Members))
	for _, dealer := range s.GetDealers() {
		operators = append(operators, dealer.SigningKey)
	}
	if s.IsReshare() {
		for _, member := range s.Members {
			if protocol.FindIndex(s.GetDealers(), member.SigningKey) == 0 {
				operators = append(operators, member.SigningKey)
			}
		}
	}
	return operators
}

// findRoles returns an operator's index as a dealer and as a member. Each is 0 if it lacks that role.
func (s *describedSession) findRoles(operator signature.PublicKey) (dealer, member protocol.Index) {
	return protocol.FindIndex(s.GetDealers(), operator), protocol.FindIndex(s.Members, operator)
}

// selectIndices returns the indices of the operators in committee that satisfy predicate.
func selectIndices(committee []protocol.Member, predicate func(signature.PublicKey) bool) (selected protocol.IndexSet) {
	for index := range committee {
		if predicate(committee[index].SigningKey) {
			selected.Add(protocol.Index(index + 1))
		}
	}
	return selected
}
