package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ClosingReport gives the leader a replica's signature of a step.
type ClosingReport struct {
	Step     record.ClosingStep
	Approval protocol.Approval
}

// Transcode implements wire.Value.
func (m *ClosingReport) Transcode(c *wire.Codec) {
	m.Step.Transcode(c)
	m.Approval.Transcode(c)
}

// ReopeningNotice gives another replica a tenant's request to reopen a vault, which the sender's ledger lacks.
type ReopeningNotice struct {
	record.RequestClosing
}

// ClosedKeyQuery asks a replica for a ClosedKeyProof. It has no response unless the key's vault is closed.
type ClosedKeyQuery struct {
	PublicKey []byte
}

// Transcode implements wire.Value.
func (m *ClosedKeyQuery) Transcode(c *wire.Codec) { c.Bytes(&m.PublicKey, maxPublicKeySize) }

// ClosedKeyProof holds the record.AdvanceClosing that closed a vault, with record.ErasureQuorum signatures.
type ClosedKeyProof struct {
	record.CertifiedEntry
}
