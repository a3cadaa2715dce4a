package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Reader gives a package's machines the ledger as L, the interface of the queries that the package declares.
type Reader[L any] struct {
	scope    *Scope
	restrict func(*ledger.View) L
}

// NewReader takes the identity function as restrict, so that the compiler checks L against *ledger.View.
func NewReader[L any](scope *Scope, restrict func(*ledger.View) L) Reader[L] {
	return Reader[L]{scope, restrict}
}

// GetView returns the local ledger, which may be behind. It is safe outside the loop.
func (r Reader[L]) GetView() L { return r.restrict(r.scope.router.getView()) }

// OffloadRead runs read outside the loop, on the current view, and then done. An error of read stops the process.
func (r Reader[L]) OffloadRead(read func(L) error, done func()) {
	view := r.GetView()
	var err error
	r.scope.Offload(func() { err = read(view) }, func() {
		if err != nil {
			r.scope.ReportFailure(err)
		} else {
			done()
		}
	})
}

// ServeLinearizableRead runs read outside the loop after a read barrier, and sends its result, unless
// that is nil, to peer. It sends nothing without a quorum: the peer retries.
func (r Reader[L]) ServeLinearizableRead(peer signature.PublicKey, read func(L) (message.Message, error)) {
	r.scope.RequestReadBarrier(func(err error) {
		if err != nil {
			return
		}
		view := r.GetView()
		r.scope.ServeQuery(peer, func() (message.Message, error) { return read(view) })
	})
}
