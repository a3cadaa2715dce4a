// Package dispute is the referee's part in disputed sessions. A Runner on each replica runs the disputes that the
// leader assigns to it, and a Judge turns evidence into verdicts. They share no state.
package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ProposalRetryDelay separates a failed proposal from the next attempt.
const ProposalRetryDelay = 20 * time.Millisecond

// AbortReason says why a session ended without a key. No reason is an offense.
type AbortReason uint8

// Reasons for an abort.
const (
	// AbortTooFewDealers means that fewer than t dealers qualified in time.
	AbortTooFewDealers AbortReason = iota + 1
	// AbortMemberOffline means that a new draw is cheaper: more than f members went offline, or one did while disputes
	// were at their limit.
	AbortMemberOffline
	// AbortInvalidKey means that the qualified dealings sum to no valid key, which takes more than f faulty members.
	AbortInvalidKey
)

// Abort describes a session that ends without a key.
type Abort struct {
	Reason AbortReason
	// Headers are the verified headers that the leader holds, in ascending index order.
	Headers []protocol.Header
	// MissingDealers sent no dealing or no requested justification, and MissingMembers no acknowledgement.
	MissingDealers, MissingMembers protocol.IndexSet
}
