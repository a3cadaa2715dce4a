package signature

import "testing"

func TestVerifiedSetOmitsOnlyExactlyTheValidSignatures(t *testing.T) {
	key, other := NewPrivateKey([32]byte{1}), NewPrivateKey([32]byte{2})
	valid := batchEntry{key.GetPublicKey(), [32]byte{1}, key.Sign([32]byte{1})}
	var set VerifiedSet
	newBatch := func(entries ...batchEntry) *Batch {
		batch := set.NewBatch()
		for _, entry := range entries {
			batch.Add(entry.key, entry.digest, entry.signature)
		}
		return batch
	}
	if !newBatch(valid).Verify() || len(newBatch(valid).entries) != 0 {
		t.Fatal("a valid signature was refused or not remembered")
	}
	for name, invalid := range map[string]batchEntry{
		"key":       {other.GetPublicKey(), valid.digest, valid.signature},
		"digest":    {valid.key, [32]byte{2}, valid.signature},
		"signature": {valid.key, valid.digest, key.Sign([32]byte{2})},
	} {
		for range 2 {
			results := VerifyBatches([]*Batch{newBatch(valid), newBatch(valid, invalid)})
			if newBatch(valid, invalid).Verify() || !results[0] || results[1] {
				t.Errorf("an entry with another %s passed, or failed another batch", name)
			}
		}
	}
}

func TestVerifiedSetIsBounded(t *testing.T) {
	var set VerifiedSet
	for index := range 2 * maxVerifiedSetSize {
		set.addEntries([]batchEntry{{digest: [32]byte{byte(index), byte(index >> 8)}}})
	}
	if len(set.entries) != maxVerifiedSetSize {
		t.Fatalf("the set has %d entries, expected %d", len(set.entries), maxVerifiedSetSize)
	}
}
