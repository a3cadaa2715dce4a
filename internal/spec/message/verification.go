package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// KeyVerificationRequest (from a session's runner) asks a worker of another replica to verify a draft.
type KeyVerificationRequest struct {
	Descriptor protocol.Descriptor
	// Draft is nil while the members acknowledge Dealings or justify. The verifier then works on those in advance.
	Draft *protocol.KeyDraft
	// Dealings and Justifications are the inputs of Draft that the runner has not sent to this worker before.
	Dealings       []protocol.Dealing
	Justifications []protocol.Justification
}

// Transcode implements wire.Value.
func (m *KeyVerificationRequest) Transcode(c *wire.Codec) {
	m.Descriptor.Transcode(c)
	wire.Optional(c, &m.Draft)
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
	wire.ListFunc(c, &m.Justifications, protocol.MaxCommitteeSize, transcodeHintedJustification)
	if m.Draft != nil {
		for index := range m.Draft.Dispute.Acknowledgements {
			m.Draft.Dispute.Acknowledgements[index].Basis.Transcode(c)
		}
	}
}

// VerifiedDraft (from a runner or a verifier) asks its own replica to add the offset to a key and sign it.
type VerifiedDraft struct {
	SessionID   protocol.SessionID
	DraftDigest protocol.Digest
	// Runner is the index in the genesis of the runner's replica, which gets the signature.
	Runner uint8
	// Descriptor is nil from the runner, and RecoveryData from the verifier.
	Descriptor *protocol.Descriptor
	// Record is the result of protocol.Session.VerifyDraft, or nil if the verifier refuses the draft.
	Record       *protocol.KeyRecord
	RecoveryData *protocol.RecoveryData
}

// Transcode implements wire.Value.
func (m *VerifiedDraft) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.DraftDigest[:])
	transcodeReplicaIndex(c, &m.Runner)
	wire.Optional(c, &m.Descriptor)
	if wire.Optional(c, &m.Record); m.Record != nil {
		m.Record.Hints.Transcode(c)
	}
	wire.Optional(c, &m.RecoveryData)
}

// KeyVerification carries the signature of a verifier's replica to the runner's replica.
type KeyVerification struct {
	SessionID   protocol.SessionID
	DraftDigest protocol.Digest
	// Signature is that of protocol.ComputeVerificationDigest, or zero if the replica refuses the draft.
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (m *KeyVerification) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.DraftDigest[:])
	c.Fixed(m.Signature[:])
}

// DraftReceipt (from a replica) tells its runner whether a KeyVerification has matched the replica's own record.
type DraftReceipt struct {
	SessionID   protocol.SessionID
	DraftDigest protocol.Digest
	// Verifier is the index in the genesis of the verifier's replica.
	Verifier uint8
	IsSigned bool
}

// Transcode implements wire.Value.
func (m *DraftReceipt) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.DraftDigest[:])
	transcodeReplicaIndex(c, &m.Verifier)
	c.Bool(&m.IsSigned)
}

func transcodeReplicaIndex(c *wire.Codec, index *uint8) {
	wire.Uint(c, index)
	if c.IsDecoding() && *index >= protocol.RefereeCount {
		c.Fail("replica index is %d, expected 0 to %d", *index, protocol.RefereeCount-1)
	}
}
