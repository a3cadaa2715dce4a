// Package verification has two replicas verify and sign each key record. The collector runs beside a session's
// runner, the replica that closes it, and the verifier on every replica. See journal/two-verifiers.md.
package verification

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/quorum"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Once every replica has failed, the runner asks them again after minRetryDelay, which doubles up to maxRetryDelay.
const (
	minRetryDelay = 150 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

var delegatedVerificationsMetric = machine.NewMetric("referee_delegated_verifications_total",
	"Key records that two other replicas verified for this replica.")

type collector struct {
	*Context
	attempts    *machine.AttemptClock
	verifiers   *scheduler.Pool
	collections map[attemptID]*collection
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
	// startTimer repeats the start of the latest round, while its session is not due.
	startTimer eventloop.Timer
}

// signerState is the part of one replica in a round.
type signerState uint8

const (
	signerIdle signerState = iota
	signerAwaited
	// signerStalled has timed out, and signerRefused has sent no valid signature. A later one still counts.
	signerStalled
	signerRefused
	signerDone
)

type round struct {
	machine.VerificationRequested
	draftDigest protocol.Digest
	// key is nil until the runner has built the record, whose verification digest is signedDigest.
	key          *protocol.VerifiedKey
	signedDigest protocol.Digest
	signers      [protocol.RefereeCount]signerState
	signatures   quorum.SignatureCollector
	// tasks holds the latest request to each other replica. hedgeCount counts those that have stalled.
	tasks      [protocol.RefereeCount]*scheduler.Task
	hedgeCount int
	// retryDelay is that of the latest retry, which is pending if isRetrying is set.
	retryDelay time.Duration
	isRetrying bool
}

// StartCollector starts the machine of every replica.
func StartCollector(context *Context) {
	c := &collector{Context: context, attempts: machine.TrackAttempts(context),
		collections: make(map[attemptID]*collection),
		verifiers:   scheduler.NewPool(context, context, protocol.RefereeCount, context.GetReplicaLink)}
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
	if !s.hasEarlyVerifier || !c.verifiers.IsReliable(s.earlyVerifier) {
		s.earlyVerifier, s.hasEarlyVerifier = c.verifiers.ChooseWorker(func(replica int) bool {
			return replica != c.ReplicaIndex
		})
	}
	if !s.hasEarlyVerifier {
		return nil
	}
	return s
}

func (c *collector) assignVerifier(event machine.CoordinatorAssigned) {
	if s := c.chooseEarlyVerifier(event.Session, nil); s != nil {
		c.sendDraft(s, s.earlyVerifier, nil, nil)
		c.Send(event.Coordinator, &message.VerifierAssignment{SessionID: s.SessionID, Replica: uint8(s.earlyVerifier)})
	}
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
	eventloop.StopTimer(s.startTimer)
	if !c.attempts.IsDue(s.Descriptor) { // Another leader has opened the session.
		s.startTimer = c.Schedule(minRetryDelay, func() {
			if c.collections[newAttemptID(s.Session, request.Draft)] == s {
				c.startRound(request)
			}
		})
		return
	}
	r := &round{VerificationRequested: request, draftDigest: request.Draft.ComputeDigest()}
	s.round = r
	if r.Draft.Dispute != nil || s.hasEarlyVerifier {
		c.verifyLocally(s)
	} else {
		c.buildRecord(s, func(vrfKey *signature.PrivateKey) (*protocol.VerifiedKey, error) {
			record, err := s.NewKeyRecord(r.Draft.Certificate, nil, vrfKey)
			return &protocol.VerifiedKey{Record: record}, err
		}, false)
	}
	c.advanceRound(s)
}

func (c *collector) verifyLocally(s *collection) {
	r := s.round
	r.signers[c.ReplicaIndex] = signerAwaited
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
		digest = protocol.ComputeVerificationDigest(s.Context, vrfKey.GetPublicKey(), key.Record)
		if isVerified {
			ownSignature = c.SigningKey.Sign(digest)
		}
	}, func() {
		switch {
		case s.round != r:
		case err != nil:
			c.endRound(s)
			c.Defer(func() { r.Done(nil, err) })
		default:
			r.key, r.signedDigest = key, digest
			if isVerified {
				r.signatures.AddOwnSignature(struct{}{}, digest,
					protocol.Approval{Signer: uint8(c.ReplicaIndex), Signature: ownSignature})
				r.signers[c.ReplicaIndex] = signerDone
			}
			c.advanceRound(s)
		}
	})
}

