package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// memberHost implements member.Host.
type memberHost struct {
	node *Node
	// delivery is the message that the member is handling.
	delivery delivery
}

type delivery struct {
	from    signature.PublicKey
	message message.Message
	// fetchedShare is set when a message is repeated because its reshare's previous share has been fetched.
	fetchedShare *Share
}

func (h *memberHost) deliverMessage(d delivery) {
	if h.node.checkBranch() != nil {
		return
	}
	h.delivery = d
	h.node.member.HandleMessage(d.from, d.message)
	h.delivery = delivery{}
}

// GetKeyring implements member.Host.
func (h *memberHost) GetKeyring(epoch uint32) *protocol.Keyring {
	return h.node.epochs.set.findKeyring(epoch)
}

// GetPreviousShare implements member.Host. If the outcome stream has not delivered the share yet,
// it fetches the share and then repeats the message that asked for it.
func (h *memberHost) GetPreviousShare(reshare *protocol.Session) group.Scalar {
	if h.delivery.fetchedShare != nil {
		return h.node.releaseToReshare(h.delivery.fetchedShare, reshare)
	}
	constant, err := reshare.Group.DecodePoint(reshare.Previous.Commitments[:reshare.Group.GetPointSize()])
	if err != nil {
		return nil
	}
	publicKey := constant.AppendPublic(nil)
	isPrevious := func(entry *sharestore.Entry) bool { return entry.Generation+1 == reshare.Generation }
	if stored := h.node.readShare(publicKey); stored != nil && isPrevious(stored.Entry) {
		return h.node.releaseToReshare(stored, reshare)
	}
	repeated := h.delivery
	h.node.fetchShare(publicKey, func(share *Share, err error) {
		if err == nil && isPrevious(share.Entry) {
			repeated.fetchedShare = share
			h.deliverMessage(repeated)
		}
	})
	return nil
}

// ReportEvidence implements member.Host.
func (h *memberHost) ReportEvidence(submission *message.EvidenceSubmission) {
	h.node.outbox.addEvidence(submission)
}

// GetOutcomeCursor implements member.Host.
func (h *memberHost) GetOutcomeCursor() (index uint64, isCurrent bool) {
	return h.node.shares.GetProgress().Cursor, h.node.stream.isCaughtUp
}

// SendToLeader implements member.Host. Followers forward late headers.
func (h *memberHost) SendToLeader(m message.Message) { h.node.link.SendToReferee(m) }

// ReserveRecipients implements member.Host.
func (h *memberHost) ReserveRecipients(session *protocol.Session, recipients protocol.IndexSet) protocol.IndexSet {
	n := h.node
	epoch := session.GetDealer(protocol.FindIndex(session.GetDealers(), n.signingKey)).Epoch
	earlier, err := n.shares.GetRecipients(epoch, session.Context)
	switch union := earlier | recipients; {
	case err != nil:
		n.stopOnError(err)
		return 0
	case union.Count() > session.GetFaultLimit():
		return earlier
	case union != earlier:
		isStored := n.updateShares(func(t *sharestore.Transaction) error {
			t.PutRecipients(epoch, session.Context, union)
			return nil
		})
		if !isStored {
			return 0
		}
	}
	return recipients
}

// RequestSync implements member.Host.
func (h *memberHost) RequestSync(done func()) { h.node.syncer.requestSync(done) }

func (n *Node) deleteRecipients(erasedEpochs []uint32) {
	n.updateShares(func(t *sharestore.Transaction) error {
		for _, epoch := range erasedEpochs {
			t.DeleteRecipients(epoch)
		}
		return nil
	})
}
