package operator

import (
	"math"
	"slices"
	"time"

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
	// queriedIndices holds the lowest ledger index that each replica has queried since its last lookahead, or 0. The
	// replicas take turns, and each answers its own, so a compromised one can misdirect no other's.
	queriedIndices [protocol.RefereeCount]uint64
	// nextTurnTimes holds the earliest time of each replica's next lookahead.
	nextTurnTimes [protocol.RefereeCount]time.Duration
	// wasLookahead describes the last request. At most every second one is a lookahead, so the backlog always shrinks.
	wasLookahead bool
	// lookaheadReplica is the replica that was sent the last lookahead.
	lookaheadReplica int
}

// A replica that answers a lookahead after more than pollMargin gets no turn for slowLookaheadFactor times the excess.
const slowLookaheadFactor = 10

func (l *lookahead) requestLookahead(replica int, index uint64) {
	if queried := &l.queriedIndices[replica]; !l.hasEndedBacklog && (*queried == 0 || index < *queried) {
		*queried = index
	}
}

// getSource returns the replica that must answer the current request.
func (s *outcomeStream) getSource() int {
	if s.wasLookahead {
		return s.lookaheadReplica
	}
	return s.replica
}

// sendLookahead sends a lookahead in place of request, which continues at the cursor, and reports whether one was due.
func (s *outcomeStream) sendLookahead(request *message.CertifiedOutcomeRequest) bool {
	if s.wasLookahead {
		s.wasLookahead = false
		return false
	}
	n := s.node
	for offset := range protocol.RefereeCount {
		replica := (s.lookaheadReplica + 1 + offset) % protocol.RefereeCount
		if n.loop.Now() < s.nextTurnTimes[replica] || s.checkReplica(replica) != nil || !n.link.IsConnected(replica) {
			continue
		}
		// The queried index is unverified, and an honest replica cannot answer for one beyond its ledger.
		start := min(s.queriedIndices[replica], request.PinnedSize)
		if s.queriedIndices[replica] = 0; start <= request.After+1 {
			continue
		}
		// A replica answers an audit at once. The ID differs from the hedged ones, and preserves the stream's batch size.
		request.After, request.AcceptsAbbreviated, request.Audit = start-1, false, &message.OutcomeAudit{Limit: math.MaxInt64}
		request.StreamID += 2 * (protocol.RefereeCount + 1)
		*s.request, s.relay, s.wasLookahead, s.lookaheadReplica = request.OutcomeRequest, signature.PublicKey{}, true, replica
		n.options.Sender.Send(n.options.Genesis.Referees[replica].Key, request)
		s.transfer.scheduleTimeout(n, &s.timer, replica, request.ComputePollTimeout()+pollMargin, func() {
			s.chargeLookahead()
			s.sendRequest()
		})
		return true
	}
	return false
}

// chargeLookahead follows the answer to a lookahead, or its timeout.
func (s *outcomeStream) chargeLookahead() {
	now := s.node.loop.Now()
	s.nextTurnTimes[s.lookaheadReplica] = now + slowLookaheadFactor*max(now-s.requestTime-pollMargin, 0)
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
