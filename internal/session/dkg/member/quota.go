package member

import (
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
)

const (
	maxMemberSessions = dkg.MaxMemberSessions
	// maxCulpritCount bounds the culprits that one quota's sessions put into the outbox before their outcomes.
	maxCulpritCount = 256
)

// replicaQuota accounts for the sessions that one replica and its workers have sent. A descriptor needs only one
// signature, so a replica can invent sessions, and dealers that no verdict ever settles.
type replicaQuota struct {
	sessionCount int
	queryLimiter *rate.Limiter
	culprits     map[signature.PublicKey]bool
}

func (q *replicaQuota) admitCulprit(culprit signature.PublicKey) bool {
	if q.culprits == nil {
		q.culprits = make(map[signature.PublicKey]bool)
	}
	if len(q.culprits) < maxCulpritCount {
		q.culprits[culprit] = true
	}
	return q.culprits[culprit]
}
