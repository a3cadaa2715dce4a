package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// The leader verifies one certificate per localVerificationInterval itself, in bursts of up to
	// localVerificationBurst. That saves a round trip while the load is low. See journal/referee-load.md.
	localVerificationInterval = 100 * time.Millisecond
	localVerificationBurst    = 8
	// verificationTimeout is how long the leader waits for a follower before it verifies the certificate itself.
	verificationTimeout = 250 * time.Millisecond
)

// verificationDispatcher spreads the verification of unanimous certificates over the followers. Replicas
// are trusted not to lie, so the leader proposes a follower's record without verifying it again.
type verificationDispatcher struct {
	*leader
	// pending is indexed by session context.
	pending   map[protocol.Digest]*delegatedVerification
	followers [protocol.RefereeCount]followerLoad // By index in the genesis.
	// lastIndex is that of the follower that was chosen last.
	lastIndex int
	// localFullTime is when the token bucket of local verifications is full again.
	localFullTime time.Duration
}

type followerLoad struct {
	pendingCount int
	// isUnresponsive is set from a timeout until the follower's next response or report.
	isUnresponsive bool
}

type delegatedVerification struct {
	follower *followerLoad
	timer    eventloop.Timer
	// finish receives nil if the follower supplied no record.
	finish func(*protocol.KeyRecord)
}

func newVerificationDispatcher(l *leader) *verificationDispatcher {
	return &verificationDispatcher{leader: l, pending: make(map[protocol.Digest]*delegatedVerification)}
}

// delegateVerification implements dispute.ArbiterConfig.DelegateVerification.
func (d *verificationDispatcher) delegateVerification(session *protocol.Session, certificate *protocol.Certificate, done func(*protocol.KeyRecord)) {
	index, found := d.chooseFollower()
	if !found || d.pending[session.Context] != nil || d.acquireLocalToken() {
		done(nil)
		return
	}
	d.lastIndex = index
	follower := &d.followers[index]
	follower.pendingCount++
	d.pending[session.Context] = &delegatedVerification{follower: follower, finish: done, timer: d.loop.Schedule(verificationTimeout, func() {
		follower.isUnresponsive = true
		d.finishVerification(session.Context, nil)
	})}
	d.sendMessage(d.genesis.Referees[index].Key, &message.VerificationRequest{Descriptor: *session.Descriptor, Certificate: *certificate})
}

func (d *verificationDispatcher) acquireLocalToken() bool {
	now := d.loop.Now()
	fullTime := max(d.localFullTime, now) + localVerificationInterval
	if d.settings.AssumeHighLoad || fullTime-now > localVerificationBurst*localVerificationInterval {
		return false
	}
	d.localFullTime = fullTime
	return true
}

// chooseFollower returns the responsive follower with the fewest pending verifications, and breaks ties round-robin.
func (d *verificationDispatcher) chooseFollower() (chosen int, found bool) {
	for offset := range protocol.RefereeCount {
		index := (d.lastIndex + 1 + offset) % protocol.RefereeCount
		follower := &d.followers[index]
		if d.replicaReports[index] != nil && !follower.isUnresponsive && (!found || follower.pendingCount < d.followers[chosen].pendingCount) {
			chosen, found = index, true
		}
	}
	return chosen, found
}

func (d *verificationDispatcher) markResponsive(id replication.ReplicaID) {
	d.followers[id-1].isUnresponsive = false
}

// handleResponse accepts the record of any follower: a late or repeated one is as valid as the awaited one.
func (d *verificationDispatcher) handleResponse(from replication.ReplicaID, response *message.VerificationResponse) {
	d.markResponsive(from)
	d.finishVerification(response.Context, response.Record)
}

func (d *verificationDispatcher) finishVerification(context protocol.Digest, record *protocol.KeyRecord) {
	verification := d.pending[context]
	if verification == nil || d.isEnded {
		return
	}
	delete(d.pending, context)
	verification.timer.Stop()
	verification.follower.pendingCount--
	if record != nil {
		d.counters.DelegatedVerifications++
	}
	verification.finish(record)
}

func (n *Node) handleVerificationRequest(requester signature.PublicKey, request *message.VerificationRequest) {
	response := new(message.VerificationResponse)
	n.loop.Offload(func() {
		// Without a record, the leader repeats the verification and logs the error.
		if session, err := protocol.NewSession(&request.Descriptor); err != nil {
			response.Context = request.Descriptor.ComputeContext()
		} else {
			response.Context = session.Context
			response.Record, _ = dispute.BuildUnanimousRecord(session, &request.Certificate, n.vrfKey)
		}
	}, func() {
		if !n.isStopped {
			n.sendMessage(requester, response)
		}
	})
}
