package sharestore

// DeleteClosed deletes the shares of a closed vault's key whose epoch is at most erasableEpoch.
func (s *Store) DeleteClosed(t *Transaction, publicKey []byte, erasableEpoch uint32) error {
	if err := s.ScanUnrecorded(publicKey, func(entry *Entry) error {
		if entry.Epoch <= erasableEpoch {
			t.batch.Delete(buildUnrecordedKey(entry))
		}
		return nil
	}); err != nil {
		return err
	}
	entry, err := s.GetEntry(publicKey)
	if entry == nil || entry.Epoch > erasableEpoch {
		return err
	}
	return t.DeleteSuperseded(publicKey, entry.Generation+1)
}
