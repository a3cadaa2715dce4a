package group

import (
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
		table, shortTable := g.NewTable(p), NewShortTable(g, p, 24)
		runBenchmarkCases(b, g.ID().String()+"/", []benchmarkCase{
			{"Add", func() { result.Add(result, p) }},
			{"MultiplyBase", func() { result.MultiplyBase(s) }},
			{"Multiply", func() { result.Multiply(s, p) }},
			{"NewTable", func() { g.NewTable(p) }},
			{"Table.Multiply", func() { table.Multiply(s) }},
			{"AddMultiple24", func() { shortTable.AddMultiple(result, 0xabcdef, 24) }},
			{"Append", func() { p.Append(nil) }},
			{"DecodePoint", func() { _, _ = g.DecodePoint(wire) }},
			{"DecodePublicPoint", func() { _, _ = g.DecodePublicPoint(public) }},
		})
	}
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
