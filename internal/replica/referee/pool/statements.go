package pool

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// StartConfirmer starts the machine by which every replica checks what another one has told an operator.
func StartConfirmer(c *Context) {
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, query *message.StatementQuery) {
		statement, err := message.Decode(query.Statement)
		if err != nil {
			return
		}
		c.ServeLinearizableRead(from.Key, func(view Ledger) (message.Message, error) {
			isTrue, err := checkStatement(view, from.Key, statement)
			if isTrue {
				return &message.StatementConfirmation{QueryID: query.QueryID}, nil
			} else if errors.Is(err, ledger.ErrNotFound) {
				err = nil
			}
			return nil, err
		})
	})
}

func checkStatement(view Ledger, operatorKey signature.PublicKey, statement message.Message) (bool, error) {
	switch statement := statement.(type) {
	case *message.Registration:
		operator := view.GetRegistry().FindOperatorByKey(operatorKey)
		return operator != nil && newRegistration(operator) == *statement, nil
	case *message.EvidenceSettled:
		return view.GetRegistry().IsEjected(statement.Culprit), nil
	case *message.LateHeader:
		return isHeaderSettled(view, statement)
	}
	return false, nil
}

// isHeaderSettled also holds once the ledger accepts no header of the session any longer.
func isHeaderSettled(view Ledger, late *message.LateHeader) (bool, error) {
	if isObsolete, err := view.IsSessionObsolete(late.SessionID); isObsolete || err != nil {
		return isObsolete, err
	}
	session, err := view.FindSession(late.SessionID)
	if err != nil {
		return false, err
	}
	known, err := view.FindHeader(session, late.Header.Dealer)
	if err != nil || known.HasSameContent(&late.Header) {
		return err == nil, err
	}
	descriptor, err := view.GetDescriptor(session)
	return err == nil && view.GetRegistry().IsEjected(descriptor.GetDealers()[known.Dealer-1].SigningKey), err
}
