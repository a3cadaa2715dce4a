package operator

import (
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// lookahead is the part of an outcomeStream that stores new keys ahead of a backlog, because their clients wait for the
// receipts. The cursor does not move, so the stream later applies and audits those outcomes, as after a rewind.
type lookahead struct {
	// hasEndedBacklog is set once the stream has caught up after a start, a rewind or a change of its link. A stream that
	// is merely overloaded must not process outcomes twice.
	hasEndedBacklog bool
	// queriedIndex is the lowest ledger index that replicas have queried since the last lookahead, or 0.
	queriedIndex uint64
	// wasLookahead describes the last request. At most every second one is a lookahead, so the backlog always shrinks.
	wasLookahead bool
}

func (l *lookahead) requestLookahead(index uint64) {
	if !l.hasEndedBacklog && (l.queriedIndex == 0 || index < l.queriedIndex) {
		l.queriedIndex = index
	}
}

// applyLookahead changes request, which continues at the cursor, into a lookahead if one is due.
func (s *outcomeStream) applyLookahead(request *message.CertifiedOutcomeRequest) {
	if s.wasLookahead {
		s.wasLookahead = false
		return
	}
	// The queried index is unverified, and an honest replica cannot answer for one beyond its ledger.
	start := min(s.queriedIndex, request.PinnedSize)
	s.queriedIndex = 0
	if start <= request.After+1 {
		return
	}
	// A replica answers an audit at once. The ID differs from the hedged ones, and preserves the stream's batch size.
	request.After, request.AcceptsAbbreviated, request.Audit = start-1, false, &message.OutcomeAudit{Limit: math.MaxInt64}
	request.StreamID += 2 * (protocol.RefereeCount + 1)
	*s.request, s.relay, s.wasLookahead = request.OutcomeRequest, signature.PublicKey{}, true
}

// commitLookahead stores only first generations, since a reshare can depend on earlier outcomes. The pinned checkpoint
// of progress must contain them, or the operator would not notice their loss.
func (s *outcomeStream) commitLookahead(progress sharestore.Progress, derivations []*derivation) {
	n := s.node
	derivations = slices.DeleteFunc(derivations, func(d *derivation) bool {
		return d.entry == nil || d.entry.Generation > 0 || d.err != nil && d.entry.State == sharestore.StateLost
	})
	if !n.updateShares(func(t *sharestore.Transaction) error {
		t.Progress = progress
		s.storeCertification(t)
		for _, d := range derivations {
			if err := n.storeDerivation(t, d); err != nil {
				return err
			}
		}
		return nil
	}) {
		return
	}
	n.sendStorageReceipt(derivations)
	clear(s.sentRequests[:])
	s.sendRequest()
	n.startRecovery()
}
