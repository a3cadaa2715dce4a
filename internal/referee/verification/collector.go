// Package verification has two replicas verify and sign each key record. The collector runs beside a session's
// runner, the replica that closes it, and the verifier on every replica. See journal/two-verifiers.md.
package verification

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// The runner verifies one unanimous session per localVerificationInterval itself, in bursts of up to
	// LocalVerificationBurst. That saves a round trip while the load is low. Two other replicas verify the rest.
	localVerificationInterval = 100 * time.Millisecond
	// The runner asks further replicas after twice the recent upper bound of a response's delay, within these limits.
	minResponseTimeout = 150 * time.Millisecond
	maxResponseTimeout = 2 * time.Second
)

var delegatedVerificationsMetric = machine.NewMetric("referee_delegated_verifications_total",
	"Key records that two other replicas verified for this replica.")

type collector struct {
	*machine.Context
	attempts    *machine.AttemptClock
	replicas    replicaSelector
	collections map[attemptID]*collection
	// localFullTime is when the token bucket of local verifications is full again.
	localFullTime                 time.Duration
	unanimousDelay, disputedDelay dkg.DelayEstimator
}

// attemptID names the unanimous attempt of a session, or its dispute. The two can run at the same time.
type attemptID struct {
	sessionID  protocol.SessionID
	isDisputed bool
}

// newAttemptID takes a nil draft for that of a unanimous attempt.
func newAttemptID(session *protocol.Session, draft *protocol.KeyDraft) attemptID {
	return attemptID{session.SessionID, draft != nil && draft.Dispute != nil}
}

func listAttemptIDs(id protocol.SessionID) [2]attemptID { return [2]attemptID{{id, false}, {id, true}} }

// collection is the state of one attempt. Its arrays are indexed like the replicas of the genesis.
type collection struct {
	*protocol.Session
	// earlyVerifier is the replica that works in parallel with the session's rounds, if hasEarlyVerifier is set.
	earlyVerifier    int
	hasEarlyVerifier bool
	// sentInputs and responses hold what each replica was sent last, and what it answered last.
	sentInputs [protocol.RefereeCount]*protocol.DisputeInputs
	responses  [protocol.RefereeCount]*message.KeyVerification
	// round is nil unless the runner waits for a final draft's signatures.
	round *round
}

// signerState is the part of one replica in a round.
type signerState uint8

const (
	signerIdle signerState = iota
	signerAwaited
	// signerFailed has timed out or sent no valid signature. A later one still counts.
	signerFailed
	signerDone
)

type round struct {
	machine.VerificationRequested
	draftDigest protocol.Digest
	// key is nil until the runner has built the record, whose verification digest is signedDigest.
	key          *protocol.VerifiedKey
	signedDigest protocol.Digest
	signers      [protocol.RefereeCount]signerState
	signatures   [protocol.RefereeCount]signature.Signature
	requestTimes [protocol.RefereeCount]time.Duration
	delay        *dkg.DelayEstimator
	timer        eventloop.DeadlineTimer
}

// StartCollector starts the machine of every replica.
func StartCollector(context *machine.Context) {
	c := &collector{Context: context, attempts: machine.TrackAttempts(context),
		replicas: replicaSelector{Context: context}, collections: make(map[attemptID]*collection)}
	machine.HandleEvent(context, c.assignVerifier)
	machine.HandleEvent(context, c.sendEarlyDraft)
	machine.HandleEvent(context, c.startRound)
	machine.HandleEvent(context, c.handleCommit)
	machine.HandleEvent(context, func(machine.LeadershipChanged) {
		for id := range c.collections {
			if !id.isDisputed { // Only the leader closes unanimous sessions.
				c.removeCollection(id)
			}
		}
	})
	machine.HandleEvent(context, func(event machine.DisputeFinished) {
		c.removeCollection(attemptID{event.SessionID, true})
	})
	machine.HandleMessage(context, machine.RoleReplica, c.handleResponse)
}

