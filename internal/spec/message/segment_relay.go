package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxAssignedEntryCount is the most ledger entries in one SegmentAssignment.
const MaxAssignedEntryCount = 1024

// SegmentAssignment (from the leader) asks two followers to encode the entries from Start to End, exclusive, and to
// sign the header of each resulting segment.
type SegmentAssignment struct {
	// Term is the RestartTerm of the leader's latest recovery, or 0.
	Term, Start, End uint64
	// Sender is the index in the genesis of the one whose worker sends the pieces.
	Sender uint8
}

// Transcode implements wire.Value.
func (m *SegmentAssignment) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Term)
	wire.Uint(c, &m.Start)
	wire.Uint(c, &m.End)
	transcodeReplicaIndex(c, &m.Sender)
}

// SegmentSignature carries the other follower's signature of a header to SegmentAssignment.Sender.
type SegmentSignature struct {
	HeaderDigest protocol.Digest
	Signature    signature.Signature
}

// Transcode implements wire.Value.
func (m *SegmentSignature) Transcode(c *wire.Codec) {
	c.Fixed(m.HeaderDigest[:])
	c.Fixed(m.Signature[:])
}

// SegmentRelayRequest (from a follower) asks its worker to send each witness its piece, and to collect a certificate.
type SegmentRelayRequest struct {
	Header segment.SignedHeader
	// WitnessKeys lists the set in order.
	WitnessKeys []signature.PublicKey
	// DataPieces is the result of segment.Encoded.GetDataPieces, which is encrypted.
	DataPieces []byte
}

// Transcode implements wire.Value.
func (m *SegmentRelayRequest) Transcode(c *wire.Codec) {
	m.Header.Transcode(c)
	wire.ListFunc(c, &m.WitnessKeys, segment.MaxWitnessCount, func(key *signature.PublicKey, c *wire.Codec) {
		c.Fixed(key[:])
	})
	c.Bytes(&m.DataPieces, segment.MaxPieceSize+segment.MaxWitnessCount)
}

// SignedAcknowledgement is a witness's answer to the SegmentPiece of a worker. It signs
// segment.ComputeAcknowledgementDigest.
type SignedAcknowledgement struct{ SegmentSignature }

// SegmentCertificate (from a worker) tells the followers that a segment is witnessed.
type SegmentCertificate struct{ segment.Certificate }
