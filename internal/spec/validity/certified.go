package validity

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// CertifiedCheckpoint is a checkpoint that at least record.CertificationQuorum replicas have signed.
type CertifiedCheckpoint struct{ checkpoint Checkpoint }

// VerifyCertifiedCheckpoint checks that at least quorum replicas signed the checkpoint, and that no signature is
// invalid. A quorum below record.CertificationQuorum is raised to that.
func VerifyCertifiedCheckpoint(
	source protocol.AuthoritySource, signed *record.Checkpoint, quorum int,
) (*CertifiedCheckpoint, error) {
	quorum = max(quorum, record.CertificationQuorum)
	if len(signed.Approvals) < quorum {
		return nil, fmt.Errorf("the checkpoint of size %d is not certified: %d signatures, expected at least %d",
			signed.Size, len(signed.Approvals), quorum)
	}
	checkpoint, err := VerifyCheckpoint(source, signed)
	if err != nil {
		return nil, err
	}
	return &CertifiedCheckpoint{*checkpoint}, nil
}

// GetSigned returns the checkpoint with its signatures.
func (c *CertifiedCheckpoint) GetSigned() *record.Checkpoint { return &c.checkpoint.signed }

// GetSize returns the number of entries.
func (c *CertifiedCheckpoint) GetSize() uint64 { return c.checkpoint.GetSize() }

// Certified is a record that a CertifiedCheckpoint contains.
type Certified[B record.Body] struct {
	entry Entry[B]
	index uint64
}

// VerifyCertified checks that claim holds a record of type B, in a checkpoint with at least quorum signatures.
func VerifyCertified[B record.Body](
	source protocol.AuthoritySource, claim *record.CertifiedEntry, quorum int,
) (*Certified[B], error) {
	checkpoint, err := VerifyCertifiedCheckpoint(source, &claim.Checkpoint, quorum)
	if err != nil {
		return nil, err
	}
	return VerifyInclusion[B](checkpoint, claim.Index, claim.Entry, claim.Proof)
}

// VerifyInclusion is VerifyCertified for one of several records that share a checkpoint.
func VerifyInclusion[B record.Body](
	checkpoint *CertifiedCheckpoint, index uint64, encoded []byte, proof record.Proof,
) (*Certified[B], error) {
	entry, err := VerifyEntry[B](&checkpoint.checkpoint, index, encoded, proof)
	if err != nil {
		return nil, err
	}
	return &Certified[B]{*entry, index}, nil
}

// GetIndex returns the ledger index of the record.
func (c *Certified[B]) GetIndex() uint64 { return c.index }

// GetTime returns the time of the record.
func (c *Certified[B]) GetTime() record.Timestamp { return c.entry.time }

// GetBody returns the content of the record.
func (c *Certified[B]) GetBody() B { return c.entry.body }

// AssembleCheckpoint returns candidate with its first quorum valid signatures, or nil if it has fewer.
func AssembleCheckpoint(source protocol.AuthoritySource, candidate record.Checkpoint, quorum int) *CertifiedCheckpoint {
	quorum = max(quorum, record.CertificationQuorum)
	authority := source.GetAuthority()
	digest, remaining := candidate.ComputeDigest(authority.Genesis.ClusterID), candidate.Approvals
	var valid []protocol.Approval
	for ; len(valid) < quorum; remaining = remaining[1:] {
		if len(valid)+len(remaining) < quorum {
			return nil
		}
		isAscending := len(valid) == 0 || remaining[0].Signer > valid[len(valid)-1].Signer
		if isAscending && protocol.VerifyApprovals(authority.Referees, 1, digest, remaining[:1]) == nil {
			valid = append(valid, remaining[0])
		}
	}
	candidate.Approvals = valid
	return &CertifiedCheckpoint{Checkpoint{candidate}}
}
