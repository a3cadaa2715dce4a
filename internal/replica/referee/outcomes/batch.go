package outcomes

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const minBatchBytes = 32 << 10

// batchRead is the part of answering a request that runs outside the loop.
type batchRead struct {
	view     Ledger
	log      *ledger.CertifiedLog
	cache    *claimCache
	operator protocol.OperatorID
	request  message.OutcomeRequest
	audit    *message.OutcomeAudit
	// closedSessions lists all of the operator's closed sessions after the request's cursor, unless needsScan is set.
	closedSessions []listedOutcome
	needsScan      bool
	// maxBytes ends the batch after the outcome that reaches it.
	maxBytes int
	// through is the last ledger index that the batch covers.
	through      uint64
	isTruncated  bool
	outcomeCount int
}

// getKnownIndices returns the ledger indices whose outcomes the batch omits, in ascending order.
func (r *batchRead) getKnownIndices() []uint64 {
	if r.audit == nil {
		return nil
	}
	return r.audit.KnownIndices
}

// visitOutcomes calls addOutcome for each closed session up to r.through, and lowers that if the batch is full.
func (r *batchRead) visitOutcomes(addOutcome func(listedOutcome) (byteCount int, err error)) error {
	limit := r.through
	if r.needsScan {
		page, err := r.view.ListOperatorClosedSessions(r.operator, r.request.After+1,
			message.MaxOutcomeBatchCount+len(r.getKnownIndices()))
		if err != nil {
			return err
		}
		for _, closed := range page.ClosedSessions {
			isObsolete, err := r.isObsolete(closed)
			if err != nil {
				return err
			}
			if !isObsolete {
				r.closedSessions = append(r.closedSessions, listedOutcome{openIndex: closed.OpenIndex,
					closeIndex: closed.CloseIndex})
			}
		}
		r.through = min(r.through, page.NextIndex-1)
	}
	batchBytes := 0
	for _, closed := range r.closedSessions {
		if closed.closeIndex > r.through || r.outcomeCount == message.MaxOutcomeBatchCount || batchBytes >= r.maxBytes {
			r.through = min(r.through, closed.closeIndex-1)
			break
		}
		byteCount, err := addOutcome(closed)
		if err != nil && !errors.Is(err, ledger.ErrPruned) {
			return err
		}
		batchBytes += byteCount
		if byteCount > 0 {
			r.outcomeCount++
		}
	}
	r.isTruncated = r.through < limit
	return nil
}

// isObsolete reports whether the batch omits the session: for message.OutcomeRequest.HistorySize, or because the
// operator would never receive the pruned reshare that has superseded its share.
func (r *batchRead) isObsolete(closed *state.ClosedSession) (bool, error) {
	member := state.FindMember(closed.Members, r.operator)
	if member == 0 || closed.SupersededIndex == 0 {
		return false, nil
	}
	if isPruned, err := r.view.IsPruned(closed.SupersededIndex); isPruned || err != nil ||
		closed.SupersededIndex >= r.request.HistorySize {
		return isPruned, err
	}
	// The closing of a vault supersedes a generation too.
	successors, err := r.view.ListOperatorClosedSessions(r.operator, closed.SupersededIndex, 1)
	if err != nil || len(successors.ClosedSessions) == 0 ||
		successors.ClosedSessions[0].CloseIndex != closed.SupersededIndex {
		return false, err
	}
	if closed.State == state.SessionUnanimous {
		return true, nil
	}
	// Only a recipient can convict a dealer that has justified its share falsely.
	outcome, err := r.view.GetOutcome(closed.OpenIndex)
	if errors.Is(err, ledger.ErrPruned) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	dispute := outcome.Record.Dispute
	return dispute == nil || !dispute.GetRecipients().Contains(member), nil
}
