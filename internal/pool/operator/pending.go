package operator

import (
	"errors"
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// pendingShares preserves the shares of keys that the referee may acknowledge before their outcomes arrive.
// journal/pending-shares.md has the rules.
type pendingShares struct {
	node *Node
	// live holds, by context, the sessions whose pending shares no recovery can have affected: the operator has not
	// restarted since it stored them, and has kept a quorum of its links to the replicas.
	live map[protocol.Digest]*liveSession
	// due holds the contexts of the closed sessions that the last sweep has seen.
	due        map[protocol.Digest]bool
	sweepTimer eventloop.Timer
	// isSwept is set while the store has no closed session.
	isSwept bool
}

type liveSession struct {
	id protocol.SessionID
	// lostReplicas holds the replicas, from 1, that have been disconnected at some time.
	lostReplicas protocol.IndexSet
}

func newPendingShares(n *Node) pendingShares {
	return pendingShares{node: n, live: make(map[protocol.Digest]*liveSession)}
}

func (p *pendingShares) handleNotice(replica signature.PublicKey, notice *message.TranscriptNotice) {
	n := p.node
	receiver := n.member.FindOpenReceiver(notice.SessionID)
	if receiver == nil {
		return
	}
	p.saveShare(receiver, &notice.Excerpt, true, func() {
		if receiver.Session.AwaitsTranscriptReceipts() {
			n.options.Sender.Send(replica, &message.TranscriptReceipt{SessionID: notice.SessionID,
				Digest: protocol.ComputeExcerptDigest(receiver.Session.Context, &notice.Excerpt)})
		}
	})
}

func (p *pendingShares) listDisconnectedReplicas() (disconnected protocol.IndexSet) {
	for replica := range protocol.RefereeCount {
		if !p.node.link.IsConnected(replica) {
			disconnected.Add(protocol.Index(replica + 1))
		}
	}
	return disconnected
}

// handleReplicaLoss notes the sessions whose records a recovery could lose.
func (p *pendingShares) handleReplicaLoss() {
	disconnected := p.listDisconnectedReplicas()
	maps.DeleteFunc(p.live, func(_ protocol.Digest, session *liveSession) bool {
		session.lostReplicas |= disconnected
		return session.lostReplicas.Count() >= record.CertificationQuorum
	})
	if disconnected.Count() >= record.CertificationQuorum {
		p.due = nil
		p.node.syncer.syncNow()
	}
}

// saveShare stores the member's share of a transcript, and calls done once that is durable. It does nothing if excerpt
// gives the member no valid share.
func (p *pendingShares) saveShare(
	receiver *protocol.Receiver, excerpt *protocol.Excerpt, isDisputed bool, done func(),
) {
	n, session := p.node, receiver.Session
	row, share := derivePending(receiver, excerpt)
	if row == nil || n.epochs.set.findKeyring(row.Epoch) == nil {
		return
	}
	row.IsDisputed = isDisputed
	if !n.updateShares(func(t *sharestore.Transaction) error {
		exists, err := t.HasPending(session.Context)
		if err := errors.Join(err, t.InheritPin(&row.Entry, session.VaultHash),
			row.SealShare(n.epochs.set.findKeyring(row.Epoch), share, n.options.Random)); err != nil {
			return err
		}
		if disconnected := p.listDisconnectedReplicas(); !exists && disconnected.Count() < record.CertificationQuorum {
			p.live[session.Context] = &liveSession{session.SessionID, disconnected}
		}
		t.MarkSession(session.Context)
		if !session.AwaitsTranscriptReceipts() { // After a rollback, an older build deletes only the default rows.
			t.PutPending(row)
			return nil
		}
		return t.AddPending(row)
	}) {
		return
	}
	p.scheduleSweep()
	n.syncer.requestSync(done)
}

// derivePending returns nil if excerpt gives the member no valid share.
func derivePending(receiver *protocol.Receiver, excerpt *protocol.Excerpt) (*sharestore.Pending, group.Scalar) {
	share, constant, err := receiver.DeriveJointShare(excerpt)
	if err != nil {
		return nil, nil
	}
	s := receiver.Session
	input := protocol.OffsetInput{Context: s.Context, HeaderDigests: excerpt.HeaderDigests}
	return &sharestore.Pending{Input: input, VRFKey: s.VRFKey, Entry: sharestore.Entry{
		PublicKey: constant, Curve: s.Curve, Generation: s.Generation, SessionID: s.SessionID,
		Index: receiver.Index, Epoch: s.GetMember(receiver.Index).Epoch, Pin: s.Pin,
	}}, share
}

// completeShare adds the offset of a verified proof to a pending share, and stores the result as an unrecorded share.
// A reshare has no offset, so its proof is ignored.
func (p *pendingShares) completeShare(
	t *sharestore.Transaction, pending *sharestore.Pending, proof signature.VRFProof,
) error {
	n := p.node
	share := n.epochs.set.openShare(&pending.Entry)
	if share == nil {
		return nil
	}
	g, _ := group.Get(pending.Curve) // The share's value was decoded in this group.
	publicKey, err := g.DecodePoint(pending.PublicKey)
	if err != nil {
		return err
	}
	if pending.Generation == 0 {
		offset, err := protocol.DeriveOffset(g, pending.Input.Context, proof)
		if err != nil {
			return err
		}
		share.Value.Add(share.Value, offset)
		publicKey.Add(publicKey, g.NewPoint().MultiplyBase(offset))
	}
	entry := pending.Entry
	entry.PublicKey, entry.TranscriptDigest = publicKey.AppendPublic(nil), pending.ComputeTranscriptDigest()
	t.DeletePending(pending)
	// No real session yields the identity, or creates a key that exists.
	if existing, err := n.shares.GetEntry(entry.PublicKey); err != nil || publicKey.IsIdentity() ||
		existing != nil && entry.Generation == 0 {
		return err
	}
	if err := entry.SealShare(n.epochs.set.findKeyring(entry.Epoch), share.Value, n.options.Random); err != nil {
		return err
	}
	t.PutCompleted(pending, &entry)
	return nil
}