func (c *collector) handleResponse(from machine.Peer, response *message.KeyVerification) {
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
	s.responses[replica] = response
	switch {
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
	isIdle := func(replica int) bool { return replica != c.ReplicaIndex && r.signers[replica] == signerIdle }
	for r.countSigners(signerDone)+r.countSigners(signerAwaited) < protocol.VerificationQuorum {
		replica, found := s.earlyVerifier, s.hasEarlyVerifier
		if !found || !isIdle(replica) || !c.verifiers.IsReliable(replica) {
			replica, found = c.verifiers.ChooseWorker(isIdle)
		}
		switch {
		case r.signers[c.ReplicaIndex] == signerIdle &&
			(!found || !c.verifiers.IsReliable(replica) || r.countSigners(signerRefused) > 0):
			c.verifyLocally(s) // Only its own verification tells the runner that a draft is invalid.
		case found:
			c.requestSignature(s, replica)
		default:
			c.scheduleRetry(s)
			return
		}
	}
}

func (c *collector) requestSignature(s *collection, replica int) {
	r := s.round
	if previous := r.tasks[replica]; previous != nil {
		previous.Finish()
	}
	r.signers[replica] = signerAwaited
	r.tasks[replica] = c.verifiers.StartTask(replica, r.hedgeCount/protocol.VerificationQuorum, func() {
		r.signers[replica] = signerStalled
		r.hedgeCount++
		c.advanceRound(s)
	})
	c.sendDraft(s, replica, r.Draft, r.Inputs)
}

// checkResponses consumes the responses to the round's draft, once the runner has built the record.
func (c *collector) checkResponses(s *collection) {
	r := s.round
	for replica, response := range s.responses {
		if response == nil || response.DraftDigest != r.draftDigest || r.signers[replica] == signerDone {
			continue
		}
		task, approval := r.tasks[replica], protocol.Approval{Signer: uint8(replica), Signature: response.Signature}
		isValid := r.key != nil &&
			r.signatures.AddSignature(c.GetView().GetAuthority(), struct{}{}, r.signedDigest, approval)
		switch {
		case r.key == nil:
			r.signers[replica] = signerAwaited
		case isValid:
			r.signers[replica] = signerDone
		default:
			r.signers[replica], s.responses[replica], s.sentInputs[replica] = signerRefused, nil, nil
		}
		if task == nil {
			continue
		}
		task.Finish()
		if r.signers[replica] == signerDone {
			task.SampleAnswer()
		}
	}
}

// scheduleRetry asks the replicas that have failed again.
func (c *collector) scheduleRetry(s *collection) {
	r := s.round
	if r.isRetrying {
		return
	}
	r.isRetrying, r.retryDelay = true, min(max(2*r.retryDelay, minRetryDelay), maxRetryDelay)
	c.Schedule(r.retryDelay, func() {
		if s.round != r {
			return
		}
		r.isRetrying = false
		for replica, state := range r.signers {
			if state == signerStalled || state == signerRefused {
				r.signers[replica], s.sentInputs[replica] = signerIdle, nil
			}
		}
		c.advanceRound(s)
	})
}

func (c *collector) finishRound(s *collection) {
	r := s.round
	for replica, state := range r.signers {
		if state == signerRefused {
			c.verifiers.SuspectWorker(replica)
		}
	}
	approvals := r.signatures.ListApprovals(r.signedDigest)
	r.key.Verifications = approvals[:min(len(approvals), protocol.VerificationQuorum)]
	if r.signers[c.ReplicaIndex] == signerIdle {
		c.RecordMetric(delegatedVerificationsMetric, 1)
	}
	c.endRound(s)
	c.Defer(func() { r.Done(r.key, nil) })
}

func (c *collector) endRound(s *collection) {
	for _, task := range s.round.tasks {
		if task != nil {
			task.Finish()
		}
	}
	s.round = nil
}

func (r *round) countSigners(state signerState) (count int) {
	for _, actual := range r.signers {
		if actual == state {
			count++
		}
	}
	return count
}