func (c *collector) getCollection(session *protocol.Session, draft *protocol.KeyDraft) *collection {
	id := newAttemptID(session, draft)
	if c.collections[id] == nil {
		c.collections[id] = &collection{Session: session}
	}
	return c.collections[id]
}

func (c *collector) removeCollection(id attemptID) {
	if s := c.collections[id]; s != nil && s.round != nil {
		c.endRound(s)
	}
	delete(c.collections, id)
}

func (c *collector) handleCommit(event machine.Committed) {
	for _, result := range event.Results {
		if result.ClosedSession != nil {
			c.removeCollection(attemptID{result.Session.ID, false})
		}
	}
}

// chooseEarlyVerifier returns nil if no replica is available.
func (c *collector) chooseEarlyVerifier(session *protocol.Session, draft *protocol.KeyDraft) *collection {
	s := c.getCollection(session, draft)
	for _, acceptsDistant := range []bool{false, true} {
		if !s.hasEarlyVerifier || !c.replicas.isReliable(s.earlyVerifier) {
			s.earlyVerifier, s.hasEarlyVerifier = c.replicas.chooseReplica(func(replica int) bool {
				return acceptsDistant || !c.IsReplicaDistant(replica)
			})
		}
	}
	if !s.hasEarlyVerifier {
		return nil
	}
	return s
}

func (c *collector) assignVerifier(event machine.CoordinatorAssigned) {
	if !c.acquireLocalToken() {
		return
	}
	if s := c.chooseEarlyVerifier(event.Session, nil); s != nil {
		c.sendDraft(s, s.earlyVerifier, nil, nil)
		c.Send(event.Coordinator, &message.VerifierAssignment{SessionID: s.SessionID, Replica: uint8(s.earlyVerifier)})
	}
}

func (c *collector) acquireLocalToken() bool {
	now := c.Now()
	fullTime := max(c.localFullTime, now) + localVerificationInterval
	if fullTime-now > time.Duration(c.Settings.Load.LocalVerificationBurst)*localVerificationInterval {
		return false
	}
	c.localFullTime = fullTime
	return true
}

func (c *collector) sendEarlyDraft(event machine.KeyDrafted) {
	if s := c.chooseEarlyVerifier(event.Session, event.Draft); s != nil {
		c.sendDraft(s, s.earlyVerifier, event.Draft, event.Inputs)
	}
}

func (c *collector) sendDraft(s *collection, replica int, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs) {
	c.Send(c.Genesis.Referees[replica].Key, newRequest(s.Session, draft, inputs, s.sentInputs[replica]))
	s.sentInputs[replica] = inputs
}

// newRequest leaves out the inputs that sent holds too. Both may be nil.
func newRequest(
	session *protocol.Session, draft *protocol.KeyDraft, inputs, sent *protocol.DisputeInputs,
) *message.KeyVerificationRequest {
	request := &message.KeyVerificationRequest{Descriptor: *session.Descriptor, Draft: draft}
	for index := 0; inputs != nil && index < len(session.Members); index++ {
		if dealing := inputs.Dealings[index]; dealing != nil && (sent == nil || sent.Dealings[index] != dealing) {
			request.Dealings = append(request.Dealings, *dealing.Dealing)
		}
		if check := inputs.Justifications[index]; check != nil && (sent == nil || sent.Justifications[index] != check) {
			request.Justifications = append(request.Justifications, *check.Justification)
		}
	}
	return request
}

func (c *collector) startRound(request machine.VerificationRequested) {
	s := c.getCollection(request.Session, request.Draft)
	if s.round != nil {
		c.endRound(s)
	}
	if !c.attempts.IsDue(s.Descriptor) { // Another leader has opened the session.
		c.Schedule(minResponseTimeout, func() {
			if c.collections[newAttemptID(s.Session, request.Draft)] == s {
				c.startRound(request)
			}
		})
		return
	}
	r := &round{VerificationRequested: request, draftDigest: request.Draft.ComputeDigest(), delay: &c.unanimousDelay}
	if s.round = r; r.Draft.Dispute != nil {
		r.delay = &c.disputedDelay
	}
	if r.Draft.Dispute != nil || s.hasEarlyVerifier {
		c.verifyLocally(s)
	} else {
		c.buildRecord(s, func(vrfKey *signature.PrivateKey) (*protocol.VerifiedKey, error) {
			record, err := s.NewKeyRecord(r.Draft.Certificate, nil, vrfKey)
			return &protocol.VerifiedKey{Record: record}, err
		}, false)
	}
	c.startTimer(s, 2*r.delay.GetUpperBound())
	c.advanceRound(s)
}

