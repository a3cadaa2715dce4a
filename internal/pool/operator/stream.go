package operator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// pollMargin is how long after a request's poll timeout a replica has to start its answer. The loss of its link ends
	// the wait at once.
	pollMargin = time.Second
	// minPollInterval makes a busy operator receive several outcomes per batch.
	minPollInterval = 50 * time.Millisecond
	// preferredRetryDelay is how long the stream avoids its preferred replica after a timeout.
	preferredRetryDelay = 30 * time.Second
	// refusalDelay is the pause after a refused batch, and refusalDuration how long that replica is ignored.
	refusalDelay    = time.Second
	refusalDuration = time.Minute
	// minRefusalRetryDelay precedes the first request to an ignored replica. A valid batch ends the refusal.
	minRefusalRetryDelay = 5 * time.Second
)

// refusal records that a replica's ledger does not extend the pinned checkpoint.
type refusal struct {
	cause error
	until time.Duration
	// retryAt is when the stream asks the replica again. retryDelay doubles with each such request.
	retryAt, retryDelay time.Duration
}

// outcomeStream long-polls one replica at a time for the outcomes of the operator's sessions, and
// commits each batch of shares together with the cursor.
type outcomeStream struct {
	node *Node
	// preferred is the replica to use while it answers.
	preferred        int
	preferredRetryAt time.Duration
	replica          int
	// streamID is zero until the next request starts a new stream.
	streamID uint64
	// pinned is the checkpoint of the stored progress, or nil if the operator lacks its signatures.
	pinned *validity.CertifiedCheckpoint
	audit  outcomeAudit

	historySize historySize
	streamRelay
	lookahead
	// request is the one that is awaited or whose batch is being processed, or nil.
	request *message.OutcomeRequest
	// sentRequests holds each replica's last request since the last commit or rewind, unless its batch has arrived.
	sentRequests [protocol.RefereeCount]*message.OutcomeRequest
	// overtakenRequest is the preferred replica's, if another replica has answered first and it has not since.
	overtakenRequest *message.OutcomeRequest
	// prunedBackupSize is the last argument of sharestore.Store.PruneSuperseded.
	prunedBackupSize uint64
	requestTime      time.Duration
	isProcessing     bool
	isCaughtUp       bool
	// wasBatchEmpty is set if the last batch had no outcome.
	wasBatchEmpty bool
	// isStalled makes the next request leave the current replica.
	isStalled bool
	// needsFullOutcomes is set from the start, or from an abbreviated outcome that the member cannot expand, until the
	// stream has caught up.
	needsFullOutcomes bool
	// hadLeader is whether a leader was known at requestTime. Without one, no replica responds.
	hadLeader bool
	// failureCount is the number of consecutive requests that timed out or whose batch was refused.
	failureCount  int
	timer         eventloop.Timer
	transfer      transferTimeout
	refusals      [protocol.RefereeCount]refusal
	impairedUntil [protocol.RefereeCount]time.Duration
}

// choosePreferredReplica spreads the operators evenly over the followers, because the leader is the
// busiest replica. A change of the leader moves only the streams of the old and the new one.
func (s *outcomeStream) choosePreferredReplica() int {
	n := s.node
	hash := int(binary.BigEndian.Uint16(n.signingKey[:]))
	replica := hash % protocol.RefereeCount
	if n.link.IsLeader(n.options.Genesis.Referees[replica].Key) {
		replica += 1 + hash%(protocol.RefereeCount-1)
	}
	return replica % protocol.RefereeCount
}

// findReplica returns the replica for an audit or a lookup. These need several replicas, of which one may be
// compromised, so they avoid impaired ones only while a majority is not impaired.
func (s *outcomeStream) findReplica(start int) (replica int, found bool) {
	return s.findConnectedReplica(start, protocol.RefereeCount/2+1)
}

