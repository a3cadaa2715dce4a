package message

import "github.com/fuller-keyforge/keyforge/internal/spec/wire"

const maxStatementSize = 1 << 10

// StatementQuery asks a replica whether its own ledger confirms what another one has told the sender.
type StatementQuery struct {
	// QueryID is random, so that a confirmation is no older than the query.
	QueryID [8]byte
	// Statement is the encoding of a message: the sender's Registration, an EvidenceSettled, or a LateHeader that
	// is said to be settled.
	Statement []byte
}

// Transcode implements wire.Value.
func (m *StatementQuery) Transcode(c *wire.Codec) {
	c.Fixed(m.QueryID[:])
	c.Bytes(&m.Statement, maxStatementSize)
}

// StatementConfirmation responds to a StatementQuery whose statement is true. A false one gets no response.
type StatementConfirmation struct {
	QueryID [8]byte
}

// Transcode implements wire.Value.
func (m *StatementConfirmation) Transcode(c *wire.Codec) { c.Fixed(m.QueryID[:]) }
