package log

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestWindowProvesWhatTheLogDoes(t *testing.T) {
	const size = 37
	store := kvtest.NewMemory()
	l, batch := protocoltest.Require(Load(table.Rows{Reader: store}, protocol.Digest{}, 1)), store.NewBatch()
	for l.Size < size {
		if err := AppendEntry(&l, NewLeaf([]byte{byte(l.Size)}), batch.Set); err != nil {
			t.Fatal(err)
		}
	}
	if err := batch.Commit(kv.NoSync); err != nil {
		t.Fatal(err)
	}
	for initialStart := uint64(1); initialStart < size; initialStart++ {
		frontier, leaves, err := l.ReadWindowHashes(initialStart, size)
		if err != nil {
			t.Fatal(err)
		}
		w := protocoltest.Require(NewWindow(initialStart, frontier))
		w.AppendLeaves(leaves)
		for start := initialStart; start < size; start++ {
			w.AdvanceStart(start)
			for end := start + 1; end <= size; end++ {
				root, proof, err := w.ProveConsistency(end, start)
				if err != nil || protocol.Digest(root) != protocoltest.Require(l.ComputePrefixCheckpoint(start)).Root ||
					!bytes.Equal(proof, protocoltest.Require(l.ProvePrefixConsistency(end, start))) {
					t.Fatalf("the consistency proof from %d to %d differs, with error %v", start, end, err)
				}
				err = protocoltest.Require(l.ComputePrefixCheckpoint(end)).VerifyBatchInclusion([]uint64{start},
					[][]byte{{byte(start)}}, protocoltest.Require(w.ProveBatchInclusion(end, []uint64{start})))
				if err != nil {
					t.Fatal(err)
				}
			}
		}
		if _, err := w.ProveBatchInclusion(size, []uint64{0}); err == nil {
			t.Fatal("the window has proved an entry before its start")
		}
	}
	if _, err := NewWindow(3, make([]byte, 32)); err == nil {
		t.Error("a frontier of one hash was accepted for size 3")
	}
}