// findConnectedReplica returns the first connected replica at or cyclically after start. It skips impaired ones if at
// least minUnimpairedCount others are connected, unless the last request failed.
func (s *outcomeStream) findConnectedReplica(start, minUnimpairedCount int) (replica int, found bool) {
	var connected, unimpaired []int
	for offset := range protocol.RefereeCount {
		replica = (start + offset) % protocol.RefereeCount
		if !s.node.link.IsConnected(replica) {
			continue
		}
		connected = append(connected, replica)
		if s.node.loop.Now() >= s.impairedUntil[replica] {
			unimpaired = append(unimpaired, replica)
		}
	}
	switch {
	case s.failureCount == 0 && len(unimpaired) >= minUnimpairedCount:
		return unimpaired[0], true
	case len(connected) > 0:
		return connected[0], true
	}
	return 0, false
}

// avoidReplica moves the stream away from an impaired replica.
func (s *outcomeStream) avoidReplica(replica int) {
	now := s.node.loop.Now()
	isNew := now >= s.impairedUntil[replica]
	s.impairedUntil[replica] = max(s.impairedUntil[replica], now+message.ImpairmentNoticeLifetime)
	if isNew && replica == s.replica && s.request != nil && !s.isProcessing {
		s.sendRequest()
	}
}

// checkReplica returns the reason why the operator ignores replica, or nil.
func (s *outcomeStream) checkReplica(replica int) error {
	if r := s.refusals[replica]; s.node.loop.Now() < r.until {
		return r.cause
	}
	return nil
}

// takeRefusalRetry returns an ignored replica whose retry is due, and schedules its next one.
func (s *outcomeStream) takeRefusalRetry() (replica int, found bool) {
	now := s.node.loop.Now()
	for replica := range s.refusals {
		if r := &s.refusals[replica]; r.retryAt <= now && now < r.until && s.failureCount == 0 &&
			s.node.link.IsConnected(replica) {
			r.retryDelay = eventloop.ComputeBackoff(r.retryDelay, 0, 2*refusalDuration)
			r.retryAt = now + r.retryDelay
			return replica, true
		}
	}
	return 0, false
}

// handleLinkChange repeats a request that the change of a replica's link may have lost or made possible.
func (s *outcomeStream) handleLinkChange(replica int) {
	if replica == s.replica {
		s.streamID, s.isCaughtUp, s.hasEndedBacklog = 0, false, false
	}
	if !s.isProcessing && s.streamID == 0 {
		s.sendRequest()
	}
}

// sendRequest asks for the outcomes after the stored cursor, and abandons any earlier request.
func (s *outcomeStream) sendRequest() {
	n := s.node
	eventloop.StopTimer(s.timer)
	s.request, s.isProcessing = nil, false
	if n.isLossPending() { // The pinned checkpoint must not advance on either branch.
		return
	}
	if s.isStalled {
		s.selectReplica(s.replica + 1)
	}
	s.preferred = s.choosePreferredReplica()
	start := s.replica
	if s.failureCount == 0 && n.link.IsConnected(s.preferred) && n.loop.Now() >= s.preferredRetryAt {
		start = s.preferred
	}
	replica, found := s.findConnectedReplica(start, 1)
	if !found {
		return
	}
	if refused, isDue := s.takeRefusalRetry(); isDue {
		replica = refused
	}
	s.relay = signature.PublicKey{}
	if replica == s.replica && s.streamID != 0 { // The replica itself sees each new stream.
		s.relay = s.findRelay()
	} else {
		var random [8]byte
		if _, err := io.ReadFull(n.options.Random, random[:]); err != nil {
			n.stopOnError(fmt.Errorf("generate a stream ID: %w", err))
			return
		}
		s.replica, s.streamID = replica, binary.BigEndian.Uint64(random[:])|1
	}
	progress := n.shares.GetProgress()
	s.request = &message.OutcomeRequest{StreamID: s.streamID, After: progress.Cursor, PinnedSize: progress.PinnedSize,
		AcceptsAbbreviated: !s.needsFullOutcomes, HistorySize: uint64(s.historySize)}
	_, s.hadLeader = n.link.GetLeader()
	s.requestTime = n.loop.Now()
	request := &message.CertifiedOutcomeRequest{OutcomeRequest: *s.request}
	if s.isCaughtUp && s.wasBatchEmpty && n.member.GetSessionCount() == 0 {
		request.IdlePoolSize = n.link.GetPoolSize()
	}
	if s.sendLookahead(request) {
		return
	}
	if s.usesRelay() {
		n.options.Sender.Send(s.relay, request)
		s.timer = n.loop.Schedule(request.ComputePollTimeout()+pollMargin, func() { s.leaveRelay(relayRetryDelay) })
		return
	}
	s.sentRequests[replica] = s.request
	n.options.Sender.Send(n.options.Genesis.Referees[replica].Key, request)
	s.transfer.scheduleTimeout(n, &s.timer, replica, request.ComputePollTimeout()+pollMargin, s.switchReplica)
}

