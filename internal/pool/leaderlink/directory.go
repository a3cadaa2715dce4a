package leaderlink

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// certifiedAddress is a node's address from a certified action.
type certifiedAddress struct {
	message.Endpoint
	// proposalTime orders addresses also across a restore of the ledger, after which ledgerIndex decreases.
	proposalTime record.Timestamp
	ledgerIndex  uint64
}

func (l *Link) handleAction(claim *message.CertifiedAction) {
	certified, err := validity.VerifyCertified[*record.SignedAction](l.options.Authority, &claim.CertifiedEntry,
		record.CertificationQuorum)
	if err != nil {
		return
	}
	_, isChoice := certified.GetBody().Action.(*record.ChooseBranch)
	if (isChoice || record.GetRecovery(certified.GetBody()) != nil) && l.options.OnBranch != nil {
		l.options.OnBranch(certified)
	}
	moved, proposalTime := record.GetAddress(certified.GetBody().Action)
	genesis := l.options.Authority.GetAuthority().Genesis
	for _, party := range slices.Concat(genesis.Referees, genesis.Coordinators) {
		if moved != nil && party.Name == moved.Node {
			l.putAddress(certifiedAddress{message.Endpoint{Key: party.Key, Address: moved.Address}, proposalTime,
				certified.GetIndex()})
		}
	}
}

func (l *Link) putAddress(received certifiedAddress) {
	position := slices.IndexFunc(l.addresses, func(known certifiedAddress) bool { return known.Key == received.Key })
	if position < 0 {
		position, l.addresses = len(l.addresses), append(l.addresses, certifiedAddress{})
	}
	if known := &l.addresses[position]; cmp.Or(cmp.Compare(received.proposalTime, known.proposalTime),
		cmp.Compare(received.ledgerIndex, known.ledgerIndex)) > 0 {
		*known = received
		l.publishDirectory()
	}
}

// publishDirectory passes on the last directory, with only the certified addresses.
func (l *Link) publishDirectory() {
	directory := &message.Directory{Revision: l.heartbeat.DirectoryRevision, Operators: l.operators}
	for _, address := range l.addresses {
		directory.Endpoints = append(directory.Endpoints, address.Endpoint)
	}
	l.options.OnDirectory(directory)
}
