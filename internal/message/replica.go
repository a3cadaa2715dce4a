package message

import (
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

const maxReplicationSize = 64 << 20

// Replication carries one message of the replication layer between referee replicas.
type Replication struct {
	Payload []byte
}

// Transcode implements wire.Value.
func (m *Replication) Transcode(c *wire.Codec) { c.Bytes(&m.Payload, maxReplicationSize) }

// ApprovalRequest (from the leader) asks another replica to sign the descriptor of an open reshare.
// The replica signs the descriptor in its own ledger, once it has applied the opening record.
type ApprovalRequest struct {
	SessionID protocol.SessionID
}

// Transcode implements wire.Value.
func (m *ApprovalRequest) Transcode(c *wire.Codec) { c.Fixed(m.SessionID[:]) }

// ApprovalResponse carries a replica's signature of protocol.ComputeApprovalDigest.
type ApprovalResponse struct {
	SessionID protocol.SessionID
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (m *ApprovalResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.Signature[:])
}

// ReplicaReport is a follower's answer to a LeaderAnnouncement.
type ReplicaReport struct {
	LatestVersion protocol.Version
	// IsDiskLow is set if the replica's free disk space is below its watermark.
	IsDiskLow bool
}

// Transcode implements wire.Value.
func (m *ReplicaReport) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.LatestVersion)
	c.Bool(&m.IsDiskLow)
}

// VerificationRequest (from the leader) asks a follower to verify a unanimous certificate and build its key record.
type VerificationRequest struct {
	Descriptor  protocol.Descriptor
	Certificate protocol.Certificate
}

// Transcode implements wire.Value.
func (m *VerificationRequest) Transcode(c *wire.Codec) {
	m.Descriptor.Transcode(c)
	m.Certificate.Transcode(c)
}

// VerificationResponse responds to a VerificationRequest.
type VerificationResponse struct {
	// Context is that of the request's descriptor.
	Context protocol.Digest
	// Record is nil if the follower did not accept the certificate.
	Record *protocol.KeyRecord
}

// Transcode implements wire.Value.
func (m *VerificationResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.Context[:])
	wire.Optional(c, &m.Record)
}