func (c *collector) verifyLocally(s *collection) {
	r := s.round
	c.setSigner(r, c.ReplicaIndex, signerAwaited)
	c.buildRecord(s, func(vrfKey *signature.PrivateKey) (*protocol.VerifiedKey, error) {
		return s.BuildKey(r.Draft, r.Inputs, vrfKey)
	}, true)
}

// buildRecord runs build outside the loop, and signs its result if isVerified is set. The runner takes no record from
// another replica.
func (c *collector) buildRecord(
	s *collection, build func(vrfKey *signature.PrivateKey) (*protocol.VerifiedKey, error), isVerified bool,
) {
	r, vrfKey := s.round, c.GetVRFKey(s.OpenIndex)
	var key *protocol.VerifiedKey
	var digest protocol.Digest
	var ownSignature signature.Signature
	var err error
	c.Offload(func() {
		if key, err = build(vrfKey); err != nil {
			return
		}
		if digest = protocol.ComputeVerificationDigest(s.Context, vrfKey.GetPublicKey(), key.Record); isVerified {
			ownSignature = c.SigningKey.Sign(digest)
		}
	}, func() {
		switch {
		case s.round != r:
		case err != nil:
			c.endRound(s)
			c.Defer(func() { r.Done(nil, err) })
		default:
			if r.key, r.signedDigest = key, digest; isVerified {
				r.signatures[c.ReplicaIndex] = ownSignature
				c.setSigner(r, c.ReplicaIndex, signerDone)
			}
			c.advanceRound(s)
		}
	})
}

func (c *collector) handleResponse(from machine.Peer, response *message.KeyVerification) {
	c.replicas.states[from.Index].lastResponseTime = c.Now()
	c.replicas.checkProbe(from.Index, response)
	for _, id := range listAttemptIDs(response.SessionID) {
		s := c.collections[id]
		if s == nil {
			continue
		}
		// A response to another draft must not replace one that the round still needs.
		if known := s.responses[from.Index]; s.round != nil && known != nil && known.DraftDigest == s.round.draftDigest &&
			response.DraftDigest != known.DraftDigest {
			continue
		}
		c.addResponse(s, from.Index, response)
	}
}

// addResponse verifies the signature of an awaited replica's first response outside the loop.
func (c *collector) addResponse(s *collection, replica int, response *message.KeyVerification) {
	r, isFirst := s.round, s.responses[replica] == nil
	switch s.responses[replica] = response; {
	case r == nil:
	case isFirst && r.key != nil && r.signers[replica] == signerAwaited:
		key, digest := c.GetView().GetAuthority().Referees[replica].Key, r.signedDigest
		c.Offload(func() { signature.VerifyInAdvance(key, digest, response.Signature) }, func() {
			if s.round == r {
				c.advanceRound(s)
			}
		})
	default:
		c.advanceRound(s)
	}
}

// advanceRound finishes the round, or makes sure that enough replicas work on it.
func (c *collector) advanceRound(s *collection) {
	r := s.round
	c.checkResponses(s)
	if r.countSigners(signerDone) >= protocol.VerificationQuorum {
		c.finishRound(s)
		return
	}
	isIdle := func(replica int) bool { return r.signers[replica] == signerIdle }
	for r.countSigners(signerDone)+r.countSigners(signerAwaited) < protocol.VerificationQuorum {
		replica, found := s.earlyVerifier, s.hasEarlyVerifier
		if !found || !isIdle(replica) || !c.replicas.isReliable(replica) {
			replica, found = c.replicas.chooseReplica(isIdle)
		}
		switch {
		case isIdle(c.ReplicaIndex) && (!found || !c.replicas.isReliable(replica) || r.countSigners(signerFailed) > 0):
			c.verifyLocally(s) // Only its own verification tells the runner that a draft is invalid.
		case found:
			c.setSigner(r, replica, signerAwaited)
			c.sendDraft(s, replica, r.Draft, r.Inputs)
		default:
			return
		}
	}
}

