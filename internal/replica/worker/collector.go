package worker

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// Once every other replica has failed, the runner asks them again after minRetryDelay, which doubles up to
	// maxRetryDelay.
	minRetryDelay = 150 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// minWideAreaDistance is the round trip from which saving half of one is worth a message of each member.
	minWideAreaDistance = 20 * time.Millisecond
)

// collector obtains the two replicas' signatures of a runner's drafts. It implements dispute.KeyVerifier.
type collector struct {
	*Config
	// verifiers is indexed like the replicas of the genesis.
	verifiers   *scheduler.Pool
	collections map[protocol.SessionID]*collection
}

// collection is the state of one session. Its arrays are indexed like the replicas of the genesis.
type collection struct {
	*protocol.Session
	// preferred is the replica that has been sent inputs, or -1.
	preferred int
	contacts  [protocol.RefereeCount]contact
	// round is nil unless the runner waits for a draft's signatures.
	round *round
}

// contact is the worker that verifies a session for one replica.
type contact struct {
	key signature.PublicKey
	// sentInputs is what the worker was sent last, or nil. attemptCount selects another worker after a failure.
	sentInputs   *protocol.DisputeInputs
	attemptCount uint64
	// preparedDigest is that of the latest draft if no round has used its answer, and otherwise zero.
	preparedDigest protocol.Digest
}

// verifierState is the part of one replica in a round.
type verifierState uint8

const (
	verifierIdle verifierState = iota
	verifierAwaited
	// verifierStalled has timed out, and verifierRefused has sent no valid signature. A later one still counts.
	verifierStalled
	verifierRefused
)

type round struct {
	draft       *protocol.KeyDraft
	inputs      *protocol.DisputeInputs
	draftDigest protocol.Digest
	done        func(error)
	states      [protocol.RefereeCount]verifierState
	tasks       [protocol.RefereeCount]*scheduler.Task
	hedgeCount  int
	// retryDelay is that of the latest retry, which is pending if isRetrying is set.
	retryDelay time.Duration
	isRetrying bool
}

func newCollector(config *Config) *collector {
	c := &collector{Config: config, collections: make(map[protocol.SessionID]*collection)}
	c.verifiers = scheduler.NewPool(config.Loop, config.Host, protocol.RefereeCount, c.getVerifierLink)
	return c
}

// listCandidates returns the connected workers of replica: its separate ones or, if there are none, the embedded one.
func (c *collector) listCandidates(replica int) (candidates []signature.PublicKey, areSeparate bool) {
	for _, key := range c.Host.ListWorkers(replica) {
		if c.Host.IsConnected(key) {
			candidates = append(candidates, key)
		}
	}
	if key := c.Genesis.Referees[replica].Key; len(candidates) == 0 && c.Host.IsConnected(key) {
		return []signature.PublicKey{key}, false
	}
	return candidates, true
}

// getVerifierLink counts the leader's embedded worker as impaired, so that dealings pass the leader only if they must.
func (c *collector) getVerifierLink(replica int) scheduler.Link {
	link := c.Host.GetReplicaLink(replica)
	candidates, areSeparate := c.listCandidates(replica)
	link.IsConnected, link.MachineCount = link.IsConnected && len(candidates) > 0, len(candidates)
	if leader, isKnown := c.Host.GetLeader(); isKnown && leader == replica && !areSeparate {
		link.IsImpaired = link.IsImpaired || c.Host.IsBusy() || c.Host.GetDistance() < minWideAreaDistance
	}
	return link
}

func (c *collector) getCollection(session *protocol.Session) *collection {
	if c.collections[session.SessionID] == nil {
		c.collections[session.SessionID] = &collection{Session: session, preferred: -1}
	}
	return c.collections[session.SessionID]
}

// chooseVerifier sets s.preferred to one of the replicas that isCandidate accepts, and reports whether there is one.
func (c *collector) chooseVerifier(s *collection, isCandidate func(replica int) bool) bool {
	if s.preferred >= 0 && isCandidate(s.preferred) && c.verifiers.IsReliable(s.preferred) {
		return true
	}
	replica, found := c.verifiers.ChooseWorker(func(replica int) bool {
		return replica != c.ReplicaIndex && isCandidate(replica)
	})
	if found {
		s.preferred = replica
	}
	return found
}

// sendDraft sends the preferred replica's worker draft, which may be nil, and the inputs that it lacks.
func (c *collector) sendDraft(s *collection, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs) {
	target := &s.contacts[s.preferred]
	candidates, _ := c.listCandidates(s.preferred)
	if target.sentInputs == nil || !slices.Contains(candidates, target.key) {
		hash := binary.BigEndian.Uint64(s.SessionID[:]) >> 1
		target.key, target.sentInputs = candidates[(hash+target.attemptCount)%uint64(len(candidates))], nil
	}
	var digest protocol.Digest
	if draft != nil {
		digest = draft.ComputeDigest()
	}
	// The replica keeps the signature of a prepared draft, and a second one would cost two replicas another offset.
	isRepeated := draft != nil && target.preparedDigest == digest && target.sentInputs != nil &&
		target.sentInputs.Dealings == inputs.Dealings && target.sentInputs.Justifications == inputs.Justifications
	if target.preparedDigest = digest; s.round != nil {
		target.preparedDigest = protocol.Digest{}
	}
	if isRepeated {
		return
	}
	request, sent := &message.KeyVerificationRequest{Descriptor: *s.Descriptor, Draft: draft}, target.sentInputs
	for index := range s.Members {
		if dealing := inputs.Dealings[index]; dealing != nil && (sent == nil || sent.Dealings[index] != dealing) {
			request.Dealings = append(request.Dealings, *dealing.Dealing)
		}
		if check := inputs.Justifications[index]; check != nil && (sent == nil || sent.Justifications[index] != check) {
			request.Justifications = append(request.Justifications, *check.Justification)
		}
	}
	target.sentInputs = inputs
	c.Sender.Send(target.key, request)
}

