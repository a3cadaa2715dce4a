package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	maxReplicationSize = 64 << 20
	maxTextSize        = 16 << 10
)

// Replication carries one message of the replication layer between referee replicas.
type Replication struct {
	Payload []byte
	// UsesAllLinks sends the message to every process that is connected with the receiver's key. It is not encoded.
	UsesAllLinks bool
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
	// IsDiskLow is set if the replica's free disk space is below its watermark.
	IsDiskLow bool
}

// Transcode implements wire.Value.
func (m *ReplicaReport) Transcode(c *wire.Codec) {
	c.Bool(&m.IsDiskLow)
}

// MissingPeers accompanies a ReplicaReport while the follower lacks a link to another replica.
type MissingPeers struct {
	// IsMissing is indexed like the replicas of the genesis.
	IsMissing [protocol.RefereeCount]bool
}

// Transcode implements wire.Value.
func (m *MissingPeers) Transcode(c *wire.Codec) {
	for index := range m.IsMissing {
		c.Bool(&m.IsMissing[index])
	}
}

// KeyRequest (from a follower) relays a client's request for one generation of a vault's key to the leader.
type KeyRequest struct {
	// ID is random.
	ID              uint64
	TenantKey       signature.PublicKey
	Tenant, VaultID string
	Generation      uint32
	KeyType         protocol.KeyType
	IsBulk          bool
	// DrawProof is that of the generation's first attempt. It saves the leader the computation.
	DrawProof signature.VRFProof
}

// Transcode implements wire.Value.
func (m *KeyRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	c.Fixed(m.TenantKey[:])
	c.String(&m.Tenant, maxTextSize)
	c.String(&m.VaultID, maxTextSize)
	wire.Uint(c, &m.Generation)
	wire.Uint(c, &m.KeyType.Curve)
	wire.Uint(c, &m.KeyType.Scheme)
	c.Bool(&m.IsBulk)
	c.Fixed(m.DrawProof[:])
}

// KeyCancellation says that the client of a KeyRequest no longer waits.
type KeyCancellation struct {
	ID uint64
}

// Transcode implements wire.Value.
func (m *KeyCancellation) Transcode(c *wire.Codec) { wire.Uint(c, &m.ID) }

// KeyResult is how a KeyRequest ended.
type KeyResult uint8

// The results of a KeyRequest.
const (
	// KeyResultNotLeader means that the receiver does not lead, or has stopped leading.
	KeyResultNotLeader KeyResult = iota
	// KeyResultIssued means that a ledger of LedgerSize holds the generation, and every record that was committed before
	// the request.
	KeyResultIssued
	KeyResultRefused
)

// KeyResponse responds to a KeyRequest.
type KeyResponse struct {
	ID     uint64
	Result KeyResult
	// LedgerSize is the size of the sender's ledger.
	LedgerSize uint64
	// Refusal is set with KeyResultRefused.
	Refusal refusal.Error
}

// Transcode implements wire.Value.
func (m *KeyResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Result)
	wire.Uint(c, &m.LedgerSize)
	wire.Uint(c, &m.Refusal.Reason)
	c.String(&m.Refusal.Message, maxTextSize)
	retryAfterMs := uint32(m.Refusal.RetryAfter.Milliseconds())
	wire.Uint(c, &retryAfterMs)
	if c.IsDecoding() {
		m.Refusal.RetryAfter = time.Duration(retryAfterMs) * time.Millisecond
	}
}
