package referee

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

// arbiterLedger implements dispute.ArbiterLedger.
type arbiterLedger struct {
	*leader
}

func (a arbiterLedger) IsEjected(key signature.PublicKey) bool {
	return isEjected(a.getView().Registry, key)
}

func (a arbiterLedger) IsOffline(key signature.PublicKey) bool {
	operator := a.getView().Registry.FindOperatorByKey(key)
	return operator == nil || isUnavailable(operator)
}

func (a arbiterLedger) FindHeader(id protocol.SessionID, dealer protocol.Index) (*protocol.Descriptor, *protocol.Header) {
	descriptor, header, err := findHeader(a.getView(), id, dealer)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		a.stopOnError(err)
		return nil, nil
	}
	return descriptor, header
}

func findHeader(view *ledger.View, id protocol.SessionID, dealer protocol.Index) (*protocol.Descriptor, *protocol.Header, error) {
	session, err := view.FindSession(id)
	if err != nil || session.State == ledger.SessionOpen {
		return nil, nil, err
	}
	descriptor, err := view.GetDescriptor(session)
	if err != nil {
		return nil, nil, err
	}
	header, err := view.FindHeader(session, dealer)
	return descriptor, header, err
}

func (a arbiterLedger) ProposeIssue(session *protocol.Session, keyRecord *protocol.KeyRecord, recovery *protocol.Recovery, done func(error)) {
	command := a.newCommand(&record.Issue{SessionID: session.SessionID, Key: *keyRecord})
	command.Recovery = recovery
	a.proposeCommand(command, func(_ uint64, err error) { done(err) })
}

func (a arbiterLedger) ProposeAbort(session *protocol.Session, abort dispute.Abort, done func(error)) {
	reason := "a member went offline while disputes were at their limit"
	if abort.Reason == dispute.AbortTooFewDealers {
		reason = fmt.Sprintf("fewer than %d dealers qualified in time", session.Threshold)
		if missing := a.listMissingOperators(session.Descriptor, abort.MissingDealers, abort.MissingMembers); len(missing) > 0 {
			reason += fmt.Sprintf("; %d operators did not respond: %s", len(missing), statustext.FormatNames(missing))
		}
	}
	a.proposeRecord(newAbort(session.SessionID, reason, abort.Headers), done)
}

// listMissingOperators returns the names of the given dealers and members, each once.
func (a arbiterLedger) listMissingOperators(descriptor *protocol.Descriptor, dealers, members protocol.IndexSet) (names []string) {
	operators := a.getView().Registry.Operators
	for dealer := range dealers.All() {
		names = append(names, operators[descriptor.GetDealers()[dealer-1].Operator].Name)
	}
	for index := range members.All() {
		member := &descriptor.Members[index-1]
		if dealer := protocol.FindIndex(descriptor.GetDealers(), member.SigningKey); dealer == 0 || !dealers.Contains(dealer) {
			names = append(names, operators[member.Operator].Name)
		}
	}
	return names
}

func (a arbiterLedger) ProposeVerdict(evidence *protocol.Evidence, done func(error)) {
	// The check keeps self-incriminating evidence of keys that were never admitted out of the Raft log.
	a.checkAndPropose(a.newCommand(&record.Convict{Evidence: *evidence}), func(_ uint64, err error) {
		if _, isRejected := errors.AsType[*ledger.Rejection](err); err != nil && !isRejected {
			err = fmt.Errorf("%w: %w", dispute.ErrProposalNotDecided, err)
		}
		done(err)
	})
}

func (a arbiterLedger) ProposeLateHeader(session *protocol.Session, header protocol.Header, done func(error)) {
	a.proposeRecord(&record.LateHeader{SessionID: session.SessionID, Header: header}, done)
}
