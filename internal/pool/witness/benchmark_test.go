package witness_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/pool/witness"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
)

// BenchmarkStorePiece measures the time from a piece to its acknowledgement on a real disk.
func BenchmarkStorePiece(b *testing.B) {
	for _, size := range []int{1 << 10, 64 << 10} {
		b.Run(fmt.Sprintf("bytes=%d", size), func(b *testing.B) {
			const pieceCount = 500
			var pieces []*message.SegmentPiece
			for start := uint64(1); start <= pieceCount; start++ {
				pieces = append(pieces, mainBranch.buildPieces(0, start, start+1, size)[0])
			}
			for b.Loop() {
				f := &fixture{TB: b, directory: filedir.NewOSDirectory(b.TempDir())}
				f.restartWitness()
				for _, piece := range pieces {
					f.deliverMessage(0, piece)
					f.requireAcknowledgements(piece)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*pieceCount), "µs/piece")
		})
	}
}

// BenchmarkFullStore measures a start, and a listing of everything, with 1 GiB of pieces of 4 KiB in the page cache.
func BenchmarkFullStore(b *testing.B) {
	f := &fixture{TB: b, directory: filedir.NewOSDirectory(b.TempDir())}
	f.restartWitness()
	term := uint64(0)
	for ; f.GetStatus().Size < witness.DefaultLimits.MaxSize-16<<20; term++ {
		for start := uint64(1); start <= 1000; start++ {
			f.HandleMessage(0, mainBranch.buildPieces(term, start, start+1, 4<<10)[0])
		}
		f.loop.Advance(0)
		clear(f.sent[:])
	}
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			f.restartWitness()
		}
	})
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(f.listHeaders(term-1, 0).headers)), "headers")
		}
	})
}
