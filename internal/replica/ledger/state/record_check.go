package state

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// PrepareRecordCheck returns the verification of the view's last entry that the transition function omits, or nil if
// there is none. result is that of the entry. The check does not read the view, so it may run on any goroutine.
func (v *View) PrepareRecordCheck(result Result) (func() error, error) {
	switch body := result.Command.Body.(type) {
	case *record.Open:
		if omitsDrawProof(body, v) {
			authority := v.GetAuthority()
			return func() error { return body.VerifyDraw(authority) }, nil
		}
	case *record.Issue:
		authority := v.GetAuthorityAt(result.Session.OpenIndex)
		return v.prepareSessionCheck(result.Session, func(session *protocol.Session) error {
			if _, err := validity.VerifyKeyAt(*authority, session.Descriptor, &body.Key); err != nil {
				return fmt.Errorf("%w (public key %x)", err, body.Key.PublicKey)
			}
			return nil
		})
	case *record.Abort:
		return v.prepareSessionCheck(result.Session, func(session *protocol.Session) error {
			for index := range body.Headers {
				if err := session.VerifyHeader(&body.Headers[index]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return nil, nil
}

func (v *View) prepareSessionCheck(stored *Session, check func(*protocol.Session) error) (func() error, error) {
	descriptor, err := v.GetDescriptor(stored)
	if errors.Is(err, table.ErrPruned) { // CheckStubs requires that a list names this generation too.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return func() error {
		session, err := protocol.NewSession(descriptor)
		if err != nil {
			return err
		}
		return check(session)
	}, nil
}
