package coordinator

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// latenessTracker times one overdue request per operator, also beyond the end of its session.
type latenessTracker map[signature.PublicKey]*lateness

type lateness struct {
	// lastDelay is that of the last timed request. It is at least dkg.MaxMemberWait if that had no answer.
	lastDelay time.Duration
	// sessionID and requestTime identify the request that is being timed, if isTiming is set.
	isTiming    bool
	sessionID   protocol.SessionID
	requestTime time.Duration
}

// recordOverdue returns how long the answer to a request of requestTime is worth waiting for.
func (t latenessTracker) recordOverdue(
	operator signature.PublicKey, id protocol.SessionID, requestTime, now time.Duration,
) time.Duration {
	if t[operator] == nil {
		t[operator] = new(lateness)
	}
	l := t[operator]
	if l.isTiming && now-l.requestTime >= dkg.MaxMemberWait {
		l.isTiming, l.lastDelay = false, now-l.requestTime
	}
	if !l.isTiming {
		l.isTiming, l.sessionID, l.requestTime = true, id, requestTime
	}
	if 2*l.lastDelay > dkg.MaxMemberWait { // A session needs two answers.
		return 0
	}
	return max(2*l.lastDelay, dkg.MaxMemberWait/2)
}

func (t latenessTracker) recordAnswer(operator signature.PublicKey, id protocol.SessionID, now time.Duration) {
	if l := t[operator]; l != nil && l.isTiming && l.sessionID == id {
		l.isTiming, l.lastDelay = false, now-l.requestTime
	}
}
