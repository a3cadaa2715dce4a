// Package verify is the outside checker of a Keyforge cluster. It verifies exported evidence, keys and
// ledgers offline, and trusts only the genesis file. docs/formats.md says what each check establishes.
package verify

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Checker verifies the files of one cluster. It is safe for concurrent use.
type Checker struct {
	genesis     *protocol.Genesis
	authority   *protocol.Authority
	credentials *protocol.CredentialVerifier
	// listsSignatures and listedKey are the arguments of WithSignatures.
	listsSignatures   bool
	listedKey         []byte
	allowsUncertified bool
	expectedKey       ExpectedKey
}

// NewChecker returns a checker for the cluster with this genesis file content.
func NewChecker(genesisFile []byte) (*Checker, error) {
	genesis, err := protocol.ParseGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	return new(Checker).withAuthority(genesis.GetAuthority()), nil
}

// WithUncertifiedFiles returns a checker that also accepts the key and ledger files of releases before protocol
// version 3. They have one signature, so one compromised replica can forge them.
func (c *Checker) WithUncertifiedFiles() *Checker {
	copied := *c
	copied.allowsUncertified = true
	return &copied
}

// listSigners returns the names of the signers of verified approvals.
func listSigners(parties []protocol.Party, approvals []protocol.Approval) (names []string) {
	for _, approval := range approvals {
		names = append(names, parties[approval.Signer].Name)
	}
	return names
}
