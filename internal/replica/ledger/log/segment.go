package log

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Owner names a vault in private state. It never enters the Merkle log.
type Owner struct {
	Tenant  string
	VaultID string
}

// Transcode implements wire.Value.
func (o *Owner) Transcode(c *wire.Codec) {
	c.String(&o.Tenant, protocol.MaxNameSize)
	c.String(&o.VaultID, protocol.MaxVaultIDSize)
}

const (
	// MaxSegmentLength bounds the entries of a Segment.
	MaxSegmentLength = 1 << 14
	// MaxEntrySize bounds an encoded record, and encoded recovery data, in bytes.
	MaxEntrySize = 4 << 20
)

// Entry is a record with the private data that the ledger stores beside it. Entries determine every table.
type Entry struct {
	// Record is the encoded record.Record, which is a leaf of the Merkle log.
	Record []byte
	// Owner accompanies the first Open of a vault.
	Owner *Owner
	// Salt proves Owner to a reader without the vault hash key. It is zero if the source lacks that key too.
	Salt protocol.Digest
	// RecoveryData is the encoded protocol.RecoveryData of a disputed Issue. It is empty once the source has deleted it.
	RecoveryData []byte
}

// Transcode implements wire.Value.
func (e *Entry) Transcode(c *wire.Codec) {
	c.Bytes(&e.Record, MaxEntrySize)
	wire.Optional(c, &e.Owner)
	if e.Owner != nil {
		c.Fixed(e.Salt[:])
	}
	c.Bytes(&e.RecoveryData, MaxEntrySize)
}

// ComputeSize returns an upper bound of the encoded size.
func (e *Entry) ComputeSize() int {
	const maxOverheadSize = 16
	size := len(e.Record) + len(e.RecoveryData) + maxOverheadSize
	if e.Owner != nil {
		size += len(e.Owner.Tenant) + len(e.Owner.VaultID) + len(e.Salt)
	}
	return size
}

// Segment holds consecutive entries.
type Segment struct {
	// Start is the ledger index of the first entry. It is at least 1, because the genesis determines index 0.
	Start   uint64
	Entries []Entry
}

// Transcode implements wire.Value.
func (s *Segment) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Start)
	wire.List(c, &s.Entries, MaxSegmentLength)
}

// GetEnd returns the size of the ledger that ends with the segment.
func (s *Segment) GetEnd() uint64 { return s.Start + uint64(len(s.Entries)) }

// OpensVault reports whether open is the first session of its vault.
func OpensVault(open *record.Open) bool { return open.Generation == 0 && open.Attempt == 0 }

// CheckPrivateData fails if the entry's private data contradicts body, its decoded record. The record proves neither
// that its recovery data was released, nor an owner from before protocol version 3.
func (e *Entry) CheckPrivateData(body record.Body) (isProved bool, err error) {
	open, isOpen := body.(*record.Open)
	if needsOwner := isOpen && OpensVault(open); needsOwner != (e.Owner != nil) {
		return false, errors.New("the entry lacks its owner, or has one although it opens no vault")
	}
	var expectedDigest protocol.Digest
	if issue, isIssue := body.(*record.Issue); isIssue {
		expectedDigest = GetRecoveryDataDigest(&issue.Key)
	}
	if len(e.RecoveryData) > 0 {
		var recoveryData protocol.RecoveryData
		if wire.Decode(e.RecoveryData, &recoveryData) != nil || recoveryData.ComputeDigest() != expectedDigest {
			return false, fmt.Errorf("the recovery data does not have the digest %s", expectedDigest)
		}
	}
	if e.Owner != nil {
		return open.VaultHash == protocol.ComputeTenantVaultHash(e.Salt, e.Owner.Tenant, e.Owner.VaultID), nil
	}
	return len(e.RecoveryData) > 0 || expectedDigest == protocol.Digest{}, nil
}

// GetRecoveryDataDigest returns the digest of the key's recovery data, or zero if it has none.
func GetRecoveryDataDigest(key *protocol.KeyRecord) (digest protocol.Digest) {
	if key.Dispute != nil {
		digest = key.Dispute.RecoveryDataDigest
	}
	return digest
}
