package group

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/group/simd"
)

func compareWithLibrary(t *testing.T, property func(t *rapid.T, vector *vectorGroup, library Group)) {
	if !simd.IsSupported() {
		t.Skip("the CPU lacks AVX2")
	}
	for _, id := range []ID{Ed25519, Secp256k1} {
		g := &vectorGroups[id]
		t.Run(id.String(), rapid.MakeCheck(func(t *rapid.T) { property(t, g, sequentialGroup{g.library}) }))
	}
}

// A dealer that restarts on another CPU must repeat its dealing byte for byte, so
// even the torsion components of the results must agree.
func TestImplementationsProduceEqualWireEncodings(t *testing.T) {
	compareWithLibrary(t, func(t *rapid.T, vector *vectorGroup, library Group) {
		count := rapid.IntRange(2, 12).Draw(t, "count")
		points, scalars := drawPoints(t, library, count)
		for _, point := range points {
			point.Add(point, library.NewPoint().MultiplyBase(NewTranscript(library, "not the identity").ComputeScalar()))
		}
		encoded, weights := library.AppendPoints(nil, points), rapid.SliceOfN(rapid.Uint64(), 2, 2).Draw(t, "weights")
		indices := rapid.SliceOfN(rapid.IntRange(0, 64), 2, 2).Draw(t, "indices")
		computeResults := func(g Group) []byte {
			p, err := g.DecodePoints(encoded)
			if err != nil {
				t.Fatal(err)
			}
			s, rows := scalars[0], [][]Point{p, g.MultiplyEach(scalars, p)}
			return g.AppendPoints(nil, slices.Concat(rows[1], slices.Concat(g.MultiplyOuter(scalars[:2], p)...), g.MultiplyBaseEach(scalars), g.CombineRows(weights, rows), g.EvaluateEach(rows, indices), []Point{
				g.MultiplyMany(scalars, p), g.SumSecretProducts(scalars, p), g.NewTable(p[0]).Multiply(s), g.NewPoint().MultiplyBase(s), g.NewPoint().Multiply(s, p[0]),
				g.NewPoint().Add(p[0], p[1]), g.NewPoint().Add(p[0], p[0]), g.NewPoint().Subtract(p[0], p[0]), g.NewPoint().Negate(p[0]),
			}))
		}
		if actual, expected := computeResults(vector), computeResults(library); !bytes.Equal(actual, expected) {
			t.Fatalf("the vector implementation returned %x, the library %x", actual, expected)
		}
	})
}

func TestHintsNeverChangeTheDecodedPoints(t *testing.T) {
	compareWithLibrary(t, func(t *rapid.T, vector *vectorGroup, library Group) {
		points := vector.MultiplyBaseEach(NewTranscript(library, "points").ComputeWeights(1 + drawBatchSize(t)))
		encoded, hints := vector.AppendHintedPoints(nil, points)
		if _, values := vector.allocatePoints(len(points)); !vector.curve.DecodeHintedPoints(values, encoded, hints) {
			t.Fatal("correct hints were refused")
		}
		position := rapid.IntRange(0, len(points)-1).Draw(t, "position")
		points[position], _ = drawPoint(t, vector) // Often of small order.
		encoded, hints = vector.AppendHintedPoints(nil, points)
		points[position].Negate(points[position])
		_, negatedHints := vector.AppendHintedPoints(nil, points)
		flipBit := func(data []byte, size int) []byte {
			flipped, bit := slices.Clone(data), rapid.IntRange(0, 8*size-1).Draw(t, "bit")
			flipped[position*size+bit/8] ^= 1 << (bit % 8)
			return flipped
		}
		// On Ed25519, 2p - x fits a hint, satisfies the curve equation and has the parity of x.
		unreducedHints := slices.Clone(negatedHints)
		if hint := unreducedHints[position*HintSize:][:HintSize]; library.GetID() == Ed25519 {
			slices.Reverse(hint)
			value := new(big.Int).SetBytes(hint)
			slices.Reverse(value.SetBit(value, 255, 1).Sub(value, big.NewInt(19)).FillBytes(hint))
		}
		for _, input := range [][]byte{encoded, flipBit(encoded, library.GetPointSize()), append(slices.Clone(encoded), 2)} {
			expected, expectedErr := library.DecodePoints(input)
			expectedEncoding := encodeWithDoubles(library, expected)
			for number, hints := range [][]byte{hints, negatedHints, unreducedHints, flipBit(hints, HintSize), hints[1:], make([]byte, len(hints))} {
				actual, err := vector.DecodeHintedPoints(input, hints)
				if fmt.Sprint(err) != fmt.Sprint(expectedErr) || !bytes.Equal(encodeWithDoubles(vector, actual), expectedEncoding) {
					t.Fatalf("with hints %d, decoding returned %d points and %v, the library %d and %v", number, len(actual), err, len(expected), expectedErr)
				}
			}
		}
	})
}

