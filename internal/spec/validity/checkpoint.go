// Package validity holds the only constructors of verified types. Their fields are unexported, so a function that
// takes one cannot be given unverified data. Callers must not modify a constructor's arguments or a getter's result.
package validity

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Checkpoint is a checkpoint that a replica of the cluster has signed. The zero value is that of an empty ledger.
type Checkpoint struct{ signed record.Checkpoint }

type checkpointInput struct {
	authority *protocol.Authority
	encoded   string
}

// verifiedCheckpoints saves three signature checks for each further record under one checkpoint, as in a burst of
// signature requests. It changes no result, because an authority is immutable. lru.New fails only for a size below 1.
var verifiedCheckpoints, _ = lru.New[checkpointInput, struct{}](16)

// VerifyCheckpoint checks that at least one replica signed the checkpoint, and that no signature is invalid.
func VerifyCheckpoint(source protocol.AuthoritySource, signed *record.Checkpoint) (*Checkpoint, error) {
	if signed.Size == 0 || signed.Size > record.MaxLedgerSize {
		return nil, fmt.Errorf("checkpoint size is %d, expected 1 to 2^56", signed.Size)
	}
	authority := source.GetAuthority()
	input := checkpointInput{authority, string(wire.Encode(signed))}
	if verifiedCheckpoints.Contains(input) {
		return &Checkpoint{*signed}, nil
	}
	digest := signed.ComputeDigest(authority.Genesis.ClusterID)
	if err := authority.VerifyReplicaApprovals(1, digest, signed.Approvals); err != nil {
		return nil, fmt.Errorf("checkpoint of size %d: %w", signed.Size, err)
	}
	verifiedCheckpoints.Add(input, struct{}{})
	return &Checkpoint{*signed}, nil
}

// GetSize returns the number of entries.
func (c *Checkpoint) GetSize() uint64 { return c.signed.Size }

// Entry is a record that a Checkpoint contains.
type Entry[B record.Body] struct {
	time record.Timestamp
	body B
}

// VerifyEntry checks that checkpoint contains encoded at index, and that it is a record of type B.
func VerifyEntry[B record.Body](
	checkpoint *Checkpoint, index uint64, encoded []byte, proof record.Proof,
) (*Entry[B], error) {
	if err := checkpoint.signed.VerifyInclusion(index, encoded, proof); err != nil {
		return nil, err
	}
	var decoded record.Record
	if err := wire.Decode(encoded, &decoded); err != nil {
		return nil, err
	}
	body, hasType := decoded.Body.(B)
	if !hasType {
		return nil, fmt.Errorf("the record at ledger index %d is a %T, expected a %T", index, decoded.Body, body)
	}
	return &Entry[B]{decoded.Time, body}, nil
}

// GetTime returns the time of the record.
func (e *Entry[B]) GetTime() record.Timestamp { return e.time }

// GetBody returns the content of the record.
func (e *Entry[B]) GetBody() B { return e.body }