// leaveStalledReplica switches to the next replica, but first lets a batch finish that is arriving or being processed.
func (s *outcomeStream) leaveStalledReplica() {
	s.isStalled = true
	if s.request == nil || !s.isProcessing && !s.node.isReceiving(s.replica) {
		s.sendRequest()
	}
}

func (s *outcomeStream) switchReplica() {
	s.failureCount++
	s.selectReplica(s.replica + 1)
	s.sendRequest()
}

// selectReplica makes the next request leave the current replica. That one counts as impaired for preferredRetryDelay,
// or the stream would return to it at once while all others are.
func (s *outcomeStream) selectReplica(replica int) {
	if s.hadLeader {
		s.impairedUntil[s.replica] = s.node.loop.Now() + preferredRetryDelay
		if s.replica == s.preferred {
			s.preferredRetryAt = s.impairedUntil[s.replica]
		}
	}
	s.replica, s.streamID, s.isCaughtUp, s.isStalled = replica%protocol.RefereeCount, 0, false, false
}

// hedgeRequest sends the awaited request to replica too, whose client waits for an outcome. The first batch counts.
// If two replicas are late with it, the likely cause is the operator's own link, so no third one is asked.
func (s *outcomeStream) hedgeRequest(replica int) {
	n := s.node
	if s.request == nil || s.isProcessing || s.wasLookahead || s.sentRequests[replica] != nil || n.isReceiving(s.replica) {
		return
	}
	for other, sent := range s.sentRequests {
		if sent != nil && other != s.replica && n.link.IsConnected(other) {
			return
		}
	}
	hedged := *s.request
	hedged.StreamID += 2 * uint64(replica+1)
	s.sentRequests[replica] = &hedged
	n.options.Sender.Send(n.options.Genesis.Referees[replica].Key,
		&message.CertifiedOutcomeRequest{OutcomeRequest: hedged})
}

// resumeAbandonedRequest makes the request of a late batch with outcomes the current one again. On a slow link, its
// replacement has less of the same data so far.
func (s *outcomeStream) resumeAbandonedRequest(replica int, batch *message.CertifiedOutcomeBatch) {
	if s.overtakenRequest != nil && batch.Request == *s.overtakenRequest {
		s.overtakenRequest, s.preferredRetryAt = nil, 0
	}
	sent := s.sentRequests[replica]
	if sent == nil || batch.Request != *sent {
		return
	}
	s.sentRequests[replica] = nil
	if s.request != nil && !s.isProcessing && len(batch.Claims) > 0 {
		if s.replica == s.preferred && replica != s.replica && !s.usesRelay() {
			s.overtakenRequest, s.preferredRetryAt = s.request, s.node.loop.Now()+preferredRetryDelay
		}
		s.replica, s.streamID, s.request, s.wasLookahead = replica, sent.StreamID, sent, false
	}
}

// handleBatch processes the answer to the current request. A second copy of the operator also
// receives this copy's batches, and the other way round; the stream ID tells them apart.
func (s *outcomeStream) handleBatch(replica int, batch *message.CertifiedOutcomeBatch) {
	s.resumeAbandonedRequest(replica, batch)
	if s.request == nil || s.isProcessing || replica != s.getSource() || batch.Request != *s.request {
		s.audit.handleBatch(replica, batch)
		return
	}
	if s.wasLookahead {
		s.chargeLookahead()
	}
	s.relay = signature.PublicKey{}
	s.processBatch(batch)
}

