package ledger

// HasEpochKey reports whether any operator has registered one of canonicalKeys, which come from
// protocol.EpochKeys.ListCanonicalKeys.
func (v *View) HasEpochKey(canonicalKeys ...[]byte) (bool, error) {
	for _, key := range canonicalKeys {
		if isRegistered, err := v.findRow(tableEpochKeys.newKey(key), new(indexRow)); isRegistered || err != nil {
			return isRegistered, err
		}
	}
	return false, nil
}
