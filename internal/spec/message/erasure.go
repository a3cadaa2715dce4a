package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ConfirmationRequest asks a member to sign that it stores its share of a generation. A member without it is silent.
type ConfirmationRequest struct {
	SessionID protocol.SessionID
	// PublicKey and Commitments are those of the key record.
	PublicKey, Commitments []byte
	// ReleasesRecoveryData also asks for the statement that the member does not need the recovery data.
	ReleasesRecoveryData bool
}

// Transcode implements wire.Value.
func (m *ConfirmationRequest) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Bytes(&m.PublicKey, maxPublicKeySize)
	c.Bytes(&m.Commitments, protocol.MaxCommitteeSize*maxPublicKeySize)
	c.Bool(&m.ReleasesRecoveryData)
}

// ComputeDigest returns what the member signs.
func (m *ConfirmationRequest) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	return record.ComputeConfirmationDigest(clusterID, m.SessionID, m.Commitments, m.ReleasesRecoveryData)
}

// SignedConfirmation responds to a ConfirmationRequest.
type SignedConfirmation struct {
	SessionID            protocol.SessionID
	ReleasesRecoveryData bool
	Signature            signature.Signature
}

// Transcode implements wire.Value.
func (m *SignedConfirmation) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Bool(&m.ReleasesRecoveryData)
	c.Fixed(m.Signature[:])
}

// EpochStatus is one replica's statement about an operator's rotation and erasure.
// Every replica sends it after a change, and repeats it periodically.
type EpochStatus struct {
	// RequiredEpoch is the lowest epoch that satisfies the administrators' latest rotation of the pool.
	RequiredEpoch uint32
	// RotationID is what the record.RotationClaim of that epoch must name.
	RotationID protocol.Digest
	// NeedsBackup and UnconfirmedKeyCount say what the erasure of the next retired epoch waits for.
	NeedsBackup         bool
	UnconfirmedKeyCount uint64
	// EraseIndex is the ledger index of the operator's latest record.EraseEpoch, or 0.
	EraseIndex uint64
	// HasPendingAudits is set while the replica has dealings from before EraseIndex for the operator to check.
	HasPendingAudits bool
	// Erasure is the operator's latest record.EraseEpoch. Only the leader sets it.
	Erasure *record.CertifiedEntry
}

// Transcode implements wire.Value.
func (m *EpochStatus) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.RequiredEpoch)
	c.Fixed(m.RotationID[:])
	c.Bool(&m.NeedsBackup)
	wire.Uint(c, &m.UnconfirmedKeyCount)
	wire.Uint(c, &m.EraseIndex)
	c.Bool(&m.HasPendingAudits)
	wire.Optional(c, &m.Erasure)
}
