package record

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ObservationQuorum is the number of replicas that must observe an operator's absence before draws skip it.
const ObservationQuorum = 3

// Observation is one replica's statement that it has itself found operators offline or lost.
type Observation struct {
	// Signer is the replica's index.
	Signer uint8
	// LedgerSize is that of the replica's ledger when it signed.
	LedgerSize uint64
	Absences   []Transition
	// Signature is of ComputeDigest.
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (o *Observation) Transcode(c *wire.Codec) {
	wire.Uint(c, &o.Signer)
	wire.Uint(c, &o.LedgerSize)
	wire.List(c, &o.Absences, MaxBatchSize)
	c.Fixed(o.Signature[:])
}

// ComputeDigest returns what the replica signs.
func (o *Observation) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	encoded := wire.Encode(o)
	return protocol.ComputeDigest("observation", clusterID[:], encoded[:len(encoded)-len(o.Signature)])
}

// SetObservedAvailability is SetAvailability with the observations that protocol version 3 requires for each
// transition to offline or lost.
type SetObservedAvailability struct {
	SetAvailability
	// Observations are in ascending signer order.
	Observations []Observation
}

// Transcode implements wire.Value.
func (s *SetObservedAvailability) Transcode(c *wire.Codec) {
	s.SetAvailability.Transcode(c)
	wire.List(c, &s.Observations, protocol.RefereeCount)
}
