package recovery

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const markerFormatVersion = 1

// markerKey holds the Marker in the log store, which no state transfer replaces.
var markerKey = []byte("RecoveryMarker")

// Marker describes the ledger that a restore has written.
type Marker struct {
	// Term is that of the fence if Ledger provably holds every entry that an earlier term has acknowledged, or else 0.
	Term   uint64
	Ledger segment.Boundary
	// CertifiedSize is the largest size of Ledger that is known to be certified or witnessed.
	CertifiedSize uint64
}

// Transcode implements wire.Value.
func (m *Marker) Transcode(c *wire.Codec) {
	c.Version(markerFormatVersion)
	wire.Uint(c, &m.Term)
	m.Ledger.Transcode(c)
	wire.Uint(c, &m.CertifiedSize)
}

// CompleteRestore syncs the ledger that was rebuilt in otherwise empty storage, and then its marker.
func CompleteRestore(storage replication.Storage, view *ledger.View, marker Marker) error {
	if err := replication.MarkRestored(storage, view.Genesis.ComputeDigest()); err != nil {
		return err
	}
	batch := storage.Log.NewBatch()
	batch.Set(markerKey, wire.Encode(&marker))
	return batch.Commit(kv.Sync)
}

// ReadMarker returns the zero Marker if no restore has written storage.
func ReadMarker(storage replication.Storage) (marker Marker, _ error) {
	encoded, err := storage.Log.Get(markerKey)
	if err == nil {
		err = wire.Decode(encoded, &marker)
	}
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return Marker{}, fmt.Errorf("read the recovery marker: %w", err)
	}
	return marker, nil
}

// containsBoundary reports whether boundary is a prefix of the ledger of view.
func containsBoundary(view *ledger.View, boundary segment.Boundary) (bool, error) {
	if boundary.Size == 0 || boundary.Size > view.Size {
		return false, nil
	}
	prefix, err := view.ComputePrefixCheckpoint(boundary.Size)
	return err == nil && prefix.Root == boundary.Root, err
}
