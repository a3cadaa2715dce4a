// Package query holds the reads of the ledger that no transition needs: listings, the audit log, searches, segments,
// and the recognition of repeated requests. A change in it cannot change how a ledger replays.
package query

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// View adds the queries to a state.View, whose guarantees they share.
type View struct{ state.View }
