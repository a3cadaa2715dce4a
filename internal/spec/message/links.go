package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxReportedLinkCount limits the lists of a LinkReport, a LinkReceipt and a LinkPage.
const MaxReportedLinkCount = 256

// ReportedLink is the highest link that an operator knows of the credential chain with RootDigest.
type ReportedLink struct {
	RootDigest protocol.Digest
	Link       protocol.ChainLink
}

// Transcode implements wire.Value.
func (l *ReportedLink) Transcode(c *wire.Codec) {
	c.Fixed(l.RootDigest[:])
	link := &l.Link
	if protocol.TranscodeLink(c, &link); link == nil {
		c.Fail("the reported link is absent")
	} else if c.IsDecoding() {
		l.Link = *link
	}
}

// LinkReport passes an operator's links to the leader of a restored ledger, which may lack them.
type LinkReport struct {
	Links []ReportedLink
}

// Transcode implements wire.Value.
func (m *LinkReport) Transcode(c *wire.Codec) { wire.List(c, &m.Links, MaxReportedLinkCount) }

// LinkReceipt names the links of a LinkReport that the ledger holds, has outranked or rejects as invalid.
type LinkReceipt struct {
	RootDigests []protocol.Digest
}

// Transcode implements wire.Value.
func (m *LinkReceipt) Transcode(c *wire.Codec) {
	wire.ListFunc(c, &m.RootDigests, MaxReportedLinkCount, func(d *protocol.Digest, c *wire.Codec) { c.Fixed(d[:]) })
}

// LinkQuery asks an operator for a LinkAttestation. One whose highest link is below Sequence does not answer.
type LinkQuery struct {
	RootDigest protocol.Digest
	Sequence   uint64
	NonceRoot  protocol.Digest
	// PoolDigest is protocol.ComputePoolDigest of Pool. A round's first query omits Pool, which most operators know.
	PoolDigest protocol.Digest
	Pool       []signature.PublicKey
}

// Transcode implements wire.Value.
func (m *LinkQuery) Transcode(c *wire.Codec) {
	c.Fixed(m.RootDigest[:])
	wire.Uint(c, &m.Sequence)
	c.Fixed(m.NonceRoot[:])
	c.Fixed(m.PoolDigest[:])
	wire.ListFunc(c, &m.Pool, protocol.MaxPoolSize, func(k *signature.PublicKey, c *wire.Codec) { c.Fixed(k[:]) })
}

// LinkAttestation answers the LinkQuery with NonceRoot.
type LinkAttestation struct {
	NonceRoot protocol.Digest
	// Signature is that of ChainLink.ComputeAttestationDigest, for the operator's highest link.
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (m *LinkAttestation) Transcode(c *wire.Codec) {
	c.Fixed(m.NonceRoot[:])
	c.Fixed(m.Signature[:])
}
