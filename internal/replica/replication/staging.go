package replication

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// stagingPrefix starts the keys of a copied state that has not replaced the replica's own yet.
var stagingPrefix = []byte{ReservedKeyPrefix, 's'}

func deleteState(writer kv.Writer) {
	writer.DeleteRange([]byte{0}, kv.ComputePrefixEnd(stateMarkerKey))
}

func deleteStagedState(writer kv.Writer) {
	writer.DeleteRange(stagingPrefix, kv.ComputePrefixEnd(stagingPrefix))
}

func stagePairs(writer kv.Writer, pairs pairList) {
	for _, p := range pairs {
		writer.Set(slices.Concat(stagingPrefix, p.key), p.value)
	}
}

// stagedReader presents the staged pairs of store under their own keys.
type stagedReader struct {
	store kv.Reader
}

func (r stagedReader) Get(key []byte) ([]byte, error) {
	return r.store.Get(slices.Concat(stagingPrefix, key))
}

func (r stagedReader) Scan(start, end []byte, visit kv.Visitor) error {
	if end == nil {
		end = stateEnd
	}
	return r.store.Scan(slices.Concat(stagingPrefix, start), slices.Concat(stagingPrefix, end),
		func(key, value []byte) (bool, error) { return visit(key[len(stagingPrefix):], value) })
}
