package authority

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// A replica adopts the first change with a number, which a recovery may have abandoned. This file replaces it with a
// conflicting one. A loaded ledger alone replaces nothing, because the backup may be that of the abandoned branch.

// conflictingChain holds the changes of an operator that follows another chain than the replica.
type conflictingChain struct {
	// alternative results from the first change that differs. The later ones are not verified.
	alternative *protocol.Authority
	changes     [][]byte
}

// followCommittedChange adopts the ledger's authority if event has extended it.
func (a *announcer) followCommittedChange(event machine.Committed) {
	for _, result := range event.Results {
		if _, change := record.GetAuthorityChange(result.Command.Body); change != nil {
			a.replaceConflictingAuthority(a.GetView().GetAuthority())
		}
	}
}

// learnOperatorChanges adopts a conflicting change once over half of the pool follows it, as it does a confirmed one.
// A recovery needs that before the ledger commits the change, to verify its authorization and the returned records.
func (a *announcer) learnOperatorChanges(operator signature.PublicKey, changes [][]byte) {
	validity.LearnAuthority(a.Authority, changes)
	delete(a.conflictingChains, operator)
	if a.Authority.GetConflictNumber() == 0 {
		return
	}
	chain := conflictingChain{alternative: validity.FindAlternativeAuthority(a.Authority.GetAuthority(), changes)}
	if chain.alternative == nil || chain.alternative.FindConflictNumber(a.GetView().GetAuthority()) > 0 {
		return
	}
	for _, change := range changes {
		chain.changes = append(chain.changes, bytes.Clone(change))
	}
	a.conflictingChains[operator] = chain
	if a.hasPoolMajority(chain.alternative) {
		a.replaceConflictingAuthority(chain.alternative)
	}
}

func (a *announcer) hasPoolMajority(alternative *protocol.Authority) bool {
	var memberCount, matchCount int
	for _, operator := range a.GetView().GetRegistry().Operators {
		if operator.IsQuorumMember(a.Genesis) {
			memberCount++
			if chain, found := a.conflictingChains[operator.SigningKey]; found && chain.alternative.Extends(alternative) {
				matchCount++
			}
		}
	}
	return 2*matchCount > memberCount
}

// replaceConflictingAuthority keeps the conflict in the status, because other nodes may follow the dropped change.
func (a *announcer) replaceConflictingAuthority(next *protocol.Authority) {
	number := a.Authority.GetAuthority().FindConflictNumber(next)
	if number == 0 {
		return
	}
	a.Logger.Warn("dropping an authority change that conflicts with that of the ledger or of most operators",
		"number", number)
	a.Authority.ReplaceAuthority(next)
	a.Authority.RecordConflict(number)
	chains := a.conflictingChains
	a.conflictingChains = make(map[signature.PublicKey]conflictingChain)
	for _, operator := range a.GetView().GetRegistry().Operators { // They do not send the later changes again.
		a.learnOperatorChanges(operator.SigningKey, chains[operator.SigningKey].changes)
	}
}
