package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// memberSession is what the member knows of a claim's session, for use outside the loop. Any field may be nil.
type memberSession struct {
	receiver *protocol.Receiver
	session  *protocol.Session
	endorsed *protocol.Transcript
}

type memberSessions []memberSession

// collectMemberSessions returns one element per claim.
func (n *Node) collectMemberSessions(claims []*record.OutcomeClaim) memberSessions {
	sessions := make(memberSessions, len(claims))
	for index, claim := range claims {
		known, descriptor := &sessions[index], claim.Descriptor
		if claim.Omitted != nil {
			known.session, known.endorsed = n.member.FindEndorsement(claim.Omitted.SessionID)
			if known.endorsed == nil {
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

func (s memberSessions) findEndorsement(id protocol.SessionID) (*protocol.Session, *protocol.Transcript) {
	for _, known := range s {
		if known.endorsed != nil && known.session.SessionID == id {
			return known.session, known.endorsed
		}
	}
	return nil, nil
}
