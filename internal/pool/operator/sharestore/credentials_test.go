package sharestore

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestHighestLinksMergeVerifiedAndUnverifiedRows(t *testing.T) {
	store := protocoltest.Require(Open(kvtest.NewMemory(), testOwner))
	if err := store.Update(func(transaction *Transaction) error {
		for root, sequence := range map[byte]uint64{1: 10, 2: 21, 3: 30, 5: 50} {
			if err := transaction.PutLink(protocol.Digest{root}, &protocol.ChainLink{Sequence: sequence}); err != nil {
				t.Fatal(err)
			}
		}
		for root, sequence := range map[byte]uint64{2: 20, 3: 31, 4: 40} {
			transaction.PutUnverifiedLink(protocol.Digest{root}, &protocol.ChainLink{Sequence: sequence})
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	for cursor, expected := range map[byte][]uint64{0: {10, 21, 31}, 1: {21, 31, 40}, 3: {40, 50}, 5: nil} {
		var sequences []uint64
		for _, reported := range protocoltest.Require(store.ListHighestLinks(protocol.Digest{cursor}, 3)) {
			sequences = append(sequences, reported.Link.Sequence)
		}
		if !slices.Equal(sequences, expected) {
			t.Errorf("the sequences after cursor %d are %v, expected %v", cursor, sequences, expected)
		}
	}
}
