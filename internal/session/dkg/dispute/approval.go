package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// requestApproval asks the other replicas for the approval that a leader cannot give itself.
func (d *dispute) requestApproval() {
	if d.approval != nil {
		return
	}
	config := &d.runner.config
	request := &message.RunnerApprovalRequest{SessionID: d.session.SessionID, Context: d.session.Context}
	for index, replica := range config.Genesis.Referees {
		if index != config.ReplicaIndex {
			config.Sender.Send(replica.Key, request)
		}
	}
}

// handleApprovalRequest approves only this replica's current leader.
func (r *Runner) handleApprovalRequest(from signature.PublicKey, request *message.RunnerApprovalRequest) {
	if leader, isKnown := r.config.GetLeader(); isKnown && from == r.config.Genesis.Referees[leader].Key {
		r.config.Sender.Send(from, &message.RunnerApprovalResponse{SessionID: request.SessionID,
			Approval: r.config.ApproveRunner(request.Context, leader)})
	}
}

// addApproval takes the first valid approval, and repeats the requests that dealers have ignored without it.
func (d *dispute) addApproval(approval *protocol.Approval) {
	config := &d.runner.config
	if d.approval != nil || !d.session.IsRunnerApproved(config.GetAuthority(), config.ReplicaIndex, approval) {
		return
	}
	d.approval = approval
	for dealer := range d.session.GetAllIndices().All() {
		if d.dealers[dealer-1].stage == stageRequested {
			d.sendUpdate(d.session.GetDealer(dealer).SigningKey, 0, true)
		}
	}
}
