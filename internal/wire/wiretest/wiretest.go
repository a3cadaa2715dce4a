// Package wiretest fuzzes structures that have a canonical encoding.
package wiretest

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// FuzzDecoders checks that the type of each seed decodes only its canonical encoding, and never panics.
func FuzzDecoders(f *testing.F, seeds ...wire.Value) {
	for index, seed := range seeds {
		f.Add(uint8(index), wire.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		value := reflect.New(reflect.TypeOf(seeds[int(index)%len(seeds)]).Elem()).Interface().(wire.Value)
		if wire.Decode(input, value) == nil && !bytes.Equal(wire.Encode(value), input) {
			t.Fatalf("%x decodes to a %T that encodes to %x", input, value, wire.Encode(value))
		}
	})
}
