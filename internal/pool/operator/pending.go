package operator

import (
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// pendingShares preserves the shares of keys that the referee may have acknowledged before their outcomes arrived.
// While the referee runs it only holds transcripts in memory: journal/disaster-recovery.md compares the alternatives.
type pendingShares struct {
	node *Node
	// notices holds the excerpts of disputed sessions that the leader has proposed.
	notices map[protocol.SessionID]*protocol.Excerpt
	// lostReplicas holds the replicas, from 1, that were disconnected since an inventory last saved shares.
	lostReplicas protocol.IndexSet
}

func newPendingShares(n *Node) pendingShares {
	return pendingShares{node: n, notices: make(map[protocol.SessionID]*protocol.Excerpt)}
}

func (p *pendingShares) handleNotice(notice *message.TranscriptNotice) {
	maps.DeleteFunc(p.notices, func(id protocol.SessionID, _ *protocol.Excerpt) bool {
		return !p.node.member.HasSession(id)
	})
	if p.node.member.HasSession(notice.SessionID) {
		p.notices[notice.SessionID] = &notice.Excerpt
	}
}

// handleReplicaLoss saves the shares once too few replicas are connected to certify their outcomes.
func (p *pendingShares) handleReplicaLoss() {
	connectedCount := 0
	for replica := range protocol.RefereeCount {
		if p.node.link.IsConnected(replica) {
			connectedCount++
		} else {
			p.lostReplicas.Add(protocol.Index(replica + 1))
		}
	}
	if connectedCount < record.CertificationQuorum {
		p.node.syncer.syncNow() // The ledger may be lost, and with it the means to recompute the unsynced shares.
		p.saveShares(func() {})
	}
}

// saveForInventory calls saveShares only if enough replicas were disconnected to lose a record, and otherwise just
// done. One replica can sign a new key's descriptor, and could otherwise fill the store with invented sessions.
func (p *pendingShares) saveForInventory(done func()) {
	if p.lostReplicas.Count() < record.CertificationQuorum {
		done()
		return
	}
	p.lostReplicas = 0
	p.saveShares(done)
}

// saveShares stores the share of each open session with a known transcript, starts a sync, and calls done.
func (p *pendingShares) saveShares(done func()) {
	n, notices := p.node, maps.Clone(p.notices)
	sessions := n.member.ListOpenSessions()
	var rows []pendingRow
	n.loop.Offload(func() {
		for _, open := range sessions {
			session := open.Receiver.Session
			var endorsed *protocol.Excerpt
			if open.Endorsed != nil {
				endorsed = &session.ListExcerpts(open.Endorsed)[open.Receiver.Index-1]
			}
			for _, excerpt := range []*protocol.Excerpt{endorsed, notices[session.SessionID]} {
				if row, share := derivePending(open.Receiver, excerpt); row != nil {
					row.IsDisputed = excerpt != endorsed
					rows = append(rows, pendingRow{row, share, session.VaultHash})
				}
			}
		}
	}, func() {
		if len(rows) > 0 {
			if !n.updateShares(func(t *sharestore.Transaction) error { return p.storeRows(t, rows) }) {
				return
			}
			n.syncer.syncNow()
		}
		done()
	})
}

// derivePending returns nil if excerpt is nil or gives the member no valid share.
func derivePending(receiver *protocol.Receiver, excerpt *protocol.Excerpt) (*sharestore.Pending, group.Scalar) {
	if excerpt == nil {
		return nil, nil
	}
	share, constant, err := receiver.DeriveJointShare(excerpt)
	if err != nil {
		return nil, nil
	}
	s := receiver.Session
	input := protocol.OffsetInput{Context: s.Context, HeaderDigests: excerpt.HeaderDigests}
	return &sharestore.Pending{Input: input, Entry: sharestore.Entry{
		PublicKey: constant, Curve: s.Curve, Generation: s.Generation, SessionID: s.SessionID,
		Index: receiver.Index, Epoch: s.GetMember(receiver.Index).Epoch, Pin: s.Pin,
	}}, share
}

// pendingRow is a row that is not sealed yet.
type pendingRow struct {
	*sharestore.Pending
	share     group.Scalar
	vaultHash protocol.Digest
}

func (p *pendingShares) storeRows(t *sharestore.Transaction, rows []pendingRow) error {
	n := p.node
	for _, row := range rows {
		keyring := n.epochs.set.findKeyring(row.Epoch)
		if !n.member.HasSession(row.SessionID) || keyring == nil {
			continue
		}
		if err := t.InheritPin(&row.Entry, row.vaultHash); err != nil {
			return err
		}
		if err := row.SealShare(keyring, row.share, n.options.Random); err != nil {
			return err
		}
		t.PutPending(row.Pending)
	}
	return nil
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
	entry.PublicKey = publicKey.AppendPublic(nil)
	t.DeletePending(pending)
	// No real session yields the identity, or creates a key that exists.
	if existing, err := n.shares.GetEntry(entry.PublicKey); err != nil || publicKey.IsIdentity() ||
		existing != nil && entry.Generation == 0 {
		return err
	}
	if err := entry.SealShare(n.epochs.set.findKeyring(entry.Epoch), share.Value, n.options.Random); err != nil {
		return err
	}
	t.PutUnrecorded(&entry)
	return nil
}
