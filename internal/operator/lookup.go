package operator

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/validity"
)

const (
	// queryRetryInterval is how long a replica has to answer before the next one is also asked.
	queryRetryInterval = 250 * time.Millisecond
	// refreshTimeout is how long an export waits for the referee when it can fall back on a stored share.
	refreshTimeout = time.Second
	fetchTimeout   = 5 * time.Second
	maxLookupCount = 4096
)

// Share is a decrypted share with its description.
type Share struct {
	*sharestore.Entry
	Value group.Scalar
}

// ShareCallback receives a share or the reason why there is none. It runs inside the loop, and may
// run before the call that registered it returns.
type ShareCallback func(*Share, error)

// lookup is a request that waits for a key's current record. Its result is never stored, so that
// the outcome stream alone orders the writes to the share store.
type lookup struct {
	queryID   [8]byte
	publicKey []byte
	callback  ShareCallback
	deadline  time.Duration
	replica   int
	timer     eventloop.Timer
}

// ExportShare reports the share of the current generation of a key. It asks the referee which
// generation that is, and reports the stored share if the referee does not answer.
func (n *Node) ExportShare(publicKey []byte, callback ShareCallback) {
	stored := n.readShare(publicKey)
	if stored == nil {
		n.fetchShare(publicKey, fetchTimeout, callback)
	} else if _, hasLeader := n.link.GetLeader(); hasLeader {
		n.fetchShare(publicKey, refreshTimeout, callback)
	} else {
		callback(stored, nil)
	}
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

func (n *Node) fetchShare(publicKey []byte, timeout time.Duration, callback ShareCallback) {
	if len(n.lookups) >= maxLookupCount {
		callback(nil, fmt.Errorf("%w: %d key records are being fetched", control.ErrUnavailable, maxLookupCount))
		return
	}
	l := &lookup{publicKey: publicKey, callback: callback, deadline: n.loop.Now() + timeout, replica: n.stream.replica}
	if _, err := io.ReadFull(n.options.Random, l.queryID[:]); err != nil {
		callback(nil, fmt.Errorf("%w: generate a query ID: %w", control.ErrUnavailable, err))
		return
	}
	n.lookups = append(n.lookups, l)
	n.sendQuery(l)
}

func (n *Node) sendQuery(l *lookup) {
	if n.loop.Now() >= l.deadline {
		n.lookups = slices.DeleteFunc(n.lookups, func(other *lookup) bool { return other == l })
		if stored := n.readShare(l.publicKey); stored != nil {
			l.callback(stored, nil)
		} else {
			l.callback(nil, fmt.Errorf("%w: no share of key %x is stored, and the referee does not answer",
				control.ErrUnavailable, l.publicKey))
		}
		return
	}
	if replica, found := n.stream.findReplica(l.replica); found {
		n.options.Sender.Send(n.options.Genesis.Referees[replica].Key, &message.CertifiedOutcomeQuery{QueryID: l.queryID,
			PublicKey: l.publicKey})
		l.replica = replica + 1
	}
	l.timer = n.loop.Schedule(queryRetryInterval, func() { n.sendQuery(l) })
}

func (n *Node) handleOutcomeResponse(response *message.CertifiedOutcomeResponse) {
	index := slices.IndexFunc(n.lookups, func(l *lookup) bool { return l.queryID == response.QueryID })
	if index < 0 {
		return
	}
	l := n.lookups[index]
	outcome, err := n.verifyOutcomeResponse(response)
	if err != nil {
		return // The next replica is asked after queryRetryInterval.
	}
	l.timer.Stop()
	n.lookups = slices.Delete(n.lookups, index, index+1)
	n.resolveOutcome(l.publicKey, outcome, l.callback)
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

func (n *Node) resolveOutcome(publicKey []byte, certified *validity.Outcome, callback ShareCallback) {
	var outcome *protocol.Outcome
	if certified != nil {
		outcome = certified.GetOutcome()
	}
	stored := n.readShare(publicKey)
	switch {
	// A ledger that was restored from a backup can lack a key.
	case stored != nil && (outcome == nil || stored.matchesOutcome(outcome)):
		callback(stored, nil)
		return
	case outcome == nil || outcome.Record == nil || !bytes.Equal(outcome.Record.PublicKey, publicKey):
		callback(nil, fmt.Errorf("%w: the ledger has no key %x", control.ErrNotFound, publicKey))
		return
	}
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
		case d.err != nil:
			callback(nil, fmt.Errorf("cannot derive the share of key %x: %w", publicKey, d.err))
		default:
			callback(&Share{Entry: d.entry, Value: d.share}, nil)
		}
	})
}
