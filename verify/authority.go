package verify

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

func (c *Checker) withAuthority(authority *protocol.Authority) *Checker {
	copied := *c
	copied.genesis, copied.authority = authority.Genesis, authority
	copied.credentials = protocol.NewCredentialVerifier(authority)
	return &copied
}

// WithAuthorityFile returns a checker that refuses the checkpoint signatures of keys that the changes in a node's or
// client's .authority file replace. Without it, a checker knows only the changes that an export lists.
func (c *Checker) WithAuthorityFile(path string) (*Checker, error) {
	authority, err := authorityfile.ReadFile(c.authority, path)
	if err != nil {
		return nil, err
	}
	return c.withAuthority(authority), nil
}

// followChanges returns the checker for a file that lists changes.
func (c *Checker) followChanges(changes export.AuthorityChanges) (*Checker, error) {
	if len(changes) == 0 {
		return c, nil
	}
	listed := c.genesis.GetAuthority()
	for index, change := range changes {
		var err error
		if listed, err = validity.ExtendAuthority(listed, change); err != nil {
			return nil, err
		}
		if int(listed.Number) != index+1 {
			return nil, fmt.Errorf("element %d of authority repeats the number of an earlier one", index)
		}
	}
	switch {
	case c.authority.Extends(listed):
		return c, nil
	case listed.Extends(c.authority):
		return c.withAuthority(listed), nil
	}
	return nil, errors.New("the file's authority changes conflict with those of the authority file")
}
