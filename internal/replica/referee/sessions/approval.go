package sessions

import (
	"errors"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	approvalRetryInterval = 500 * time.Millisecond
	// approvalTimeout ends a reshare whose draw one follower refuses while two others are connected but do not answer.
	approvalTimeout = 10 * time.Second
)

// requestApprovals asks the replicas that have not signed a reshare's descriptor, until enough have.
func (m *manager) requestApprovals(s *session) {
	if m.Now()-s.startTime >= approvalTimeout {
		m.abortSession(s, "too few replicas approved the reshare within "+approvalTimeout.String())
		return
	}
	request := &message.ApprovalRequest{SessionID: s.SessionID}
	for index, party := range m.Genesis.Referees {
		if !s.approvals.HasSigner(uint8(index)) {
			m.Send(party.Key, request)
		}
	}
	s.timer.RestartTimer(m, approvalRetryInterval, func() { m.requestApprovals(s) })
}

func (m *manager) handleApproval(from machine.Peer, response *message.ApprovalResponse) {
	s, signer := m.sessions[response.SessionID], uint8(from.Index)
	if s == nil || s.phase != phaseApproving || s.approvals.HasSigner(signer) {
		return
	}
	digest, approval := protocol.ComputeApprovalDigest(s.Context), protocol.Approval{Signer: signer,
		Signature: response.Signature}
	s.approvals.AddSignature(m.GetView().GetAuthority(), struct{}{}, digest, approval)
	s.Signed.Approvals = s.approvals.ListApprovals(digest)
	if len(s.Signed.Approvals) >= protocol.ReshareQuorum {
		m.runSession(s)
	}
}

type approver struct {
	*Context
	omissions *machine.OmittedReturns
}

// StartApprover starts the machine by which every replica approves the leader's reshares.
func StartApprover(c *Context) {
	machine.HandleMessage(c, machine.RoleReplica, approver{c, machine.TrackOmissions(c)}.handleRequest)
}

// handleRequest signs the descriptor that this replica's own ledger holds for an open reshare.
// Applying its record has verified the VRF proof and repeated the draw. The read barrier waits for that
// record, and keeps a replica that is behind from approving a session that has closed.
func (a approver) handleRequest(from machine.Peer, request *message.ApprovalRequest) {
	a.RequestReadBarrier(func(err error) {
		if err != nil {
			return
		}
		omissions := *a.omissions
		var response *message.ApprovalResponse
		var requiredSize uint64
		a.OffloadRead(func(view Ledger) (err error) {
			if response, err = a.approveReshare(view, omissions, request.SessionID); response != nil {
				requiredSize, err = findActivationSize(view, request.SessionID)
			}
			return err
		}, func() {
			if response != nil {
				a.SendWhenCertified(requiredSize, from.Key, response)
			}
		})
	})
}

// findActivationSize returns the ledger size that includes the activation of the enrollment that the reshare with id
// pins, or 1. Dealers keep a pin permanently, so no recovery may lose its enrollment.
func findActivationSize(view Ledger, id protocol.SessionID) (uint64, error) {
	session, err := view.FindSession(id)
	if err != nil || session.Pin == (protocol.Digest{}) {
		return 1, err
	}
	vault, err := view.GetVault(session.VaultHash)
	if err != nil {
		return 0, err
	}
	enrollment, err := view.GetEnrollment(vault.Owner.Tenant)
	if err != nil {
		return 0, err
	}
	return enrollment.ChainIndex + 1, nil
}

// approveReshare returns nil unless id names an open reshare whose draw is outside omissions.
func (a approver) approveReshare(
	view Ledger, omissions machine.OmittedReturns, id protocol.SessionID,
) (*message.ApprovalResponse, error) {
	session, err := view.FindSession(id)
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	// The store may hold entries beyond the view, which omissions does not cover.
	if session.State != state.SessionOpen || session.Generation == 0 || session.OpenIndex >= view.GetSize() ||
		omissions.ContainsIndex(session.OpenIndex) {
		return nil, nil
	}
	descriptor, err := view.GetDescriptor(session)
	if err != nil {
		return nil, err
	}
	digest := protocol.ComputeApprovalDigest(descriptor.ComputeContext())
	return &message.ApprovalResponse{SessionID: id, Signature: a.SigningKey.Sign(digest)}, nil
}
