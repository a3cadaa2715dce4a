package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// memberSession is what the member knows of a claim's session, for use outside the loop. Any field may be nil.
type memberSession struct {
	receiver *protocol.Receiver
	session  *protocol.Session
	headers  []protocol.Header
}

type memberSessions []memberSession

// collectMemberSessions returns one element per claim.
func (n *Node) collectMemberSessions(claims []*record.OutcomeClaim) memberSessions {
	sessions := make(memberSessions, len(claims))
	for index, claim := range claims {
		known, descriptor := &sessions[index], claim.Descriptor
		if claim.Omitted != nil {
			known.session, known.headers = n.member.FindHeaders(claim.Omitted.SessionID)
			if known.headers == nil {
				continue
			}
			descriptor = known.session.Descriptor
		}
		if descriptor != nil {
			known.receiver = n.member.FindReceiver(descriptor)
		}
	}
	return sessions
}

func (s memberSessions) findHeaders(id protocol.SessionID) (*protocol.Session, []protocol.Header) {
	for _, known := range s {
		if known.headers != nil && known.session.SessionID == id {
			return known.session, known.headers
		}
	}
	return nil, nil
}
