package outcomes

import (
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// The cache covers four batch intervals at 1,000 keys a second, and an operator's switch to another replica.
const (
	maxCachedSessionCount = 2048
	maxCachedSessionAge   = 10 * time.Second
	maxCachedClaimBytes   = 64 << 10
)

// claimCache lets the members of a recently closed session share one encoding of each form of its claim. It is safe for
// concurrent use.
type claimCache struct {
	mutex        sync.Mutex
	byCloseIndex map[uint64]*cachedSession
	// sessions is in ledger order.
	sessions []*cachedSession
}

type cachedSession struct {
	closed    *state.ClosedSession
	closeTime time.Duration
	hints     protocol.DecodingHints
	// expanders are the members that can use the result of abbreviate, which releases the record.
	expanders  protocol.IndexSet
	abbreviate func() []byte
	// mutex guards fullClaim, which is nil until a member has needed it.
	mutex     sync.Mutex
	fullClaim []byte
}

func newClaimCache() *claimCache { return &claimCache{byCloseIndex: make(map[uint64]*cachedSession)} }

// addSession takes the result of a closing record, and evicts the oldest sessions.
func (c *claimCache) addSession(result *state.Result, now time.Duration) {
	session := &cachedSession{closed: result.ClosedSession, closeTime: now, hints: copyHints(result)}
	if issue, isIssue := result.Command.Body.(*record.Issue); isIssue {
		index, entry := result.Index, result.Command.Record
		session.expanders = issue.ListAcknowledgingMembers(len(session.closed.Members))
		session.abbreviate = sync.OnceValue(func() []byte { return wire.Encode(record.AbbreviateClaim(index, &entry)) })
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byCloseIndex[result.Index], c.sessions = session, append(c.sessions, session)
	for len(c.sessions) > maxCachedSessionCount || now-c.sessions[0].closeTime > maxCachedSessionAge {
		delete(c.byCloseIndex, c.sessions[0].closed.CloseIndex)
		c.sessions[0], c.sessions = nil, c.sessions[1:]
	}
}

func (c *claimCache) findSession(closeIndex uint64) *cachedSession {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byCloseIndex[closeIndex]
}

// readClaim returns the encoded record.OutcomeClaim of a closed session for the operator of r.
func (r *batchRead) readClaim(listed listedOutcome) ([]byte, error) {
	if session := r.cache.findSession(listed.closeIndex); session != nil {
		member := state.FindMember(session.closed.Members, r.operator)
		hasHeaders := member != 0 && session.expanders.Contains(member) && listed.closeIndex >= r.request.HistorySize
		if hasHeaders && r.request.AcceptsAbbreviated {
			return session.abbreviate(), nil
		}
		session.mutex.Lock()
		defer session.mutex.Unlock()
		if session.fullClaim != nil {
			return session.fullClaim, nil
		}
		claim, err := readFullClaim(r.view, listed.openIndex, session.hints)
		if err == nil && len(claim) <= maxCachedClaimBytes {
			session.fullClaim = claim
		}
		return claim, err
	}
	return readFullClaim(r.view, listed.openIndex, nil)
}

// copyHints returns those of the key that result has issued, or nil. The original keeps its whole command in memory.
func copyHints(result *state.Result) protocol.DecodingHints {
	if issue, isIssue := result.Command.Body.(*record.Issue); isIssue {
		return slices.Clone(issue.Key.Hints)
	}
	return nil
}

func readFullClaim(view Ledger, openIndex uint64, hints protocol.DecodingHints) ([]byte, error) {
	outcome, err := view.GetOutcome(openIndex)
	if err != nil {
		return nil, err
	}
	return encodeClaim(view, outcome, hints)
}