// PrepareDealings implements dispute.KeyVerifier.
func (c *collector) PrepareDealings(
	session *protocol.Session, inputs *protocol.DisputeInputs,
) (verifier signature.PublicKey) {
	c.PrepareKey(session, nil, inputs)
	if s := c.getCollection(session); s.preferred >= 0 && !c.Host.IsBusy() && c.Host.GetDistance() >= minWideAreaDistance {
		verifier = s.contacts[s.preferred].key
	}
	return verifier
}

// PrepareKey implements dispute.KeyVerifier.
func (c *collector) PrepareKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs) {
	s := c.getCollection(session)
	c.endRound(s) // A verifier answers only the latest draft.
	if c.chooseVerifier(s, func(int) bool { return true }) {
		c.sendDraft(s, draft, inputs)
	}
}

// VerifyKey implements dispute.KeyVerifier.
func (c *collector) VerifyKey(
	session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs, done func(error),
) {
	s := c.getCollection(session)
	c.endRound(s)
	r := &round{draft: draft, inputs: inputs, draftDigest: draft.ComputeDigest(), done: done}
	s.round = r
	c.requestSignature(s)
	var key *protocol.VerifiedKey
	var err error
	c.Loop.Offload(func() { key, err = s.VerifyDraft(draft, inputs) }, func() {
		switch {
		case s.round != r:
		case err != nil:
			c.endRound(s)
			done(err)
		default:
			c.sendToReplica(&message.VerifiedDraft{SessionID: s.SessionID, DraftDigest: r.draftDigest,
				Runner: uint8(c.ReplicaIndex), Record: key.Record, RecoveryData: key.RecoveryData})
		}
	})
}

// FinishSession implements dispute.KeyVerifier.
func (c *collector) FinishSession(id protocol.SessionID) {
	if s := c.collections[id]; s != nil {
		c.endRound(s)
		delete(c.collections, id)
	}
}

// requestSignature makes sure that one replica works on the round, or schedules a retry.
func (c *collector) requestSignature(s *collection) {
	r := s.round
	if slices.Contains(r.states[:], verifierAwaited) {
		return
	}
	if !c.chooseVerifier(s, func(replica int) bool { return r.states[replica] == verifierIdle }) {
		c.scheduleRetry(s)
		return
	}
	replica := s.preferred
	if previous := r.tasks[replica]; previous != nil {
		previous.Finish()
	}
	r.states[replica] = verifierAwaited
	r.tasks[replica] = c.verifiers.StartTask(replica, r.hedgeCount/protocol.VerificationQuorum, func() {
		r.hedgeCount++
		c.replaceVerifier(s, replica, verifierStalled)
	})
	c.sendDraft(s, r.draft, r.inputs)
}

func (c *collector) replaceVerifier(s *collection, replica int, state verifierState) {
	s.round.states[replica] = state
	s.contacts[replica].sentInputs = nil
	s.contacts[replica].attemptCount++
	c.requestSignature(s)
}

// scheduleRetry asks the replicas that have failed again.
func (c *collector) scheduleRetry(s *collection) {
	r := s.round
	if r.isRetrying {
		return
	}
	r.isRetrying, r.retryDelay = true, eventloop.ComputeBackoff(r.retryDelay, minRetryDelay, maxRetryDelay)
	c.Loop.Schedule(r.retryDelay, func() {
		if s.round != r {
			return
		}
		r.isRetrying = false
		for replica, state := range r.states {
			if state != verifierAwaited {
				r.states[replica] = verifierIdle
			}
		}
		c.requestSignature(s)
	})
}

func (c *collector) handleReceipt(receipt *message.DraftReceipt) {
	s := c.collections[receipt.SessionID]
	if s != nil && !receipt.IsSigned {
		s.contacts[receipt.Verifier].preparedDigest = protocol.Digest{}
	}
	if s == nil || s.round == nil || s.round.draftDigest != receipt.DraftDigest {
		return
	}
	r, replica := s.round, int(receipt.Verifier)
	task := r.tasks[replica]
	if !receipt.IsSigned {
		if task != nil && r.states[replica] != verifierIdle {
			task.Finish()
			c.replaceVerifier(s, replica, verifierRefused)
		}
		return
	}
	if task != nil {
		task.JudgeAnswer()
	}
	for other, state := range r.states {
		if state == verifierRefused && other != replica {
			c.verifiers.SuspectWorker(other)
		}
	}
	c.endRound(s)
	r.done(nil)
}

func (c *collector) endRound(s *collection) {
	if s.round == nil {
		return
	}
	for _, task := range s.round.tasks {
		if task != nil {
			task.Finish()
		}
	}
	s.round = nil
}
