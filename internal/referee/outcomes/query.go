package outcomes

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

func (o *server) handleQuery(from machine.Peer, query *message.OutcomeQuery) {
	o.ServeLinearizableRead(from.Key, func(view *ledger.View) (message.Message, error) {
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
