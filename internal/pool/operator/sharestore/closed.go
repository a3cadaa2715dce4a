package sharestore

// DeleteClosed deletes the shares of a closed vault's key whose epoch is at most erasableEpoch.
func (s *Store) DeleteClosed(t *Transaction, publicKey []byte, erasableEpoch uint32) error {
	isErasable := func(entry *Entry) bool { return entry.Epoch <= erasableEpoch }
	if err := s.DeleteUnrecorded(t, publicKey, isErasable); err != nil {
		return err
	}
	entry, err := s.GetEntry(publicKey)
	if entry == nil || entry.Epoch > erasableEpoch {
		return err
	}
	return t.DeleteSuperseded(publicKey, entry.Generation+1)
}
