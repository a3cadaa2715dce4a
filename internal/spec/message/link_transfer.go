package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// LinkPageRequest asks a replica to send a LinkPageQuery to other operators, for the sender.
type LinkPageRequest struct {
	Cursor protocol.Digest
}

// Transcode implements wire.Value.
func (m *LinkPageRequest) Transcode(c *wire.Codec) { c.Fixed(m.Cursor[:]) }

// LinkPageQuery asks an operator for a LinkPage.
type LinkPageQuery struct {
	Recipient protocol.Admission
	Cursor    protocol.Digest
}

// Transcode implements wire.Value.
func (m *LinkPageQuery) Transcode(c *wire.Codec) {
	m.Recipient.Transcode(c)
	c.Fixed(m.Cursor[:])
}

// LinkPage is an operator's statement of the highest links that it has held after the admission of Recipient.
type LinkPage struct {
	Recipient signature.PublicKey
	// Links holds the chains whose root digests exceed Cursor, in ascending order. Only a last page has fewer than
	// MaxReportedLinkCount.
	Cursor    protocol.Digest
	Links     []ReportedLink
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (m *LinkPage) Transcode(c *wire.Codec) {
	c.Fixed(m.Recipient[:])
	c.Fixed(m.Cursor[:])
	wire.List(c, &m.Links, MaxReportedLinkCount)
	c.Fixed(m.Signature[:])
}

// ComputeDigest returns what the page's author signs.
func (m *LinkPage) ComputeDigest(clusterID protocol.ClusterID) protocol.Digest {
	return protocol.ComputeDigest("link-page", clusterID[:], m.Recipient[:], m.Cursor[:],
		wire.Encode(&LinkReport{Links: m.Links}))
}

// RelayedLinkPage delivers a LinkPage to its recipient.
type RelayedLinkPage struct {
	Author protocol.Admission
	Page   LinkPage
}

// Transcode implements wire.Value.
func (m *RelayedLinkPage) Transcode(c *wire.Codec) {
	m.Author.Transcode(c)
	m.Page.Transcode(c)
}
