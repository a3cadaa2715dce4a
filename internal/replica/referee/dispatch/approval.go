package dispatch

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// The delay before a leader repeats its request for an approval doubles within these limits.
const (
	minApprovalRetryDelay = 600 * time.Millisecond
	maxApprovalRetryDelay = 5 * time.Second
)

// requestApproval asks the other replicas for the approval that a leader cannot give itself.
func (d *dispatcher) requestApproval(r *run, retryDelay time.Duration) {
	if d.runs[r.SessionID] != r || r.status.Approval != nil {
		return
	}
	request := &message.RunnerApprovalRequest{SessionID: r.SessionID, Context: r.Context}
	for index, replica := range d.Genesis.Referees {
		if index != d.ReplicaIndex {
			d.Send(replica.Key, request)
		}
	}
	d.Schedule(retryDelay, func() { d.requestApproval(r, eventloop.ComputeBackoff(retryDelay, 0, maxApprovalRetryDelay)) })
}

// handleApprovalRequest approves only this replica's current leader.
func (d *dispatcher) handleApprovalRequest(from machine.Peer, request *message.RunnerApprovalRequest) {
	if d.IsLeader(from.Index) {
		d.Send(from.Key, &message.RunnerApprovalResponse{SessionID: request.SessionID,
			Approval: *protocol.ApproveRunner(d.SigningKey, d.ReplicaIndex, request.Context, from.Index)})
	}
}

func (d *dispatcher) handleApproval(_ machine.Peer, response *message.RunnerApprovalResponse) {
	if r := d.runs[response.SessionID]; r != nil && r.status.Approval == nil &&
		r.IsRunnerApproved(d.GetView().GetAuthority(), d.ReplicaIndex, &response.Approval) {
		d.setApproval(r, &response.Approval)
	}
}

// setApproval keeps the first approval. approval may be nil.
func (d *dispatcher) setApproval(r *run, approval *protocol.Approval) {
	if r.status.Approval == nil && approval != nil {
		r.status.Approval = approval
		d.sendStatus(r)
	}
}
