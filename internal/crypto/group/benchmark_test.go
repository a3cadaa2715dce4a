package group

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"gitlab.com/yawning/secp256k1-voi"
)

type benchmarkCase struct {
	name string
	run  func()
}

func runBenchmarkCases(b *testing.B, prefix string, cases []benchmarkCase) {
	for _, c := range cases {
		b.Run(prefix+c.name, func(b *testing.B) {
			for b.Loop() {
				c.run()
			}
		})
	}
}

func BenchmarkOperations(b *testing.B) {
	for _, g := range allGroups {
		s := NewTranscript(g, "benchmark").ComputeScalar()
		p, result := g.NewPoint().MultiplyBase(s), g.NewPoint()
		wire, public := p.Append(nil), p.AppendPublic(nil)
		table, shortTable := g.NewTable(p), NewShortTable(g, p, 48)
		scalars, weights := make([]Scalar, 31), make([]uint64, 31)
		for i := range scalars {
			scalars[i] = NewTranscript(g, "benchmark").Append([]byte{byte(i)}).ComputeScalar()
			weights[i] = binary.LittleEndian.Uint64(scalars[i].Append(nil)) >> 16
		}
		points, shortScalars := MultiplyBaseEach(g, scalars), NewTranscript(g, "benchmark").ComputeWeights(31)
		manyScalars := NewTranscript(g, "benchmark").ComputeWeights(1200)
		for _, weight := range manyScalars {
			weight.Multiply(weight, weight).Multiply(weight, s) // One factor would leave a lattice, which shortens chains.
		}
		manyPoints := MultiplyBaseEach(g, manyScalars)
		encoded, hints := AppendHintedPoints(nil, points)
		decoded, _ := DecodePoints(g, AppendPoints(nil, manyPoints[:31*21]))
		rows := slices.Collect(slices.Chunk(decoded, 21))
		runBenchmarkCases(b, g.GetID().String()+"/", []benchmarkCase{
			{"MultiplyMany62", func() { g.MultiplyMany(manyScalars[:62], manyPoints[:62]) }},
			{"MultiplyMany31And31Weights", func() {
				g.MultiplyMany(slices.Concat(scalars, DrawWeights(g, 31)), decoded[:62])
			}},
			{"MultiplyMany100", func() { g.MultiplyMany(manyScalars[:100], manyPoints[:100]) }},
			{"MultiplyMany189", func() { g.MultiplyMany(manyScalars[:189], manyPoints[:189]) }},
			{"MultiplyMany441", func() { g.MultiplyMany(manyScalars[:441], manyPoints[:441]) }},
			{"MultiplyMany1200", func() { g.MultiplyMany(manyScalars, manyPoints) }},
			{"MultiplyMany2", func() { g.MultiplyMany(scalars[:2], points[:2]) }},
			{"MultiplyMany4", func() { g.MultiplyMany(scalars[:4], points[:4]) }},
			{"MultiplyMany31", func() { g.MultiplyMany(scalars, points) }},
			{"MultiplyMany31Short", func() { g.MultiplyMany(shortScalars, points) }},
			{"CombineRows31x21", func() { CombineRows(g, weights, rows) }},
			{"CombineRowsByScalars31x21", func() { CombineRowsByScalars(g, shortScalars, rows) }},
			{"CombineRowsAtRandom21x31", func() { CombineRowsAtRandom(g, slices.Collect(slices.Chunk(decoded, 31))) }},
			{"CombineRows21x31", func() { CombineRows(g, weights[:21], slices.Collect(slices.Chunk(decoded, 31))) }},
			{"CombineRows31x21Ones", func() { CombineRows(g, slices.Repeat([]uint64{1}, 31), rows) }},
			{"TabulateScalars21x31", func() { TabulateScalars(g, scalars[:21], 31) }},
			{"SumPowers20", func() { SumPowers(g, decoded[:20], 22) }},
			{"TabulatePoints21x31", func() { TabulatePoints(g, points[:21], 31) }},
			{"Add", func() { result.Add(result, p) }},
			{"HashToScalar", func() { g.ReduceScalar(new(sha512.Sum512(wire))) }},
			{"ScalarMultiplyAdd", func() { scalars[0].Multiply(scalars[0], s).Add(scalars[0], s) }},
			{"MultiplyBase", func() { result.MultiplyBase(s) }},
			{"MultiplyBaseEach31", func() { MultiplyBaseEach(g, scalars) }},
			{"MultiplyBaseEachPublic31", func() { MultiplyBaseEachPublic(g, scalars) }},
			{"Multiply", func() { result.Multiply(s, p) }},
			{"NewTable", func() { g.NewTable(p) }},
			{"Table.Multiply", func() { table.Multiply(s) }},
			{"AddMultiples31", func() { shortTable.AddMultiples(points, weights, 48) }},
			{"Append", func() { p.Append(nil) }},
			{"AppendPoints21", func() { AppendPoints(nil, points[:21]) }},
			{"DecodeHintedPoints31", func() { _, _ = DecodeHintedPoints(g, encoded, hints) }},
			{"DecodePoint", func() { _, _ = g.DecodePoint(wire) }},
			{"DecodePublicPoint", func() { _, _ = g.DecodePublicPoint(public) }},
		})
	}
}

func BenchmarkSecpField(b *testing.B) {
	value := secpBeta
	runBenchmarkCases(b, "", []benchmarkCase{
		{"multiply", func() { value.multiplyElements(&value, &secpGenerator.x) }},
		{"square", func() { value.squareElement(&value) }},
		{"invert", func() { value.invertElement(&value).addElements(&value, &secpBeta) }},
		{"invertPublic", func() { value.invertPublicElement(&value).addElements(&value, &secpBeta) }},
	})
}

// BenchmarkAlternativeEncodings measures the options in journal/point-encoding.md.
func BenchmarkAlternativeEncodings(b *testing.B) {
	var compressedEdwards curve.CompressedEdwardsY
	var compressedRistretto curve.CompressedRistretto
	var edwards curve.EdwardsPoint
	var ristretto curve.RistrettoPoint
	generator := edwards25519.NewGeneratorPoint()
	x, y, z, t := generator.ExtendedCoordinates()
	uncompressed := secp256k1.NewGeneratorPoint().UncompressedBytes()
	runBenchmarkCases(b, "", []benchmarkCase{
		{"edwards/decode", func() { _, _ = edwards.SetCompressedY(curve.ED25519_BASEPOINT_COMPRESSED) }},
		{"edwards/encode", func() { compressedEdwards.SetEdwardsPoint(curve.ED25519_BASEPOINT_POINT) }},
		{"edwards/subgroup-check", func() { curve.ED25519_BASEPOINT_POINT.IsTorsionFree() }},
		{"edwards/uncompressed-decode", func() { _, _ = new(edwards25519.Point).SetExtendedCoordinates(x, y, z, t) }},
		{"ristretto/decode", func() { _, _ = ristretto.SetCompressed(curve.RISTRETTO_BASEPOINT_COMPRESSED) }},
		{"ristretto/encode", func() { compressedRistretto.SetRistrettoPoint(curve.RISTRETTO_BASEPOINT_POINT) }},
		{"secp256k1/uncompressed-decode", func() { _, _ = secp256k1.NewPointFromBytes(uncompressed) }},
	})
}
