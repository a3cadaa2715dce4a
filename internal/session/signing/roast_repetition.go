package signing

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// roastRepetition defers a repeated assignment until the earlier run is known to be stalled, and not just slow: a
// threshold of holders has returned receipts, and no request has followed their queries. With fewer receipts, a new run
// would fail too.
type roastRepetition struct {
	// deferred is the latest such assignment, or nil.
	deferred *message.SigningAssignment
	guard    message.ResendGuard
	receipts protocol.IndexSet
}

// roastRequestID identifies the assignments that one signature answers.
type roastRequestID struct {
	leader              signature.PublicKey
	authorizationDigest protocol.Digest
	sessionID           protocol.SessionID
}

func newROASTRequestID(leader signature.PublicKey, assignment *message.SigningAssignment) roastRequestID {
	return roastRequestID{leader, assignment.Request.Context.AuthorizationDigest, assignment.Request.Context.SessionID}
}

// assignROASTRun starts a run, or defers the assignment in favor of one with the same request and holders.
func (c *Coordinator) assignROASTRun(leader signature.PublicKey, assignment *message.SigningAssignment) error {
	r := c.latestROASTRuns[newROASTRequestID(leader, assignment)]
	if r == nil || !slices.Equal(r.Holders, assignment.Holders) {
		return c.startROASTRun(leader, assignment)
	}
	r.deferred = assignment
	query := &message.SigningQuery{RunID: r.Request.RunID, Mark: r.guard.RecordQuery()}
	for index := range listPresentHolders(r.Holders).All() {
		c.config.Sender.Send(r.Holders[index-1], query)
	}
	return nil
}

// recordRequests must accompany the start of each attempt.
func (r *roastRun) recordRequests() {
	r.guard.RecordCopy()
	r.receipts = 0
}

func (r *roastRun) handleReceipt(holder protocol.Index, receipt *message.SigningReceipt) {
	if r.isFinished || r.deferred == nil || !r.guard.AllowsResend(receipt.Mark) {
		return
	}
	if r.receipts.Add(holder); r.receipts.Count() < r.session.Threshold {
		return
	}
	assignment := r.deferred
	r.deferred = nil
	if err := r.startROASTRun(r.leader, assignment); err != nil {
		r.config.Logger.Warn("refused a signing assignment", "error", err)
	}
}
