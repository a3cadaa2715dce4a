package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VerifierAssignment names the replica that verifies a session beside its runner, the replica that closes it.
// The runner sends it to the coordinator, and that to each member, which copies its Endorsement to the verifier.
type VerifierAssignment struct {
	SessionID protocol.SessionID
	// Replica is an index in the genesis.
	Replica uint8
}

// Transcode implements wire.Value.
func (m *VerifierAssignment) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	transcodeReplicaIndex(c, &m.Replica)
}

// ProposedCertificate (from a coordinator) gives the verifier a certificate that lacks only its members' signatures.
type ProposedCertificate struct{ CertificateSubmission }

// KeyVerificationRequest (from a session's runner) asks another replica to verify and sign a key record.
type KeyVerificationRequest struct {
	Descriptor protocol.Descriptor
	// Draft is nil if the coordinator and the members will supply it.
	Draft *protocol.KeyDraft
	// Dealings and Justifications are the inputs of Draft that the runner has not sent to this replica before.
	Dealings       []protocol.Dealing
	Justifications []protocol.Justification
}

// Transcode implements wire.Value.
func (m *KeyVerificationRequest) Transcode(c *wire.Codec) {
	m.Descriptor.Transcode(c)
	wire.Optional(c, &m.Draft)
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
	wire.ListFunc(c, &m.Justifications, protocol.MaxCommitteeSize, transcodeHintedJustification)
	if m.Draft != nil && m.Draft.Dispute != nil {
		for index := range m.Draft.Dispute.Acknowledgements {
			m.Draft.Dispute.Acknowledgements[index].Basis.Transcode(c)
		}
	}
	if m.Draft != nil && m.Draft.Certificate != nil {
		m.Draft.Basis.TranscodeHinted(c)
	}
}

// KeyVerification responds to a KeyVerificationRequest.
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
