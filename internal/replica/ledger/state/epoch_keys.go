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

// GetEpochIndex returns the ledger index at which epoch was registered.
func (v *View) GetEpochIndex(epoch *Epoch) (uint64, error) {
	canonicalKeys, err := epoch.Keys.ListCanonicalKeys()
	if err != nil {
		return 0, err
	}
	var index table.IndexRow
	err = v.Rows.ReadRow(table.EpochKeys.NewKey(canonicalKeys[0]), &index)
	return uint64(index), err
}
