package record

import (
	"encoding/binary"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxConfirmationCount limits the elements of a ConfirmShares record.
const MaxConfirmationCount = 16

// ErasureQuorum is the number of replicas that must certify an EraseEpoch before its operator acts on it.
const ErasureQuorum = 4

// Confirmation holds members' signed statements that they have their shares of one generation.
type Confirmation struct {
	// OpenIndex is the ledger index at which the generation's session opened.
	OpenIndex uint64
	// ReleasesRecoveryData is set if the signers also state that they do not need the generation's recovery data.
	ReleasesRecoveryData bool
	// Approvals are signatures of ComputeConfirmationDigest. A signer is a member index minus 1.
	Approvals []protocol.Approval
}

// Transcode implements wire.Value.
func (r *Confirmation) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.OpenIndex)
	c.Bool(&r.ReleasesRecoveryData)
	wire.List(c, &r.Approvals, protocol.MaxCommitteeSize)
}

// ComputeConfirmationDigest returns what a member signs if its share matches a session's joint commitments.
func ComputeConfirmationDigest(
	clusterID protocol.ClusterID, sessionID protocol.SessionID, commitments []byte, releasesRecoveryData bool,
) protocol.Digest {
	tag := "share-confirmation"
	if releasesRecoveryData {
		tag = "recovery-release"
	}
	return protocol.ComputeDigest(tag, clusterID[:], sessionID[:], commitments)
}

// ConfirmShares records confirmations, from protocol version 3. A reshare needs t of its members' signatures before
// the epochs that it left can be erased. Recovery data needs that of every recipient that is still in the pool.
type ConfirmShares struct {
	// Confirmations is in ascending order of OpenIndex.
	Confirmations []Confirmation
}

// Transcode implements wire.Value.
func (r *ConfirmShares) Transcode(c *wire.Codec) {
	wire.List(c, &r.Confirmations, MaxConfirmationCount)
}

// Backup is one administrator's statement that a backup holds the first Size entries, from protocol version 3.
type Backup struct {
	Size uint64
	// Root is the Merkle tree hash of those entries.
	Root protocol.Digest
	// Signature is that of ComputeDigest by the key Administrator.
	Administrator signature.PublicKey
	Signature     signature.Signature
	// Counted is set if fewer entries count, for lack of a second key's record. The ledger sets it when it applies the
	// record, from protocol version 5.
	Counted *BackupPrefix
}

// BackupPrefix names the first Size entries of a ledger. It is zero for none.
type BackupPrefix struct {
	Size uint64
	Root protocol.Digest
}

// Transcode implements wire.Value.
func (p *BackupPrefix) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Size)
	c.Fixed(p.Root[:])
}

// GetRecordedPrefix returns the entries of the latest recorded backup after the ledger has applied b.
func (b *Backup) GetRecordedPrefix() BackupPrefix {
	if b.Counted != nil {
		return *b.Counted
	}
	return BackupPrefix{b.Size, b.Root}
}

// Transcode implements wire.Value. It omits Counted.
func (b *Backup) Transcode(c *wire.Codec) {
	wire.Uint(c, &b.Size)
	c.Fixed(b.Root[:])
	c.Fixed(b.Administrator[:])
	c.Fixed(b.Signature[:])
}

// ComputeDigest returns what the administrator signs.
func (b *Backup) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	return protocol.ComputeDigest("backup", clusterID[:], binary.AppendUvarint(nil, b.Size), b.Root[:])
}

// FinalEpoch is the Epoch of the last EraseEpoch of an operator that has left the pool, from protocol version 5. It
// states that every epoch that the operator registered is erasable, and also covers any that it never registered.
const FinalEpoch uint32 = math.MaxUint32

// EraseEpoch allows an operator to erase the secrets of all epochs up to Epoch, from protocol version 3.
type EraseEpoch struct {
	SigningKey signature.PublicKey
	Epoch      uint32
}

// Transcode implements wire.Value.
func (r *EraseEpoch) Transcode(c *wire.Codec) {
	c.Fixed(r.SigningKey[:])
	wire.Uint(c, &r.Epoch)
}

// RotatePool requires every active operator to register a new epoch, from protocol version 3.
type RotatePool struct{}

// Transcode implements wire.Value.
func (*RotatePool) Transcode(*wire.Codec) {}

// Describe implements Action.
func (*RotatePool) Describe() string { return "started the rotation of every operator's epoch" }
