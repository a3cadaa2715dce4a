package referee

import (
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/spending"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
)

// SignMessage commits the request's record and has the holders sign. After cancel, an admitted request continues.
func (n *Node) SignMessage(request *spending.SignRequest) (cancel func()) {
	if n.term == nil {
		request.Done(spending.Signature{}, refusal.ErrNotLeader)
	} else {
		n.router.DeliverEvent(spending.SignRequested{SignRequest: request})
	}
	return func() { n.router.DeliverEvent(spending.SignCanceled{SignRequest: request}) }
}

// SubmitTenantRecord commits a record that carries a tenant's signatures, and passes its ledger index to done.
func (n *Node) SubmitTenantRecord(body record.Body, done func(index uint64, err error)) {
	if n.term == nil {
		done(0, refusal.ErrNotLeader)
		return
	}
	n.router.RunStep(func() {
		n.process.CheckAndPropose(n.config.NewCommand(body), func(index uint64, err error) {
			done(index, machine.ConvertRejection(err))
		})
	})
}
