package referee

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// RequestReadBarrier calls done(nil) once the local ledger holds every record that was committed
// before the call. Any other result is an *apiserver.Refusal.
func (n *Node) RequestReadBarrier(done func(error)) {
	n.replica.RequestReadBarrier(func(err error) { done(convertError(err)) })
}

// prependReadBarrier returns a callback that passes an error to done at once, and success after a read barrier.
func (n *Node) prependReadBarrier(done func(error)) func(error) {
	return func(err error) {
		if err != nil {
			done(err)
		} else {
			n.RequestReadBarrier(done)
		}
	}
}

// serveLinearizableRead runs read outside the loop after a read barrier, and sends its result, unless
// that is nil, to peer. It sends nothing without a quorum: the peer retries.
func (n *Node) serveLinearizableRead(peer signature.PublicKey, read func(*ledger.View) (message.Message, error)) {
	n.replica.RequestReadBarrier(func(err error) {
		if err != nil {
			return
		}
		view := n.getView()
		var response message.Message
		n.loop.Offload(func() { response, err = read(view) }, func() {
			if err != nil {
				n.stopOnError(err)
			} else if response != nil && !n.isStopped {
				n.sendMessage(peer, response)
			}
		})
	})
}

func (n *Node) handleOutcomeQuery(operator signature.PublicKey, query *message.OutcomeQuery) {
	n.serveLinearizableRead(operator, func(view *ledger.View) (message.Message, error) {
		response := &message.OutcomeResponse{QueryID: query.QueryID}
		vault, err := view.FindVaultByPublicKey(query.PublicKey)
		if errors.Is(err, ledger.ErrNotFound) {
			return response, nil
		} else if err != nil {
			return nil, err
		}
		response.Outcome, err = view.GetOutcome(vault.GetCurrentGeneration().OpenIndex)
		return response, err
	})
}