func (s *outcomeStream) processBatch(batch *message.CertifiedOutcomeBatch) {
	n, request := s.node, s.request
	checkpoint, claims, err := s.verifyBatch(s.getSource(), batch, s.getPin())
	if errors.Is(err, protocol.ErrReplacedKey) {
		return // The request is repeated after its timeout.
	}
	s.timer.Stop()
	if err != nil {
		s.refuseBatch(err)
		return
	}
	if len(claims) == 0 {
		s.commitBatch(batch, checkpoint, nil)
		return
	}
	sessions, epochs := n.collectMemberSessions(claims), n.epochs.set
	var derivations []*derivation
	s.isProcessing = true
	n.loop.Offload(func() {
		var outcomes []*validity.Outcome
		outcomes, err = validity.VerifyOutcomes(checkpoint, claims, batch.BatchProof, sessions.findHeaders)
		for index, outcome := range outcomes {
			if outcome != nil { // The audit treats the others as omitted.
				derivations = append(derivations, deriveShare(outcome, sessions[index].receiver, n.signingKey, epochs))
			}
		}
		for _, d := range derivations {
			if d.outcome.Record != nil {
				n.shares.PrefetchEntry(d.outcome.Record.PublicKey)
			}
		}
	}, func() {
		if s.request != request {
			return
		}
		s.isProcessing = false
		switch {
		case err == nil:
			s.commitBatch(batch, checkpoint, derivations)
		case request.AcceptsAbbreviated: // The member may lack an omitted transcript, or hold another one.
			s.needsFullOutcomes, s.isCaughtUp = true, false
			s.sendRequest()
		default:
			s.refuseBatch(err)
		}
	})
}

func (s *outcomeStream) refuseBatch(cause error) {
	if s.usesRelay() {
		s.refuseRelayedBatch(cause)
		return
	}
	n, source := s.node, s.getSource()
	referee := n.options.Genesis.Referees[source]
	cause = fmt.Errorf("refused the ledger of %s: %w", referee.Name, cause)
	r := &s.refusals[source]
	if s.checkReplica(source) == nil {
		r.retryAt, r.retryDelay = n.loop.Now()+minRefusalRetryDelay, minRefusalRetryDelay
		n.logger.Error("ignoring a referee replica", "error", cause)
	}
	r.cause, r.until = cause, n.loop.Now()+refusalDuration
	n.link.ForgetLeader(referee.Key)
	if s.request, s.isCaughtUp = nil, false; source != s.replica {
		s.sendRequest()
		return
	}
	s.timer = n.loop.Schedule(refusalDelay, s.switchReplica)
}

