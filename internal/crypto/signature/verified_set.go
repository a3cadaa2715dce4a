package signature

import "sync"

// maxVerifiedSetSize covers each signature of a dispute four times, in 100 KB.
const maxVerifiedSetSize = 512

// VerifiedSet remembers signatures that have passed verification, so that later batches omit them. It changes no
// result. The zero value is empty, and it is safe for concurrent use.
type VerifiedSet struct {
	mutex   sync.Mutex
	entries map[batchEntry]struct{}
}

// NewBatch returns an empty batch that uses and extends the set.
func (v *VerifiedSet) NewBatch() *Batch { return &Batch{verified: v} }

// containsEntry accepts a nil set, as does addEntries.
func (v *VerifiedSet) containsEntry(entry batchEntry) bool {
	if v == nil {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, found := v.entries[entry]
	return found
}

func (v *VerifiedSet) addEntries(entries []batchEntry) {
	if v == nil {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.entries == nil {
		v.entries = make(map[batchEntry]struct{}, len(entries))
	}
	for _, entry := range entries[:min(len(entries), maxVerifiedSetSize-len(v.entries))] {
		v.entries[entry] = struct{}{}
	}
}
