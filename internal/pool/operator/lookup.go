package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// queryRetryInterval is how long a replica has to answer before the next one is also asked.
	queryRetryInterval = 250 * time.Millisecond
	// leaderTimeout is how long a lookup with a fallback waits for a leader. It covers several redials.
	leaderTimeout  = time.Second
	fetchTimeout   = 5 * time.Second
	maxLookupCount = 4096
)

// Share is a decrypted share with its description.
type Share struct {
	*sharestore.Entry
	Value group.Scalar
	// IsUnconfirmed and OtherGenerations are set only by ExportShare. control.Share describes them.
	IsUnconfirmed    bool
	OtherGenerations []*Share
}

// ShareCallback receives a share or the reason why there is none. It runs inside the loop, and may
// run before the call that registered it returns.
type ShareCallback func(*Share, error)

// lookup is a request that waits for a key's current record. Its result is never stored, so that
// the outcome stream alone orders the writes to the share store.
type lookup struct {
	publicKey []byte
	// requiredCount is the number of replicas whose answers complete the lookup.
	requiredCount int
	// challenge, unless nil, replaces requiredCount: the lookup needs that session's outcome, or the answer of the
	// replica with the index challenger. No other replica can then make the operator admit a loss.
	challenge  *message.PossessionChallenge
	challenger int
	// hasFallback ends the lookup after leaderTimeout unless a leader is known.
	hasFallback bool
	// done runs once the lookup is complete or has timed out.
	done func()
	// outcome is the latest of those that responders have sent, or nil.
	outcome    *validity.Outcome
	responders []int
	// pin, unless its size is 0, is a checkpoint of the operator. A certified outcome can be of any branch, so only
	// what pin provably contains may delete a share.
	pin record.Checkpoint
	// pinnedOutcome is the latest of the responders' outcomes that pin contains, or nil.
	pinnedOutcome *protocol.Outcome
	// successor, unless zero, is a record to prove. isSuccessorPinned is set if pin contains it.
	successor         sharestore.Successor
	isSuccessorPinned bool
	// switchCount is that of the recoveryState at the start.
	switchCount int

	queryID   [8]byte
	startTime time.Duration
	replica   int
	timer     eventloop.Timer
}

func (l *lookup) isComplete() bool {
	if l.challenge != nil {
		return l.isChallenged(l.outcome) || slices.Contains(l.responders, l.challenger)
	}
	return len(l.responders) >= l.requiredCount
}

func (l *lookup) isChallenged(outcome *validity.Outcome) bool {
	return l.challenge != nil && outcome != nil && outcome.GetOutcome().Descriptor.SessionID == l.challenge.SessionID
}

// readShare returns the stored share of a key, or nil if there is none that the key file decrypts.
func (n *Node) readShare(publicKey []byte) *Share {
	entry, err := n.shares.GetEntry(publicKey)
	if err != nil {
		n.stopOnError(err)
	}
	if entry == nil {
		return nil
	}
	return n.epochs.set.openShare(entry)
}

// openShare returns the share in entry, or nil if there is none that the set decrypts.
func (s epochSet) openShare(entry *sharestore.Entry) *Share {
	keyring := s.findKeyring(entry.Epoch)
	if keyring == nil {
		return nil
	}
	value, err := entry.OpenShare(keyring)
	if err != nil {
		return nil
	}
	return &Share{Entry: entry, Value: value}
}

// fetchShare reports the share of the generation that one replica names, or the stored share if none answers.
func (n *Node) fetchShare(publicKey []byte, callback ShareCallback) {
	l := &lookup{publicKey: publicKey, requiredCount: 1}
	l.done = func() { n.resolveLookup(l, callback) }
	n.startLookup(l)
}

func (n *Node) startLookup(l *lookup) {
	if n.countLookups(l) >= maxLookupCount {
		l.done()
		return
	}
	if _, err := io.ReadFull(n.options.Random, l.queryID[:]); err != nil {
		n.stopOnError(fmt.Errorf("generate a query ID: %w", err))
		return
	}
	l.startTime, l.replica, l.switchCount = n.loop.Now(), n.stream.replica, n.recoveries.switchCount
	n.lookups = append(n.lookups, l)
	n.continueLookup(l)
}

// countLookups counts the lookups with the requester of l, so that one replica cannot crowd out another's.
func (n *Node) countLookups(l *lookup) (count int) {
	for _, other := range n.lookups {
		if (other.challenge == nil) == (l.challenge == nil) && other.challenger == l.challenger {
			count++
		}
	}
	return count
}

// continueLookup ends the lookup, or asks the next replica.
func (n *Node) continueLookup(l *lookup) {
	eventloop.StopTimer(l.timer)
	timeout := fetchTimeout
	if _, hasLeader := n.link.GetLeader(); l.hasFallback && !hasLeader {
		timeout = leaderTimeout
	}
	if l.isComplete() || n.loop.Now() >= l.startTime+timeout {
		n.lookups = slices.DeleteFunc(n.lookups, func(other *lookup) bool { return other == l })
		l.done()
		return
	}
	replica, found := n.stream.findReplica(l.replica)
	retryDelay := queryRetryInterval
	if l.challenge != nil { // Otherwise one replica's challenges could exhaust the operator's query budget at the others.
		elapsed := n.loop.Now() - l.startTime // Each query waits behind the earlier ones, so the delay doubles.
		replica, retryDelay = l.challenger, max(min(elapsed, timeout-elapsed), retryDelay)
	}
	if found {
		n.options.Sender.Send(n.options.Genesis.Referees[replica].Key, &message.CertifiedOutcomeQuery{
			OutcomeQuery: message.OutcomeQuery{QueryID: l.queryID, PublicKey: l.publicKey}, PinnedSize: l.pin.Size,
			ProvenIndex: l.successor.LedgerIndex})
		l.replica = replica + 1
	}
	l.timer = n.loop.Schedule(retryDelay, func() { n.continueLookup(l) })
}