// checkResponses consumes the responses to the round's draft, once the runner has built the record.
func (c *collector) checkResponses(s *collection) {
	r := s.round
	for replica, response := range s.responses {
		switch {
		case response == nil || response.DraftDigest != r.draftDigest || r.signers[replica] == signerDone:
		case r.key == nil:
			c.setSigner(r, replica, signerAwaited)
		case c.replicas.checkSignature(replica, r.signedDigest, response):
			r.delay.AddSample(min(c.Now()-r.requestTimes[replica], maxResponseTimeout))
			r.signatures[replica] = response.Signature
			c.setSigner(r, replica, signerDone)
		default:
			s.responses[replica], s.sentInputs[replica] = nil, nil
			c.setSigner(r, replica, signerFailed)
		}
	}
}

// startTimer gives up on the awaited replicas after a timeout that doubles. Once all have failed, it asks them again.
func (c *collector) startTimer(s *collection, timeout time.Duration) {
	r, timeout := s.round, dkg.ClampDuration(timeout, minResponseTimeout, maxResponseTimeout)
	r.timer.RestartTimer(c, timeout, func() {
		_, hasIdle := c.replicas.chooseReplica(func(replica int) bool { return r.signers[replica] == signerIdle })
		for replica, state := range r.signers {
			switch {
			case replica == c.ReplicaIndex || state == signerDone:
			case state == signerAwaited && c.Now()-c.replicas.states[replica].lastResponseTime < timeout/2 &&
				c.Now()-r.requestTimes[replica] < 3*timeout/2:
				// It answers other requests, so it gets one more timeout: a replacement would add to the load.
			case !hasIdle:
				s.sentInputs[replica] = nil
				c.setSigner(r, replica, signerIdle)
			case state == signerAwaited:
				c.replicas.suspectReplica(replica)
				c.setSigner(r, replica, signerFailed)
			}
		}
		c.startTimer(s, 2*timeout)
		c.advanceRound(s)
	})
}

func (c *collector) finishRound(s *collection) {
	r := s.round
	for replica, state := range r.signers {
		if state == signerFailed {
			c.replicas.suspectReplica(replica)
		} else if state == signerDone && len(r.key.Verifications) < protocol.VerificationQuorum {
			r.key.Verifications = append(r.key.Verifications,
				protocol.Approval{Signer: uint8(replica), Signature: r.signatures[replica]})
		}
	}
	if r.signers[c.ReplicaIndex] == signerIdle {
		c.RecordMetric(delegatedVerificationsMetric, 1)
	}
	c.replicas.sendProbes(r)
	c.endRound(s)
	c.Defer(func() { r.Done(r.key, nil) })
}

func (c *collector) endRound(s *collection) {
	for replica := range protocol.RefereeCount {
		c.setSigner(s.round, replica, signerIdle)
	}
	s.round.timer.StopTimer()
	s.round = nil
}

func (c *collector) setSigner(r *round, replica int, state signerState) {
	if wasAwaited := r.signers[replica] == signerAwaited; wasAwaited && state != signerAwaited {
		c.replicas.states[replica].pendingCount--
	} else if !wasAwaited && state == signerAwaited {
		c.replicas.states[replica].pendingCount++
		r.requestTimes[replica] = c.Now()
	}
	r.signers[replica] = state
}

func (r *round) countSigners(state signerState) (count int) {
	for _, actual := range r.signers {
		if actual == state {
			count++
		}
	}
	return count
}
