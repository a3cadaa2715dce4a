package dkg

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// unresponsiveSessionCount is the number of consecutive sessions that an unresponsive operator has left unanswered.
const unresponsiveSessionCount = 3

// ResponseTracker holds, by operator, the times of the first requests since its last answer.
type ResponseTracker map[signature.PublicKey][]time.Duration

// RecordRequest counts one session in which operator has been asked at now or earlier, and has not answered yet.
func (t ResponseTracker) RecordRequest(operator signature.PublicKey, now time.Duration) {
	if len(t[operator]) < unresponsiveSessionCount {
		t[operator] = append(t[operator], now)
	}
}

// RecordAnswer takes an answer in any session, and reports whether operator had unanswered requests.
func (t ResponseTracker) RecordAnswer(operator signature.PublicKey) bool {
	_, found := t[operator]
	delete(t, operator)
	return found
}

// SelectUnresponsive returns the operators of committee that answered none of their last three sessions within
// MaxMemberWait. If they exceed faultLimit, the observer's own links are the likelier cause, and it returns none.
func (t ResponseTracker) SelectUnresponsive(
	committee []protocol.Member, faultLimit int, now time.Duration,
) protocol.IndexSet {
	if len(t) == 0 {
		return 0
	}
	unresponsive := SelectIndices(committee, func(operator signature.PublicKey) bool {
		times := t[operator]
		return len(times) == unresponsiveSessionCount && now-times[len(times)-1] >= MaxMemberWait
	})
	if unresponsive.Count() > faultLimit {
		return 0
	}
	return unresponsive
}
