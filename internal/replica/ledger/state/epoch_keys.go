package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
)

// HasEpochKey reports whether any operator has registered one of canonicalKeys, which come from
// protocol.EpochKeys.ListCanonicalKeys.
func (v *View) HasEpochKey(canonicalKeys ...[]byte) (bool, error) {
	for _, key := range canonicalKeys {
		if isRegistered, err := v.Rows.FindRow(table.EpochKeys.NewKey(key), new(table.IndexRow)); isRegistered || err != nil {
			return isRegistered, err
		}
	}
	return false, nil
}
