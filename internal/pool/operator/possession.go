package operator

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// handlePossessionChallenge proves possession of a share to a replica, or admits that the share is lost.
// It stays silent while the share is only temporarily unavailable.
func (n *Node) handlePossessionChallenge(replica signature.PublicKey, challenge *message.PossessionChallenge) {
	respond := func(share *Share, err error) {
		if errors.Is(err, control.ErrUnavailable) {
			return
		}
		proof := &message.PossessionProof{Nonce: challenge.Nonce}
		if err == nil && share.SessionID == challenge.SessionID {
			g, _ := group.Get(share.Curve) // The share's value was decoded in this group.
			proof = challenge.CreateProof(g, share.Index, share.Value)
			if share.CanConfirm {
				n.link.SendToLeader(&message.ShareConfirmation{Sessions: []protocol.SessionID{share.SessionID}})
			}
		}
		n.options.Sender.Send(replica, proof)
	}
	// An operator whose stream is behind may not know of a recovery yet, and the proof of a lost share is a failure.
	if stored := n.readShare(challenge.PublicKey); stored != nil && stored.SessionID == challenge.SessionID &&
		(stored.Generation == 0 || n.stream.isCaughtUp) {
		respond(stored, nil)
		return
	}
	l := &lookup{publicKey: challenge.PublicKey, challenge: challenge, challenger: n.link.FindReplica(replica)}
	l.done = func() {
		if l.isComplete() {
			n.resolveLookup(l, respond)
		}
	}
	n.startLookup(l)
}
