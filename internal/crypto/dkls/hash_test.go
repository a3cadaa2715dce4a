package dkls

import (
	"crypto/sha256"
	"slices"
	"testing"
)

func TestBlockHasherComputesSHA256(t *testing.T) {
	t.Parallel()
	prefix, value := computeDigest("prefix"), []byte("a block of bytes")
	actual := newBlockHasher(prefix).hashBlock(0x0102, loadBlock(value), 4)
	for counter := range 4 {
		expected := sha256.Sum256(slices.Concat(prefix[:], []byte{1, 2}, value, []byte{byte(counter)}))
		if digest := Digest(actual[counter*sha256.Size:]); digest != expected {
			t.Errorf("digest %d is %x, expected %x", counter, digest, expected)
		}
	}
}
