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
