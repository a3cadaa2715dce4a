package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// memberSession is what the member knows of a claim's session, for use outside the loop. Any field may be nil.
type memberSession struct {
	receiver *protocol.Receiver
	// seen is the result of validity.HeaderFinder for claim.
	claim *record.OutcomeClaim
	seen  *validity.SeenHeaders
}

type memberSessions []memberSession

// collectMemberSessions returns one element per claim.
func (n *Node) collectMemberSessions(claims []*record.OutcomeClaim) memberSessions {
	sessions := make(memberSessions, len(claims))
	for index, claim := range claims {
		known, descriptor := &sessions[index], claim.Descriptor
		known.claim = claim
		if claim.Omitted != nil {
			known.seen = n.member.FindHeaders(claim.Omitted)
			if known.seen == nil {
				continue
			}
			descriptor = known.seen.Session.Descriptor
		} else if descriptor != nil {
			known.seen = n.member.FindOwnHeader(descriptor.SessionID)
		}
		if descriptor != nil {
			known.receiver = n.member.FindReceiver(descriptor)
		}
	}
	return sessions
}

// findHeaders implements validity.HeaderFinder for the claims of collectMemberSessions.
func (s memberSessions) findHeaders(claim *record.OutcomeClaim) *validity.SeenHeaders {
	for _, known := range s {
		if known.claim == claim {
			return known.seen
		}
	}
	return nil
}
