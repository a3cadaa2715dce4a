package group

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"pgregory.net/rapid"
)

// computeEdwardsHints returns the x coordinates of encoded points, or nil if one is not on the curve.
func computeEdwardsHints(encoded []byte) (hints []byte) {
	for element := range slices.Chunk(encoded, Ed25519Group.GetPointSize()) {
		point, err := new(edwards25519.Point).SetBytes(element)
		if err != nil {
			return nil
		}
		x, _, _, _ := point.ExtendedCoordinates() // SetBytes sets Z to 1.
		hints = append(hints, x.Bytes()...)
	}
	return hints
}

func requireUnchangedDecoding(t rapid.TB, g Group, encoded, hints []byte) {
	expected, expectedErr := DecodePoints(g, encoded)
	actual, err := DecodeHintedPoints(g, encoded, hints)
	if fmt.Sprint(err) != fmt.Sprint(expectedErr) || !slices.EqualFunc(actual, expected, Point.Equal) ||
		!bytes.Equal(appendEachPoint(nil, actual), appendEachPoint(nil, expected)) {
		t.Fatalf("hints %x changed the decoding of %x; the error is %v, expected %v", hints, encoded, err, expectedErr)
	}
}

func TestHintsNeverChangeTheDecodedPoints(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		points, _ := drawPoints(t, g, rapid.IntRange(1, 3).Draw(t, "count"))
		encoded, hints := AppendHintedPoints(nil, points)
		if !bytes.Equal(encoded, AppendPoints(nil, points)) {
			t.Fatal("AppendHintedPoints and AppendPoints disagree")
		}
		if key, err := dcrd.ParsePubKey(encoded[:g.GetPointSize()]); err == nil && !slices.ContainsFunc(points,
			Point.IsIdentity) &&
			(len(hints) != len(points)*HintSize || !bytes.HasSuffix(key.SerializeUncompressed(), hints[:HintSize])) {
			t.Fatalf("hints %x are not the y coordinates", hints)
		}
		points[0].Negate(points[0])
		_, negatedHints := AppendHintedPoints(nil, points)
		listVariants := func(data []byte) [][]byte {
			if len(data) == 0 {
				return [][]byte{nil}
			}
			flipped, bit := slices.Clone(data), rapid.IntRange(0, 8*len(data)-1).Draw(t, "bit")
			flipped[bit/8] ^= 1 << (bit % 8)
			return [][]byte{data, flipped, data[1:], append(slices.Clone(data), 2)}
		}
		for _, input := range listVariants(encoded) {
			for _, variant := range append(listVariants(hints), negatedHints, make([]byte, len(points)*HintSize)) {
				requireUnchangedDecoding(t, g, input, variant)
			}
		}
	})
}

func TestHintDoesNotAdmitAnUnreducedCoordinate(t *testing.T) {
	encodeCoordinate := func(x *big.Int) []byte {
		return append([]byte{compressedPrefix}, x.FillBytes(make([]byte, 32))...)
	}
	points, err := DecodePoints(Secp256k1Group, encodeCoordinate(big.NewInt(1)))
	if err != nil {
		t.Fatal(err)
	}
	_, hints := AppendHintedPoints(nil, points)
	requireUnchangedDecoding(t, Secp256k1Group, encodeCoordinate(new(big.Int).Add(dcrd.Params().P, big.NewInt(1))), hints)

	unreduced := slices.Concat([]byte{0xf0}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}) // y = p + 3
	hints = computeEdwardsHints(unreduced)
	if hints == nil {
		t.Fatal("y = 3 is not on the curve")
	}
	requireUnchangedDecoding(t, Ed25519Group, unreduced, hints)

	// The hint p is odd and congruent to 0, so it would admit the identity with the sign bit set.
	prime := slices.Concat([]byte{0xed}, unreduced[1:])
	requireUnchangedDecoding(t, Ed25519Group, slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80}), prime)
}
