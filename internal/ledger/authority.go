package ledger

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// GetAuthority returns the keys that may sign the next record. It implements protocol.AuthoritySource.
func (v *View) GetAuthority() *protocol.Authority { return v.Registry.authority }

// GetAuthorityAt returns the authority under which the record at index was applied.
func (v *View) GetAuthorityAt(index uint64) *protocol.Authority {
	number, _ := slices.BinarySearch(v.Registry.authorityIndices, index)
	return v.GetAuthority().FindLatest(func(a *protocol.Authority) bool { return int(a.Number) == number })
}
