// Package verification spreads the verification of unanimous certificates over the followers. Replicas
// are trusted not to lie, so the leader proposes a follower's record without verifying it again.
package verification

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

const (
	// The leader verifies one certificate per localVerificationInterval itself, in bursts of up to
	// LocalVerificationBurst. That saves a round trip while the load is low. See journal/referee-load.md.
	localVerificationInterval = 100 * time.Millisecond
	// verificationTimeout is how long the leader waits for a follower before it verifies the certificate itself.
	verificationTimeout = 250 * time.Millisecond
)

var delegatedVerificationsMetric = machine.NewMetric("referee_delegated_verifications_total",
	"Certificates that a follower verified for this replica.")

type dispatcher struct {
	*machine.Context
	replicaReports *machine.ReplicaReports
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

// StartDispatcher starts the leader's machine.
func StartDispatcher(c *machine.Context) {
	d := &dispatcher{Context: c, replicaReports: machine.TrackReplicaReports(c),
		pending: make(map[protocol.Digest]*delegatedVerification)}
	machine.HandleEvent(c, d.delegateVerification)
	machine.HandleMessage(c, machine.RoleReplica, d.handleResponse)
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, _ *message.ReplicaReport) {
		d.markResponsive(from)
	})
}

func (d *dispatcher) delegateVerification(request machine.VerificationRequested) {
	session := request.Session
	index, found := d.chooseFollower()
	if !found || d.pending[session.Context] != nil || d.acquireLocalToken() {
		d.Defer(func() { request.Done(nil) })
		return
	}
	d.lastIndex = index
	follower := &d.followers[index]
	follower.pendingCount++
	d.pending[session.Context] = &delegatedVerification{follower: follower, finish: request.Done,
		timer: d.Schedule(verificationTimeout, func() {
			follower.isUnresponsive = true
			d.finishVerification(session.Context, nil)
		})}
	d.Send(d.Genesis.Referees[index].Key, &message.VerificationRequest{Descriptor: *session.Descriptor,
		Certificate: *request.Certificate})
}

func (d *dispatcher) acquireLocalToken() bool {
	now := d.Now()
	fullTime := max(d.localFullTime, now) + localVerificationInterval
	if fullTime-now > time.Duration(d.Settings.Load.LocalVerificationBurst)*localVerificationInterval {
		return false
	}
	d.localFullTime = fullTime
	return true
}

// chooseFollower returns the responsive follower with the fewest pending verifications, and breaks ties round-robin.
func (d *dispatcher) chooseFollower() (chosen int, found bool) {
	for offset := range protocol.RefereeCount {
		index := (d.lastIndex + 1 + offset) % protocol.RefereeCount
		follower := &d.followers[index]
		if d.replicaReports[index] != nil && !follower.isUnresponsive &&
			(!found || follower.pendingCount < d.followers[chosen].pendingCount) {
			chosen, found = index, true
		}
	}
	return chosen, found
}

func (d *dispatcher) markResponsive(follower machine.Peer) {
	d.followers[follower.Index].isUnresponsive = false
}

// handleResponse accepts the record of any follower: a late or repeated one is as valid as the awaited one.
func (d *dispatcher) handleResponse(from machine.Peer, response *message.VerificationResponse) {
	d.markResponsive(from)
	d.finishVerification(response.Context, response.Record)
}

func (d *dispatcher) finishVerification(context protocol.Digest, record *protocol.KeyRecord) {
	verification := d.pending[context]
	if verification == nil {
		return
	}
	delete(d.pending, context)
	verification.timer.Stop()
	verification.follower.pendingCount--
	if record != nil {
		d.RecordMetric(delegatedVerificationsMetric, 1)
	}
	d.Defer(func() { verification.finish(record) })
}

type verifier struct{ *machine.Context }

// StartVerifier starts the machine of every replica.
func StartVerifier(c *machine.Context) {
	machine.HandleMessage(c, machine.RoleReplica, verifier{c}.handleRequest)
}

func (v verifier) handleRequest(from machine.Peer, request *message.VerificationRequest) {
	response := new(message.VerificationResponse)
	v.Offload(func() {
		// Without a record, the leader repeats the verification and logs the error.
		if session, err := protocol.NewSession(&request.Descriptor); err != nil {
			response.Context = request.Descriptor.ComputeContext()
		} else {
			response.Context = session.Context
			response.Record, _ = dispute.BuildUnanimousRecord(session, &request.Certificate, v.VRFKey)
		}
	}, func() { v.Send(from.Key, response) })
}
