package sessions

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// arbiterLedger implements dispute.ArbiterLedger.
type arbiterLedger struct {
	*machine.Context
}

func (a arbiterLedger) IsEjected(key signature.PublicKey) bool {
	return a.GetView().Registry.IsEjected(key)
}

func (a arbiterLedger) IsOffline(key signature.PublicKey) bool {
	operator := a.GetView().Registry.FindOperatorByKey(key)
	return operator == nil || operator.IsUnavailable()
}

func (a arbiterLedger) ProposeIssue(session *protocol.Session, key *protocol.VerifiedKey, done func(error)) {
	command := a.NewCommand(
		&record.Issue{SessionID: session.SessionID, Key: *key.Record, Verifications: key.Verifications})
	command.Recovery = key.Recovery
	propose := a.ProposeCommand
	if key.Record.Dispute != nil { // A follower may have sent it, and members get its transcript before it commits.
		propose = a.CheckAndPropose
	}
	propose(command, func(_ uint64, err error) { done(err) })
}

func (a arbiterLedger) ProposeAbort(session *protocol.Session, abort dispute.Abort, done func(error)) {
	reason := "a member went offline while disputes were at their limit"
	if abort.Reason == dispute.AbortInvalidKey {
		reason = "the qualified dealings sum to no valid key"
	}
	if abort.Reason == dispute.AbortTooFewDealers {
		reason = fmt.Sprintf("fewer than %d dealers qualified in time", session.Threshold)
		if missing := a.listMissingOperators(session.Descriptor, abort.MissingDealers,
			abort.MissingMembers); len(missing) > 0 {
			reason += fmt.Sprintf("; %d operators did not respond: %s", len(missing), protocol.FormatNames(missing))
		}
	}
	a.ProposeRecord(newAbort(session.SessionID, reason, abort.Headers), done)
}

// listMissingOperators returns the names of the given dealers and members, each once.
func (a arbiterLedger) listMissingOperators(
	descriptor *protocol.Descriptor, dealers, members protocol.IndexSet,
) (names []string) {
	operators := a.GetView().Registry.Operators
	for dealer := range dealers.All() {
		names = append(names, operators[descriptor.GetDealers()[dealer-1].Operator].Name)
	}
	for index := range members.All() {
		member := &descriptor.Members[index-1]
		if dealer := protocol.FindIndex(descriptor.GetDealers(), member.SigningKey); dealer == 0 ||
			!dealers.Contains(dealer) {
			names = append(names, operators[member.Operator].Name)
		}
	}
	return names
}