// encodeWithDoubles also encodes sums, which depend on all projective coordinates.
func encodeWithDoubles(g Group, points []Point) []byte {
	encoded := g.AppendPoints(nil, points)
	return g.AppendPoints(encoded, g.CombineRows([]uint64{2}, [][]Point{points}))
}

// listBoundaryEncodings returns points of small order, and coordinates near zero and near the field prime.
func listBoundaryEncodings(id ID) (encodings [][]byte) {
	for low := range 64 {
		if id == Secp256k1 {
			for prefix := range byte(8) {
				encodings = append(encodings, slices.Concat([]byte{prefix}, make([]byte, 31), []byte{byte(low)}),
					slices.Concat([]byte{prefix}, bytes.Repeat([]byte{0xff}, 27), []byte{0xfe, 0xff, 0xff, 0xfc, byte(low)}))
			}
			continue
		}
		torsion, _ := curve.EIGHT_TORSION[low%8].MarshalBinary()
		for _, sign := range []byte{0, 0x80} {
			encodings = append(encodings, slices.Concat([]byte{byte(low)}, make([]byte, 30), []byte{sign}),
				slices.Concat([]byte{^byte(low)}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f | sign}), slices.Concat(torsion[:31], []byte{torsion[31] ^ sign}))
		}
	}
	return encodings
}

func TestImplementationsAcceptTheSameEncodings(t *testing.T) {
	boundaries := map[ID][][]byte{Ed25519: listBoundaryEncodings(Ed25519), Secp256k1: listBoundaryEncodings(Secp256k1)}
	requireSameResult := func(t rapid.TB, vector, library Group, encoded []byte) {
		actual, actualErr := vector.DecodePoints(encoded)
		expected, expectedErr := library.DecodePoints(encoded)
		if fmt.Sprint(actualErr) != fmt.Sprint(expectedErr) || !bytes.Equal(vector.AppendPublicPoints(nil, actual), library.AppendPublicPoints(nil, expected)) {
			t.Fatalf("DecodePoints(%x) returned %d points and %v, the library %d and %v", encoded, len(actual), actualErr, len(expected), expectedErr)
		}
	}
	compareWithLibrary(t, func(t *rapid.T, vector *vectorGroup, library Group) {
		seed, size := rapid.Make[[32]byte]().Draw(t, "seed"), library.GetPointSize()
		random := rand.NewChaCha8(seed)
		valid := library.AppendPoints(nil, library.MultiplyBaseEach(NewTranscript(library, "points").Append(seed[:]).ComputeWeights(drawBatchSize(t))))
		for range 10 {
			inserted := slices.Clone(rapid.SampledFrom(boundaries[library.GetID()]).Draw(t, "boundary"))
			if rapid.Bool().Draw(t, "isRandom") {
				inserted[0] = 2 | inserted[0]&1
				_, _ = random.Read(inserted[size-32:])
			}
			offset := rapid.IntRange(0, len(valid)/size).Draw(t, "position") * size
			requireSameResult(t, vector, library, slices.Concat(valid[:offset], inserted, valid[offset:]))
		}
	})
	for id, encodings := range boundaries {
		for _, encoded := range encodings {
			requireSameResult(t, &vectorGroups[id], sequentialGroup{vectorGroups[id].library}, encoded)
		}
	}
}

// The counts select different window sizes of the bucket method. The points repeat, cancel and include the identity.
func TestBucketSumsMatchTheLibrary(t *testing.T) {
	if !simd.IsSupported() {
		t.Skip("the CPU lacks AVX2")
	}
	for _, id := range []ID{Ed25519, Secp256k1} {
		for _, count := range []int{128, 189, 301, 599, 1203, 3605, 9001} {
			computeSum := func(g Group) []byte {
				scalars, factor := NewTranscript(g, "scalars").ComputeWeights(count), NewTranscript(g, "factor").ComputeScalar()
				for _, s := range scalars[count/8:] {
					s.Multiply(s, factor)
				}
				distinct := g.MultiplyBaseEach(scalars[:20])
				distinct = append(distinct, g.NewPoint(), g.NewPoint().Negate(distinct[0]), distinct[0])
				scalars[0], scalars[2] = g.NewScalar(), g.NewScalar().Negate(scalars[1].SetUint64(1))
				return g.MultiplyMany(scalars, slices.Repeat(distinct, count/len(distinct)+1)[:count]).Append(nil)
			}
			if actual, expected := computeSum(&vectorGroups[id]), computeSum(sequentialGroup{vectorGroups[id].library}); !bytes.Equal(actual, expected) {
				t.Errorf("%v, %d points: the vector implementation returned %x, the library %x", id, count, actual, expected)
			}
		}
	}
}
