package leaderlink

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// certifiedAddress is a node's address from a certified action.
type certifiedAddress struct {
	message.Endpoint
	// proposalTime orders the addresses that precede the latest recovery, which can belong to different branches.
	proposalTime record.Timestamp
	ledgerIndex  uint64
	// restartTerm is that of the recovery that is proven to precede the action on its branch, or 0.
	restartTerm uint64
}

// certifiedRecovery is a replica's latest recovery. It is zero if none is known.
type certifiedRecovery struct {
	restartTerm uint64
	// entry has the checkpoint of the addresses that the replica sends next.
	entry *record.CertifiedEntry
}

func (l *Link) handleAction(from signature.PublicKey, entry *record.CertifiedEntry, isRestored bool) {
	certified, err := validity.VerifyCertified[*record.SignedAction](l.options.Authority, entry,
		record.CertificationQuorum)
	if err != nil {
		return
	}
	recovery := record.GetRecovery(certified.GetBody())
	if recovery != nil && recovery.RestartTerm >= l.recoveries[from].restartTerm {
		l.recoveries[from] = certifiedRecovery{recovery.RestartTerm, entry}
	}
	if recovery != nil && recovery.RestartTerm > l.restartTerm {
		l.restartTerm = recovery.RestartTerm
		if len(l.addresses) > 0 {
			l.publishDirectory()
		}
	}
	if recovery != nil && l.options.OnRecovery != nil {
		l.options.OnRecovery(entry, certified.GetBody())
	}
	moved, proposalTime := record.GetAddress(certified.GetBody().Action)
	genesis := l.options.Authority.GetAuthority().Genesis
	for _, party := range slices.Concat(genesis.Referees, genesis.Coordinators) {
		if moved != nil && party.Name == moved.Node {
			endpoint := message.Endpoint{Key: party.Key, Address: moved.Address, PrecedesRecovery: isRestored}
			address := certifiedAddress{Endpoint: endpoint, proposalTime: proposalTime, ledgerIndex: entry.Index}
			if latest := l.recoveries[from]; latest.entry != nil && latest.entry.PrecedesOnBranch(entry) {
				address.restartTerm = latest.restartTerm
			}
			l.putAddress(address)
		}
	}
}

func (l *Link) putAddress(received certifiedAddress) {
	position := slices.IndexFunc(l.addresses, func(known certifiedAddress) bool { return known.Key == received.Key })
	if position < 0 {
		position, l.addresses = len(l.addresses), append(l.addresses, certifiedAddress{})
	}
	known := &l.addresses[position]
	if l.followsRecovery(*known) && !l.followsRecovery(received) {
		return
	}
	order := cmp.Compare(received.ledgerIndex, known.ledgerIndex)
	if !l.followsRecovery(received) { // On one branch, a time from a fast clock must not outrank later addresses.
		order = cmp.Or(cmp.Compare(received.proposalTime, known.proposalTime), order)
	}
	// Nothing certifies that a replica awaits a recovery, so any other replica overrules it.
	if order > 0 || order == 0 && known.PrecedesRecovery && !received.PrecedesRecovery ||
		l.followsRecovery(received) && !l.followsRecovery(*known) {
		*known = received
		l.publishDirectory()
	}
}

// followsRecovery is also true if no recovery is known.
func (l *Link) followsRecovery(address certifiedAddress) bool {
	return address.restartTerm == l.restartTerm
}

// publishDirectory passes on the last directory, with only the certified addresses.
func (l *Link) publishDirectory() {
	directory := &message.Directory{Revision: l.heartbeat.DirectoryRevision, Operators: l.operators}
	for _, address := range l.addresses {
		address.PrecedesRecovery = address.PrecedesRecovery || !l.followsRecovery(address)
		directory.Endpoints = append(directory.Endpoints, address.Endpoint)
	}
	l.options.OnDirectory(directory)
}
