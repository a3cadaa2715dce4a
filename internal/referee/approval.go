package referee

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const approvalRetryInterval = 500 * time.Millisecond

func findApproval(approvals []protocol.Approval, signer uint8) (index int, found bool) {
	return slices.BinarySearchFunc(approvals, signer, func(approval protocol.Approval, signer uint8) int { return cmp.Compare(approval.Signer, signer) })
}

// requestApprovals asks the replicas that have not signed a reshare's descriptor, until enough have.
func (l *leader) requestApprovals(s *openSession) {
	request := &message.ApprovalRequest{SessionID: s.ID}
	for index, party := range l.genesis.Referees {
		if _, found := findApproval(s.signed.Approvals, uint8(index)); !found {
			l.sendMessage(party.Key, request)
		}
	}
	s.approvalTimer = l.loop.Schedule(approvalRetryInterval, func() { l.requestApprovals(s) })
}

func (l *leader) handleApproval(from replication.ReplicaID, response *message.ApprovalResponse) {
	s, signer := l.sessions[response.SessionID], uint8(from-1)
	if s == nil || s.signed == nil {
		return
	}
	index, found := findApproval(s.signed.Approvals, signer)
	if found || !signature.Verify(l.genesis.Referees[signer].Key, s.approvalDigest, response.Signature) {
		return
	}
	s.signed.Approvals = slices.Insert(s.signed.Approvals, index, protocol.Approval{Signer: signer, Signature: response.Signature})
	if len(s.signed.Approvals) >= protocol.ReshareQuorum {
		l.arbitrateSession(s)
	}
}

// handleApprovalRequest signs the descriptor that this replica's own ledger holds for an open reshare.
// Applying its record has verified the VRF proof and repeated the draw. The read barrier waits for that
// record, and keeps a replica that is behind from approving a session that has closed.
func (n *Node) handleApprovalRequest(requester signature.PublicKey, id protocol.SessionID) {
	n.serveLinearizableRead(requester, func(view *ledger.View) (message.Message, error) {
		session, err := view.FindSession(id)
		if errors.Is(err, ledger.ErrNotFound) || err == nil && (session.State != ledger.SessionOpen || session.Generation == 0) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		descriptor, err := view.GetDescriptor(session)
		if err != nil {
			return nil, err
		}
		digest := protocol.ComputeApprovalDigest(descriptor.ComputeContext())
		return &message.ApprovalResponse{SessionID: id, Signature: n.options.Keys.SigningKey.Sign(digest)}, nil
	})
}
