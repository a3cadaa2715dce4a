package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// memberSession is what the member knows of a claim's session, for use outside the loop. Any field may be nil.
type memberSession struct {
	receiver *protocol.Receiver
	// omitted is that of the claim, and seen holds its headers.
	omitted *record.OmittedHeaders
	seen    *validity.SeenHeaders
}

type memberSessions []memberSession

// collectMemberSessions returns one element per claim.
func (n *Node) collectMemberSessions(claims []*record.OutcomeClaim) memberSessions {
	sessions := make(memberSessions, len(claims))
	for index, claim := range claims {
		known, descriptor := &sessions[index], claim.Descriptor
		if claim.Omitted != nil {
			known.omitted, known.seen = claim.Omitted, n.member.FindHeaders(claim.Omitted)
			if known.seen == nil {
				continue
			}
			descriptor = known.seen.Session.Descriptor
		}
		if descriptor != nil {
			known.receiver = n.member.FindReceiver(descriptor)
		}
	}
	return sessions
}

// findHeaders implements validity.HeaderFinder for the claims of collectMemberSessions.
func (s memberSessions) findHeaders(omitted *record.OmittedHeaders) *validity.SeenHeaders {
	for _, known := range s {
		if known.omitted == omitted {
			return known.seen
		}
	}
	return nil
}
