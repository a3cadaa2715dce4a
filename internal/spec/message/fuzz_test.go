package message

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// findZeroEncoding returns the message whose fields are all zero or empty, or nil.
func findZeroEncoding(typeByte byte) []byte {
	for encoded := []byte{typeByte}; len(encoded) < 4096; encoded = append(encoded, 0) {
		if _, err := Decode(encoded); err == nil {
			return encoded
		}
	}
	return nil
}

func FuzzDecode(f *testing.F) {
	for typeByte, prototype := range prototypes {
		seed := findZeroEncoding(typeByte)
		if seed == nil { // The message has a format version.
			zero, _ := kinds.NewValue(typeByte)
			if request, isFence := zero.(*FenceRequest); isFence {
				request.Fence.Action = new(record.Fence)
			}
			seed = Append(nil, zero)
		}
		if _, err := Decode(seed); err != nil {
			f.Fatalf("the zero value of %T does not decode; add a seed for it", prototype)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if m, err := Decode(input); err == nil && !bytes.Equal(Append(nil, m), input) {
			t.Fatalf("%x decodes to a %T that encodes to %x", input, m, Append(nil, m))
		}
	})
}
