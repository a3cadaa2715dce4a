package sessions

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// StartConfirmer starts the machine by which every replica tells dealers that a session is open.
func StartConfirmer(c *Context) {
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, query *message.SessionQuery) {
		c.ServeLinearizableRead(from.Key, func(view Ledger) (message.Message, error) {
			switch session, err := view.GetSession(query.OpenIndex); {
			case errors.Is(err, ledger.ErrNotFound):
				return nil, nil
			case err != nil || session.ID != query.SessionID || session.State != state.SessionOpen:
				return nil, err
			}
			return &message.SessionConfirmation{SessionQuery: *query}, nil
		})
	})
}
