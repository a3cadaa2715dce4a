package signingservice

import (
	"bytes"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// CancellationReceived reports a tenant's unverified request to cancel its pending enrollment.
type CancellationReceived struct{ Request *record.CancelEnrollment }

// cancellationDue asks the leader's machine to propose a cancellation. It repeats while the enrollment is pending.
type cancellationDue struct{ request *record.CancelEnrollment }

// cancellationRelay keeps each valid cancellation while its enrollment is pending, and repeats it to all replicas. So
// one honest replica that has received it stops the others from ending the delay, and any honest leader proposes it.
type cancellationRelay struct {
	*Context
	requests map[record.EnrollmentID]*record.CancelEnrollment
}

func startCancellationRelay(c *Context) *cancellationRelay {
	r := &cancellationRelay{c, make(map[record.EnrollmentID]*record.CancelEnrollment)}
	machine.HandleEvent(c, func(event CancellationReceived) { r.verifyRequest(*event.Request) })
	machine.HandleMessage(c, machine.RoleReplica, func(_ machine.Peer, notice *message.CancellationNotice) {
		r.verifyRequest(notice.CancelEnrollment)
	})
	return r
}

func (r *cancellationRelay) verifyRequest(request record.CancelEnrollment) {
	if r.requests[request.ID] != nil {
		return
	}
	signed := &request.Signature
	signed.Key, signed.Value = bytes.Clone(signed.Key), bytes.Clone(signed.Value) // A message aliases its frame.
	view, command := r.GetView(), r.NewCommand(&request)
	var err error
	r.Offload(func() { err = view.CheckCommand(command) }, func() {
		if err == nil {
			r.requests[request.ID] = &request
		}
	})
}

// pruneRequests deletes the requests whose enrollments are not in pending.
func (r *cancellationRelay) pruneRequests(pending []*state.Enrollment) {
	maps.DeleteFunc(r.requests, func(id record.EnrollmentID, _ *record.CancelEnrollment) bool {
		return !slices.ContainsFunc(pending, func(enrollment *state.Enrollment) bool { return enrollment.ID == id })
	})
}

// relayRequest reports whether the tenant has asked to cancel the enrollment with id.
func (r *cancellationRelay) relayRequest(id record.EnrollmentID) (isCanceled bool) {
	request := r.requests[id]
	if request == nil {
		return false
	}
	r.Publish(cancellationDue{request})
	for index, replica := range r.Genesis.Referees {
		if index != r.ReplicaIndex && r.IsConnected(replica.Key) {
			r.Send(replica.Key, &message.CancellationNotice{CancelEnrollment: *request})
		}
	}
	return true
}
