package adversary

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// isEpochRetirable reports whether the records before endIndex register id and a later epoch of its operator, and leave
// id neither retired nor named by an open session or a current generation. It uses no rule or count of the ledger.
func isEpochRetirable(view *ledger.View, id record.EpochID, endIndex uint64) (bool, error) {
	hasLaterEpoch, hasLaterGeneration := false, make(map[protocol.Digest]bool)
	for index := endIndex - 1; index > 0; index-- {
		entry, err := view.GetRecord(index)
		if err != nil {
			return false, err
		}
		switch body := entry.Body.(type) {
		case *record.RegisterEpoch:
			if body.Operator == id.Operator && body.Keys.Epoch <= id.Epoch {
				return body.Keys.Epoch == id.Epoch && hasLaterEpoch, nil
			}
			hasLaterEpoch = hasLaterEpoch || body.Operator == id.Operator
		case *record.RetireEpoch:
			if body.EpochID == id {
				return false, nil
			}
		case *record.Open:
			session, err := view.GetSession(index)
			if errors.Is(err, ledger.ErrPruned) {
				continue
			} else if err != nil {
				return false, err
			}
			isClosed := session.State != state.SessionOpen && session.CloseIndex < endIndex
			if isClosed && session.State == state.SessionAborted || hasLaterGeneration[session.VaultHash] {
				continue
			}
			if slices.Contains(session.Members, id) {
				return false, nil
			}
			hasLaterGeneration[session.VaultHash] = isClosed
		}
	}
	return false, nil
}

// hasBecomeValid reports whether the forgery that the ledger accepted at index was valid there. The registration of an
// operator's next epoch can be committed between the creation of a record.RetireEpoch and its index.
func (r *Replica) hasBecomeValid(forged record.Body, index uint64) bool {
	retirement, isRetirement := forged.(*record.RetireEpoch)
	if !isRetirement {
		return false
	}
	isRetirable, err := isEpochRetirable(r.node.GetView(), retirement.EpochID, index)
	return !r.logFailure(err) && isRetirable
}
