// Package dkg holds what the deterministic state machines of a session share. They are in its subpackages: member
// runs on an operator, and dispute on the referee and its workers. They use no goroutines, clock or
// I/O beyond the ports in their configurations. Their methods must be called inside the event loop.
package dkg

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ListByOpenIndex returns the values of sessions in a deterministic order.
func ListByOpenIndex[S interface{ getOpenIndex() uint64 }](sessions map[protocol.SessionID]S) []S {
	return slices.SortedFunc(maps.Values(sessions), func(a, b S) int {
		return cmp.Compare(a.getOpenIndex(), b.getOpenIndex())
	})
}

// SignedSession is a session with the signed descriptor that it was created from.
type SignedSession struct {
	*protocol.Session
	Signed *protocol.SignedDescriptor
}

// NewSignedSession validates the descriptor, but does not verify its signatures.
func NewSignedSession(signed *protocol.SignedDescriptor) (SignedSession, error) {
	if err := signed.Descriptor.Version.CheckSessionSupport(); err != nil {
		return SignedSession{}, err
	}
	session, err := protocol.NewHintedSession(&signed.Descriptor, signed.PreviousHints)
	return SignedSession{Session: session, Signed: signed}, err
}

func (s *SignedSession) getOpenIndex() uint64 { return s.OpenIndex }

// ListOperators returns each dealer, and then each other member.
func (s *SignedSession) ListOperators() []signature.PublicKey {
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

// FindRoles returns an operator's index as a dealer and as a member. Each is 0 if it lacks that role.
func (s *SignedSession) FindRoles(operator signature.PublicKey) (dealer, member protocol.Index) {
	return protocol.FindIndex(s.GetDealers(), operator), protocol.FindIndex(s.Members, operator)
}

// SelectIndices returns the indices of the operators in committee that satisfy predicate.
func SelectIndices(committee []protocol.Member, predicate func(signature.PublicKey) bool) (selected protocol.IndexSet) {
	for index := range committee {
		if predicate(committee[index].SigningKey) {
			selected.Add(protocol.Index(index + 1))
		}
	}
	return selected
}
