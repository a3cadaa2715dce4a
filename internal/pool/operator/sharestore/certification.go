package sharestore

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

var certificationKey = []byte("Certification")

// Certification extends Progress. The data directory of an early release has only Progress.
type Certification struct {
	// Pinned holds the signatures of the pinned checkpoint.
	Pinned record.Checkpoint
	// AuditedIndex is the ledger index up to which two replicas have reported the operator's outcomes.
	AuditedIndex uint64
}

// Transcode implements wire.Value.
func (r *Certification) Transcode(c *wire.Codec) {
	r.Pinned.Transcode(c)
	wire.Uint(c, &r.AuditedIndex)
}

// ReadCertification treats the outcomes of a store without a Certification as audited.
func (s *Store) ReadCertification() (*Certification, error) {
	certification := &Certification{AuditedIndex: s.GetProgress().Cursor}
	encoded, err := s.database.Get(certificationKey)
	if err == nil {
		err = wire.Decode(encoded, certification)
	}
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return nil, fmt.Errorf("read the share store's checkpoint: %w", err)
	}
	return certification, nil
}

// PutCertification replaces the stored Certification.
func (t *Transaction) PutCertification(certification *Certification) {
	t.batch.Set(certificationKey, wire.Encode(certification))
}
