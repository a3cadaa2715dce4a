package dealingaudit

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// inspection is what a replica can tell about dealings without their recipients.
type inspection struct {
	// Session is nil if dealings and evidence are empty.
	*protocol.Session
	// closeIndex is 0 while the session is open.
	closeIndex uint64
	// dealings are authentic and in no key. Each is well formed, or only a header that needs no member.
	dealings []message.UncheckedDealing
	evidence []*protocol.Evidence
	// emptyRequest is the encoded result of buildEmptyRequest, if the session is closed and dealings is not empty.
	emptyRequest []byte
	// isCopy is set if another replica has stored the dealings.
	isCopy bool
	// expiredCount counts the dealings of a session that is pruned or older than maxSessionAge.
	expiredCount int
}

// inspectDealings returns nil if view lacks the session with id, and no dealing of a pruned one. It takes copies of any
// age, and is safe outside the loop.
func inspectDealings(
	view Ledger, id protocol.SessionID, dealings []message.UncheckedDealing, isCopy bool,
) (*inspection, error) {
	switch result, err := inspectSession(view, id, dealings, isCopy); {
	case errors.Is(err, ledger.ErrPruned):
		return &inspection{expiredCount: len(dealings)}, nil
	case errors.Is(err, ledger.ErrNotFound):
		return nil, nil
	default:
		return result, err
	}
}

func inspectSession(
	view Ledger, id protocol.SessionID, dealings []message.UncheckedDealing, isCopy bool,
) (*inspection, error) {
	session, err := view.FindSession(id)
	if err != nil {
		return nil, err
	}
	result := &inspection{closeIndex: session.CloseIndex, isCopy: isCopy}
	if session.State != state.SessionOpen {
		if !isCopy && view.GetSize()-session.CloseIndex > maxSessionAge {
			result.expiredCount = len(dealings)
			return result, nil
		}
		outcome, err := view.ReadClosingRecord(session)
		if err != nil {
			return nil, err
		}
		if dealings = applyKeyRecord(dealings, outcome.Record); len(dealings) == 0 {
			return result, nil
		}
	}
	descriptor, err := view.GetDescriptor(session)
	if err != nil {
		return nil, err
	}
	if result.Session, err = protocol.NewSession(descriptor); err != nil {
		return nil, err
	}
	if err := result.validateDealings(view, session, dealings); err != nil {
		return nil, err
	}
	if result.closeIndex > 0 && len(result.dealings) > 0 {
		request, err := buildEmptyRequest(view, descriptor)
		if err != nil {
			return nil, err
		}
		result.emptyRequest = wire.Encode(request)
	}
	return result, nil
}

// buildEmptyRequest returns all that a member needs to check a dealing of the session of descriptor.
func buildEmptyRequest(view Ledger, descriptor *protocol.Descriptor) (*message.DealingAuditRequest, error) {
	proofs, err := view.ListExchangeProofs(descriptor)
	return &message.DealingAuditRequest{Descriptor: *descriptor, ExchangeProofs: proofs}, err
}

// applyKeyRecord returns the dealings that key, which may be nil, does not contain. It adds their acknowledgements.
func applyKeyRecord(dealings []message.UncheckedDealing, key *protocol.KeyRecord) (unused []message.UncheckedDealing) {
	if key == nil {
		return dealings
	}
	for _, unchecked := range dealings {
		header := &unchecked.Dealing.Header
		isSame := func(recorded protocol.Header) bool { return recorded.HasSameContent(header) }
		if slices.ContainsFunc(key.Headers, isSame) {
			continue
		}
		if key.Dispute != nil && slices.ContainsFunc(key.Dispute.ExcludedHeaders, isSame) {
			for _, acknowledgement := range key.Dispute.Acknowledgements {
				if acknowledgement.Accepted.Contains(header.Dealer) {
					unchecked.CheckedBy.Add(acknowledgement.Member)
				}
			}
		}
		unused = append(unused, unchecked)
	}
	return unused
}

// validateDealings adds each authentic one of dealings to i.dealings or to i.evidence.
func (i *inspection) validateDealings(view Ledger, session *state.Session, dealings []message.UncheckedDealing) error {
	copies := make([]*protocol.Dealing, len(dealings))
	for index, unchecked := range dealings {
		copies[index] = new(*unchecked.Dealing) // The hints change.
	}
	isAuthentic, parsed := i.ValidateDealings(copies)
	for index, dealing := range copies {
		isHeaderOnly := len(dealing.Body) == 0 && dealings[index].CheckedBy == i.GetAllIndices()
		if !isAuthentic[index] && (!isHeaderOnly || i.VerifyHeader(&dealing.Header) != nil) {
			continue
		}
		recorded, err := view.FindHeader(session, dealing.Header.Dealer)
		switch {
		case err != nil && !errors.Is(err, ledger.ErrNotFound):
			return err
		case err == nil && !recorded.HasSameContent(&dealing.Header):
			i.evidence = append(i.evidence, i.NewEquivocationEvidence(*recorded, dealing.Header))
		case isHeaderOnly:
			i.dealings = append(i.dealings, dealings[index])
		case parsed[index] == nil:
			i.evidence = append(i.evidence, i.NewDealingEvidence(dealing))
		default:
			parsed[index].RestoreHints()
			i.dealings = append(i.dealings, message.UncheckedDealing{Dealing: dealing, CheckedBy: dealings[index].CheckedBy})
		}
	}
	return nil
}
