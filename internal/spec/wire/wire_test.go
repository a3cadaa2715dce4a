package wire_test

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

type sample struct {
	Small    uint8
	Large    uint64
	Flag     bool
	Array    [2]byte
	Data     []byte
	Text     string
	Children []sample
	Next     *leaf
}

type leaf struct{ Value uint32 }

func (l *leaf) Transcode(c *wire.Codec) { wire.Uint(c, &l.Value) }

func (s *sample) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Small)
	wire.Uint(c, &s.Large)
	c.Bool(&s.Flag)
	c.Fixed(s.Array[:])
	c.Bytes(&s.Data, 4)
	c.String(&s.Text, 64)
	wire.List(c, &s.Children, 2)
	wire.Optional(c, &s.Next)
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := sample{Small: rapid.Uint8().Draw(t, "small"), Large: rapid.Uint64().Draw(t, "large"),
			Flag: rapid.Bool().Draw(t, "flag"),
			Data: rapid.SliceOfN(rapid.Byte(), 1, 4).Draw(t, "data"), Text: rapid.StringN(0, 16, 64).Draw(t, "text"),
			Children: []sample{{Next: &leaf{Value: rapid.Uint32().Draw(t, "value")}}}}
		var decoded sample
		if err := wire.Decode(wire.Encode(&original), &decoded); err != nil || !reflect.DeepEqual(original, decoded) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, original)
		}
	})
}

func TestDecodeNamesTheCause(t *testing.T) {
	for cause, input := range map[string][]byte{
		"incomplete integer":     {},
		"not minimally encoded":  {0x81, 0},
		"overflows uint8":        {0x80, 2},
		"flag is 2":              {0, 0, 2},
		"needs 2 bytes":          {0, 0, 0, 7},
		"exceeds the limit of 4": {0, 0, 0, 7, 7, 5, 1, 2, 3, 4, 5},
		"length is 3, 1 bytes":   {0, 0, 0, 7, 7, 3, 1},
		"1 trailing bytes":       {0, 0, 0, 7, 7, 0, 0, 0, 0, 9},
	} {
		if err := wire.Decode(input, new(sample)); !errors.Is(err, wire.ErrMalformed) || !strings.Contains(err.Error(),
			cause) {
			t.Errorf("Decode(%v) returned %v, expected an error with %q", input, err, cause)
		}
	}
}

func FuzzDecodeIsCanonical(f *testing.F) {
	f.Add(wire.Encode(&sample{Large: 300, Text: "text", Children: []sample{{Next: &leaf{}}}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var decoded sample
		if wire.Decode(input, &decoded) == nil && !bytes.Equal(wire.Encode(&decoded), input) {
			t.Fatalf("accepted a second encoding of %+v", decoded)
		}
	})
}
