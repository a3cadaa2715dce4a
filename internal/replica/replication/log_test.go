package replication

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// deletionRecorder keeps the start key of each deleted range of entries.
type deletionRecorder struct {
	kv.Writer
	startKeys [][]byte
}

func (*deletionRecorder) Set(_, _ []byte) {}

func (r *deletionRecorder) DeleteRange(start, _ []byte) {
	if start[0] == entryPrefix {
		r.startKeys = append(r.startKeys, start)
	}
}

// Only then does Pebble free the files of the deleted entries.
func TestEachLogCompactionDeletesOneRangeFromIndexZero(t *testing.T) {
	const segmentCount = 4
	// A busy queue only collects its mutations.
	log := &replicaLog{queue: &writeQueue{busy: true}, chunkBytes: 1}
	for range segmentCount {
		log.appendEntries(log.lastIndex+1, []entry{{term: 1}})
		for range 2 {
			log.compactSegments(0, func(_, _ uint64) bool { return false })
		}
	}
	var recorder deletionRecorder
	for _, mutate := range log.queue.mutations {
		mutate(&recorder)
	}
	if len(recorder.startKeys) != segmentCount-1 {
		t.Fatalf("%d ranges were deleted, expected %d", len(recorder.startKeys), segmentCount-1)
	}
	for _, key := range recorder.startKeys {
		if !bytes.Equal(key, encodeLogKey(entryPrefix, 0)) {
			t.Errorf("a deletion starts at key %x, expected index 0", key)
		}
	}
}
