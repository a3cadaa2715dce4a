package referee

import (
	"cmp"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/closing"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

var signatureFailuresMetric = machine.NewMetric("referee_signature_failures_total",
	"Signature requests that this replica refused or could not complete as leader.")

// SignMessage commits the request's record and has the holders sign. After cancel, an admitted request continues.
func (n *Node) SignMessage(request *signingservice.SignRequest) (cancel func()) {
	done := request.Done
	request.Done = func(result signingservice.Signature, err error) { done(result, n.explainSignatureFailure(err)) }
	if n.term == nil {
		request.Done(signingservice.Signature{}, refusal.ErrNotLeader)
	} else if err := n.checkClockForExpiry(&request.Record.Authorization); err != nil {
		request.Done(signingservice.Signature{}, err)
	} else {
		n.router.DeliverEvent(signingservice.SignRequested{SignRequest: request})
	}
	return func() { n.router.DeliverEvent(signingservice.SignCanceled{SignRequest: request}) }
}

// explainSignatureFailure counts a failure. A leader with a wrong clock attributes a rejection to that clock, so that
// the client retries with its successor.
func (n *Node) explainSignatureFailure(err error) error {
	if err == nil || errors.Is(err, refusal.ErrNotLeader) {
		return err
	}
	n.metrics.RecordValue(signatureFailuresMetric, 1)
	if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal && refused.Reason == refusal.Rejected {
		return cmp.Or(n.checkClock(), err)
	}
	return err
}

// SubmitTenantRecord commits a record that carries a tenant's signatures, and passes its ledger index to done.
// A follower refuses it, but keeps a valid reopening until the ledger decides that.
func (n *Node) SubmitTenantRecord(body record.Body, done func(index uint64, err error)) {
	n.SubmitTenantRecordAs(signature.PublicKey{}, body, done)
}

// SubmitTenantRecordAs is SubmitTenantRecord with a state.Command.CallerKey.
func (n *Node) SubmitTenantRecordAs(
	callerKey signature.PublicKey, body record.Body, done func(index uint64, err error),
) {
	request, isRequest := body.(*record.RequestClosing)
	if isRequest && request.IsReopening {
		n.router.DeliverEvent(closing.ReopeningReceived{Request: request})
	}
	if cancellation, isCancellation := body.(*record.CancelEnrollment); isCancellation {
		n.router.DeliverEvent(signingservice.CancellationReceived{Request: cancellation})
	}
	if n.term == nil {
		done(0, refusal.ErrNotLeader)
		return
	}
	if _, canExpire := body.(*record.SpendingRequest); canExpire || isRequest && !request.IsReopening {
		if err := n.checkClock(); err != nil {
			done(0, err)
			return
		}
	}
	command := n.config.NewCommand(body)
	command.CallerKey = callerKey
	n.router.RunStep(func() {
		n.process.CheckAndPropose(command, func(index uint64, err error) {
			done(index, machine.ConvertRejection(err))
		})
	})
}