func (n *Node) handleOutcomeResponse(replica int, response *message.CertifiedOutcomeResponse) {
	index := slices.IndexFunc(n.lookups, func(l *lookup) bool { return l.queryID == response.QueryID })
	if index < 0 || slices.Contains(n.lookups[index].responders, replica) {
		return
	}
	l := n.lookups[index]
	certified, err := n.verifyOutcomeResponse(response)
	if err != nil {
		return // The next replica is asked after queryRetryInterval.
	}
	extendsPin := l.pin.Size > 0 && response.Checkpoint.VerifyConsistency(&l.pin, response.ConsistencyProof) == nil
	if certified != nil {
		outcome := certified.GetOutcome()
		if outcome.Record == nil || !bytes.Equal(outcome.Record.PublicKey, l.publicKey) {
			return
		}
		if l.outcome == nil || l.isChallenged(certified) || outcome.LedgerIndex > l.outcome.GetOutcome().LedgerIndex {
			l.outcome = certified
		}
		if extendsPin && outcome.LedgerIndex < l.pin.Size &&
			(l.pinnedOutcome == nil || outcome.LedgerIndex > l.pinnedOutcome.LedgerIndex) {
			l.pinnedOutcome = outcome
		}
	}
	if index := l.successor.LedgerIndex; extendsPin && 0 < index && index < l.pin.Size &&
		response.Checkpoint.VerifyDigestInclusion(index, l.successor.EntryDigest, response.InclusionProof) == nil {
		l.isSuccessorPinned = true
	}
	l.responders = append(l.responders, replica)
	n.continueLookup(l)
}

// followsPin reports whether the operator still follows the branch of l.pin.
func (n *Node) followsPin(l *lookup) bool {
	return l.switchCount == n.recoveries.switchCount && n.checkBranch() == nil
}

// matchesOutcome checks the share against the recorded commitments. The session ID does not identify a
// sharing: a ledger that was restored from a stale backup repeats a lost reshare under the same one.
func (s *Share) matchesOutcome(outcome *protocol.Outcome) bool {
	session, err := protocol.NewSession(&outcome.Descriptor)
	if err != nil || outcome.Record == nil || session.SessionID != s.SessionID || session.Curve != s.Curve {
		return false
	}
	commitments, err := session.DecodeCommitments(&outcome.Record.Transcript)
	return err == nil && commitments.VerifyShare(session.Group, int(s.Index), s.Value)
}

// resolveLookup reports the share of the outcome that a lookup has found, or the stored share if it has found none.
func (n *Node) resolveLookup(l *lookup, callback ShareCallback) {
	publicKey, certified, stored := l.publicKey, l.outcome, n.readShare(l.publicKey)
	switch {
	case stored != nil && (certified == nil || stored.matchesOutcome(certified.GetOutcome())):
		callback(stored, nil)
		return
	case certified == nil && !l.isComplete():
		callback(nil, fmt.Errorf("%w: no share of key %x is stored, and the referee does not answer",
			control.ErrUnavailable, publicKey))
		return
	case certified == nil:
		callback(nil, fmt.Errorf("%w: the ledger has no key %x; expected a public key as `keyforge key get` prints it",
			control.ErrNotFound, publicKey))
		return
	}
	outcome := certified.GetOutcome()
	var d *derivation
	epochs := n.epochs.set
	n.loop.Offload(func() { d = deriveShare(certified, nil, n.signingKey, epochs) }, func() {
		switch {
		// A restored ledger can also name a superseded generation, whose epoch secret may be erased.
		case d.share == nil && stored != nil && outcome.Descriptor.Generation < stored.Generation:
			callback(stored, nil)
		case d.entry == nil:
			callback(nil, fmt.Errorf("%w: this operator is not in the current committee of key %x", control.ErrNotFound,
				publicKey))
		case d.entry.State == sharestore.StateRecovering:
			callback(nil, fmt.Errorf("%w: the share of key %x is being decrypted from its justifications; retry in a minute",
				control.ErrUnavailable, publicKey))
		case errors.Is(d.err, errMissingEpoch) && n.isEpochErased(d.entry.Epoch):
			callback(nil, fmt.Errorf("%w: the share of key %x was erased after its vault was closed or reshared: %w",
				control.ErrNotFound, publicKey, d.err))
		case d.err != nil:
			callback(nil, fmt.Errorf("cannot derive the share of key %x: %w", publicKey, d.err))
		default:
			if err := n.shares.InheritPin(d.entry, outcome.Descriptor.VaultHash); err != nil {
				n.stopOnError(err)
				callback(nil, err)
				return
			}
			callback(&Share{Entry: d.entry, Value: d.share}, nil)
		}
	})
}
