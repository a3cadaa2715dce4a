// Package wiretest fuzzes structures that have a canonical encoding.
package wiretest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/alloctest"
)

const (
	mutationsPerSeed = 16
	// A decoder may allocate baseAllocation bytes, and allocationPerByte for each byte of input.
	baseAllocation    = 1 << 20
	allocationPerByte = 256
)

// FuzzDecoders checks that the type of each seed decodes only its canonical encoding, never panics, and
// allocates in proportion to its input. The corpus also has each seed with random integers spliced in.
func FuzzDecoders(f *testing.F, seeds ...wire.Value) {
	random := rand.New(rand.NewPCG(1, 1)) //nolint:gosec // The corpus must be reproducible.
	for index, seed := range seeds {
		encoded := wire.Encode(seed)
		f.Add(uint8(index), encoded)
		for range min(mutationsPerSeed, len(encoded)) {
			offset, integer := random.IntN(len(encoded)), binary.AppendUvarint(nil, 1<<random.IntN(32))
			f.Add(uint8(index), slices.Concat(encoded[:offset], integer, encoded[offset+1:]))
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		value := reflect.New(reflect.TypeOf(seeds[int(index)%len(seeds)]).Elem()).Interface().(wire.Value)
		var err error
		maxBytes := baseAllocation + allocationPerByte*len(input)
		alloctest.RequireAtMost(t, maxBytes, func() { err = wire.Decode(input, value) })
		if err == nil && !bytes.Equal(wire.Encode(value), input) {
			t.Fatalf("%x decodes to a %T that encodes to %x", input, value, wire.Encode(value))
		}
	})
}
