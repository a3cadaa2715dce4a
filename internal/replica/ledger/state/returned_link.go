package state

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A link that an operator returns after a recovery has an odd record time, and one that its tenant submits an even one.
// The record has no field for that, and no ledger rule depends on it. A leader of release 36c4681 also gives a tenant's
// link an odd time, after which the tenant's next confirmation signs one needless link.

// NewReturnedLinkCommand is NewCommand for a link that an operator has returned.
func NewReturnedLinkCommand(now time.Time, link *record.ExtendChain) *Command {
	return &Command{Record: record.Record{Time: record.NewTimestamp(now) | 1, Body: link}}
}

// IsReturnedLinkTime reports whether a record.ExtendChain with recordTime may stem from NewReturnedLinkCommand.
func IsReturnedLinkTime(recordTime record.Timestamp) bool { return recordTime%2 == 1 }
