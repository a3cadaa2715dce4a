package validity

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Confirmed is a statement about the ledger's state that record.CertificationQuorum replicas have each found true.
// An inclusion proof cannot show that, since a later record may have changed the state.
type Confirmed[S any] struct{ statement S }

// GetStatement returns the content.
func (c *Confirmed[S]) GetStatement() S { return c.statement }

// ConfirmationSet collects the confirmations of one statement.
type ConfirmationSet[S any] struct {
	statement S
	replicas  protocol.IndexSet
}

// NewConfirmationSet returns an empty set.
func NewConfirmationSet[S any](statement S) *ConfirmationSet[S] {
	return &ConfirmationSet[S]{statement: statement}
}

// AddConfirmation counts a confirmation from the authenticated link of replica. It returns nil below the quorum.
func (s *ConfirmationSet[S]) AddConfirmation(replica int) *Confirmed[S] {
	s.replicas.Add(protocol.Index(replica + 1))
	if s.replicas.Count() < record.CertificationQuorum {
		return nil
	}
	return &Confirmed[S]{s.statement}
}