func (s *outcomeStream) commitBatch(
	batch *message.CertifiedOutcomeBatch, checkpoint *validity.CertifiedCheckpoint, derivations []*derivation,
) {
	n := s.node
	progress := sharestore.Progress{Cursor: batch.Through, PinnedSize: checkpoint.GetSize(),
		PinnedRoot: checkpoint.GetSigned().Root}
	s.pinned, s.failureCount, s.refusals[s.getSource()] = checkpoint, 0, refusal{}
	// The pinned ledger lacks the followed recovery after a later one at protocol version 3, which left no record.
	n.link.RequireRecovery(min(n.retention.restartTerm, n.link.GetRestartTerm(s.getSource())))
	if cursor := n.shares.GetProgress().Cursor; batch.Request.After > cursor {
		progress.Cursor = cursor
		s.commitLookahead(progress, derivations)
		return
	}
	if !s.startHistory(batch) {
		return
	}
	s.audit.recordBatch(batch, derivations)
	// Evidence is written before the cursor passes its outcome, so that a crash cannot lose only the evidence.
	var confirmed []protocol.SessionID
	for _, d := range derivations {
		n.member.HandleOutcome(d.outcome)
		n.rememberShareCheck(d)
		for _, evidence := range d.evidence {
			culprit := evidence.Descriptor.GetDealers()[evidence.Header.Dealer-1].SigningKey
			n.outbox.addEvidence(&message.EvidenceSubmission{Culprit: culprit, Evidence: *evidence})
		}
		if d.entry != nil && d.entry.CanConfirm && d.outcome.RecoveryData != nil {
			confirmed = append(confirmed, d.entry.SessionID)
		}
	}
	if progress != n.shares.GetProgress() && !n.updateShares(func(t *sharestore.Transaction) error {
		t.Progress = progress
		s.storeCertification(t)
		if err := s.pruneSuperseded(t); err != nil {
			return err
		}
		for _, d := range derivations {
			if err := n.storeDerivation(t, d); err != nil {
				return err
			}
		}
		return nil
	}) {
		return
	}
	if len(confirmed) > 0 {
		n.link.SendToLeader(&message.ShareConfirmation{Sessions: confirmed})
	}
	hasNewKey := n.sendStorageReceipt(derivations)
	s.request, s.isCaughtUp, s.wasBatchEmpty = nil, !batch.HasMore(), len(batch.Claims) == 0
	clear(s.sentRequests[:])
	if s.isCaughtUp {
		s.transfer, s.lookahead = transferTimeout{}, lookahead{hasEndedBacklog: true}
	}
	s.needsFullOutcomes = s.needsFullOutcomes && batch.HasMore()
	if delay := s.requestTime + minPollInterval - n.loop.Now(); delay > 0 && !batch.HasMore() && !hasNewKey {
		s.timer = n.loop.Schedule(delay, s.sendRequest)
	} else {
		s.sendRequest()
	}
	s.audit.sendRequestIfDue()
	s.rewindForRestoredEpochs()
	n.startRecovery()
	n.reviewAfterReplay()
	if len(n.epochs.listErasableEpochs()) > 0 {
		n.epochs.reconcileEpochs()
	}
}

// pruneSuperseded requires a batch that extends the pin, because the retention may have read another branch.
func (s *outcomeStream) pruneSuperseded(t *sharestore.Transaction) error {
	backupSize := s.node.retention.backup.Size
	if backupSize == s.prunedBackupSize {
		return nil
	}
	s.prunedBackupSize = backupSize
	return s.node.shares.PruneSuperseded(t, backupSize)
}

// rewindForRestoredEpochs reads outcomes again whose epoch secret was missing and is now in the key file.
func (s *outcomeStream) rewindForRestoredEpochs() {
	for _, usage := range s.node.shares.ListEpochUsage() {
		if usage.MissingSince > 0 && s.node.epochs.set.hasEpoch(usage.Epoch, usage.MissingKey) {
			s.rewindStream(func(t *sharestore.Transaction) {
				t.Progress.Cursor = min(t.Progress.Cursor, usage.MissingSince-1)
				restored := t.GetEpochUsage(usage.Epoch)
				restored.MissingKey, restored.MissingSince = [32]byte{}, 0
			})
		}
	}
}

// rewindStream commits a change of the progress and continues from there.
func (s *outcomeStream) rewindStream(change func(*sharestore.Transaction)) {
	if s.node.updateShares(func(t *sharestore.Transaction) error {
		change(t)
		s.audit.forgetAfter(t.Progress.Cursor)
		s.storeCertification(t)
		return nil
	}) {
		s.streamID, s.isCaughtUp, s.lookahead = 0, false, lookahead{}
		clear(s.sentRequests[:])
		s.sendRequest()
	}
}

// pauseStream abandons the current request, and any batch that is being processed.
func (s *outcomeStream) pauseStream() {
	eventloop.StopTimer(s.timer)
	s.request, s.isProcessing, s.isCaughtUp, s.failureCount = nil, false, false, 0
	clear(s.sentRequests[:])
	s.lookahead = lookahead{}
	s.setHistorySize(0) // Another branch may follow.
}

// ReplayOutcomes reads the whole outcome stream again, and keeps the stored shares meanwhile.
func (n *Node) ReplayOutcomes() {
	clear(n.stream.refusals[:])
	n.stream.setHistorySize(0)
	n.stream.rewindStream(func(t *sharestore.Transaction) { t.Progress.Cursor = 0 })
}
