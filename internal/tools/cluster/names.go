package cluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// checkSimilarNames refuses a new genesis with two spellings of one name. It is not part of
// Genesis.Validate, because existing clusters must still start.
func checkSimilarNames(genesis *protocol.Genesis) error {
	nodeNames := listNames(slices.Concat(genesis.Referees, genesis.Coordinators))
	var domainNames []string
	for _, operator := range genesis.Operators {
		nodeNames, domainNames = append(nodeNames, operator.Name), append(domainNames, operator.FailureDomain)
	}
	return errors.Join(
		checkSpellings("nodes", nodeNames),
		checkSpellings("failure domains", domainNames),
		checkSpellings("clients", listNames(slices.Concat(genesis.Administrators, genesis.Tenants))),
	)
}

func listNames(parties []protocol.Party) (names []string) {
	for _, party := range parties {
		names = append(names, party.Name)
	}
	return names
}

func checkSpellings(kind string, names []string) error {
	nameByFoldedName := make(map[string]string, len(names))
	for _, name := range names {
		folded := protocol.FoldName(name)
		if previous, found := nameByFoldedName[folded]; found && previous != name {
			return fmt.Errorf("the %s %q and %q differ only in case, separators or leading zeros", kind, previous, name)
		}
		nameByFoldedName[folded] = name
	}
	return nil
}
