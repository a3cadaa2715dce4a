// Package outcomes serves the operators' outcome streams and queries.
package outcomes

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// An operator's next batch, on any of its streams, waits batchPause, plus outcomePause per outcome,
	// plus scanPause per ledger entry that a scan has passed.
	batchPause   = 5 * time.Millisecond
	outcomePause = 200 * time.Microsecond
	scanPause    = 5 * time.Microsecond
	maxScanPause = 2 * state.MaxScanRowCount * scanPause
	// targetBatchDuration is the time from a full batch to the next request below which the batches grow.
	targetBatchDuration = time.Second
	// maxStreamCount allows an operator to run more than once, with a stream and an audit each.
	maxStreamCount = 8
	// Memory lists an operator's last minRecentCount closed sessions, and those of the last recentEntryCount ledger
	// entries, which cover its audits. Older ones need a scan of the ledger.
	minRecentCount   = 4 * message.MaxOutcomeBatchCount
	recentEntryCount = 1 << 15
)

var (
	sentOutcomesMetric = machine.NewMetric("referee_sent_outcomes_total",
		"Session outcomes that were sent to operators.")
	relayedOutcomesMetric = machine.NewMetric("referee_relayed_outcomes_total",
		"Session outcomes that a worker has sent to operators in this replica's place.")
)

type server struct {
	*Context
	// loadedSize is the ledger size at the last Load, or 0 while the replica has no state.
	loadedSize  uint64
	subscribers []*subscriber // By operator ID.
	cache       *claimCache
}

type subscriber struct {
	id  protocol.OperatorID
	key signature.PublicKey
	// recent lists all of the operator's closed sessions from ledger index recentStart on.
	recent      []listedOutcome
	recentStart uint64
	// newKeyIndex is the ledger index of the latest new key of which the operator is a member.
	newKeyIndex uint64
	streams     []*stream
	isReading   bool
	readyTime   time.Duration
}

type listedOutcome struct{ openIndex, closeIndex uint64 }

type stream struct {
	id uint64
	// request is nil once it is being answered.
	request  *message.CertifiedOutcomeRequest
	deadline time.Duration
	// pollTimeout is the longest so far. The first wait with a longer one is shortened by an offset, so
	// that streams which start together do not poll together.
	pollTimeout time.Duration
	timer       eventloop.Timer
	// dueTime is that of the timer, or 0.
	dueTime   time.Duration
	isStarted bool
	// provenLossIndex is the ledger index of the last resort that has preceded the batches, or 0.
	provenLossIndex uint64
	nextBatchTime   time.Duration
	// nextNewKeyTime replaces nextBatchTime for a batch with a new key.
	nextNewKeyTime time.Duration
	// maxBytes limits a batch. fullBatchTime is when the last one was sent, or 0 unless it was truncated.
	maxBytes      int
	fullBatchTime time.Duration
}

// Start starts the machine of every replica.
func Start(c *Context) {
	o := &server{Context: c, cache: newClaimCache()}
	machine.HandleEvent(c, func(event machine.LedgerReplaced) { o.resetStreams(event.Size) })
	machine.HandleEvent(c, func(event machine.Committed) { o.handleCommit(event.Results) })
	machine.HandleEvent(c, func(peer machine.Disconnected) {
		if peer.Role == machine.RoleOperator {
			o.closeStreams(peer.Operator.ID)
		}
	})
	machine.HandleMessage(c, machine.RoleOperator, o.handleRequest)
	machine.HandleMessage(c, machine.RoleOperator, o.handleQuery)
	machine.HandleWorkerMessage(c, func(_ machine.Peer, report *message.WorkerReport) {
		c.RecordMetric(relayedOutcomesMetric, int(report.SentOutcomeCount))
	})
	startFeeder(c)
}

// resetStreams drops all state after the ledger was replaced. Operators repeat their requests.
func (o *server) resetStreams(loadedSize uint64) {
	for id := range o.subscribers {
		o.closeStreams(protocol.OperatorID(id))
	}
	o.subscribers, o.loadedSize, o.cache = nil, loadedSize, newClaimCache()
}

func (o *server) getSubscriber(id protocol.OperatorID) *subscriber {
	for len(o.subscribers) <= int(id) {
		o.subscribers = append(o.subscribers, &subscriber{id: protocol.OperatorID(len(o.subscribers)),
			recentStart: o.loadedSize})
	}
	return o.subscribers[id]
}

func (o *server) closeStreams(id protocol.OperatorID) {
	sub := o.getSubscriber(id)
	for _, s := range sub.streams {
		s.cancelTimer()
	}
	sub.streams = nil
}

func (s *stream) cancelTimer() {
	eventloop.StopTimer(s.timer)
	s.dueTime = 0
}

// adjustBatchSize fits the batches to the operator's link, so that each arrives within its timeout, and a link that
// closes loses little. An audit usually lists no outcome.
func (s *stream) adjustBatchSize(now time.Duration) {
	switch duration := now - s.fullBatchTime; {
	case s.request.Audit != nil:
		s.maxBytes = message.MaxOutcomeBatchBytes
	case s.fullBatchTime == 0:
	case duration < targetBatchDuration:
		s.maxBytes *= 2
	case duration > 3*targetBatchDuration:
		s.maxBytes /= 2
	}
	s.maxBytes, s.fullBatchTime = min(max(s.maxBytes, minBatchBytes), message.MaxOutcomeBatchBytes), 0
}

func (o *server) handleRequest(from machine.Peer, request *message.CertifiedOutcomeRequest) {
	sub := o.getSubscriber(from.Operator.ID)
	sub.key = from.Key
	s := &stream{id: request.StreamID}
	if index := slices.IndexFunc(sub.streams, func(s *stream) bool { return s.id == request.StreamID }); index >= 0 {
		s = sub.streams[index]
		sub.streams = slices.Delete(sub.streams, index, index+1)
	} else if len(sub.streams) == maxStreamCount {
		sub.streams[0].cancelTimer()
		sub.streams = slices.Delete(sub.streams, 0, 1)
	}
	sub.streams = append(sub.streams, s)
	s.request, s.deadline = request, o.Now()+request.ComputePollTimeout()
	s.adjustBatchSize(o.Now())
	s.isStarted = s.isStarted && request.Audit == nil
	if timeout := request.ComputePollTimeout(); s.isStarted && timeout > s.pollTimeout {
		s.deadline, s.pollTimeout = s.deadline-message.ComputeOffset(from.Key, timeout), timeout
	}
	o.serveStreams(sub)
}

func (o *server) handleCommit(results []state.Result) {
	var waiting []*subscriber
	for index := range results {
		closed := results[index].ClosedSession
		if closed == nil {
			continue
		}
		waitingCount := len(waiting)
		for _, participant := range slices.Concat(closed.Members, closed.PreviousMembers) {
			sub := o.getSubscriber(participant.Operator)
			sub.addClosedSession(listedOutcome{openIndex: closed.OpenIndex, closeIndex: closed.CloseIndex})
			if IsNewKey(&results[index]) {
				sub.newKeyIndex = closed.CloseIndex
			}
			if len(sub.streams) > 0 {
				waiting = append(waiting, sub)
			}
		}
		if len(waiting) > waitingCount {
			o.cache.addSession(&results[index], o.Now())
		}
	}
	for _, sub := range waiting {
		o.serveStreams(sub)
	}
}

func (sub *subscriber) addClosedSession(listed listedOutcome) {
	if sub.hasClosedSessionAfter(listed.closeIndex - 1) {
		return // The operator is both a member and a dealer.
	}
	if len(sub.recent) >= 2*minRecentCount &&
		sub.recent[minRecentCount-1].closeIndex+recentEntryCount <= listed.closeIndex {
		sub.recentStart = sub.recent[minRecentCount-1].closeIndex + 1
		sub.recent = slices.Delete(sub.recent, 0, minRecentCount)
	}
	sub.recent = append(sub.recent, listed)
}

func (sub *subscriber) hasClosedSessionAfter(index uint64) bool {
	return len(sub.recent) > 0 && sub.recent[len(sub.recent)-1].closeIndex > index
}

// needsScan reports whether the request's outcomes may be missing from recent, or may have to be omitted.
func (sub *subscriber) needsScan(request *message.CertifiedOutcomeRequest) bool {
	return request.After < max(sub.recentStart, request.HistorySize, 1)-1
}

func isAhead(request *message.CertifiedOutcomeRequest, view Ledger) bool {
	return request.After >= view.GetSize() || request.PinnedSize > view.GetSize()
}

// serveStreams answers a request of the operator that is due, and sets timers for the others.
func (o *server) serveStreams(sub *subscriber) {
	now := o.Now()
	for _, s := range sub.streams {
		if s.request == nil || sub.isReading {
			continue
		}
		dueTime := s.deadline
		if !s.isStarted || sub.needsScan(s.request) || sub.hasClosedSessionAfter(s.request.After) {
			dueTime = min(dueTime, max(sub.readyTime, s.nextBatchTime))
		}
		if sub.newKeyIndex > s.request.After {
			dueTime = min(dueTime, max(sub.readyTime, s.nextNewKeyTime))
		}
		if dueTime <= now {
			s.cancelTimer()
			o.answerRequest(sub, s)
		} else if dueTime != s.dueTime {
			s.cancelTimer()
			s.dueTime = dueTime
			s.timer = o.Schedule(dueTime-now, func() {
				s.dueTime = 0
				o.serveStreams(sub)
			})
		}
	}
}

func (o *server) answerRequest(sub *subscriber, s *stream) {
	request := s.request
	s.request, sub.isReading = nil, true
	if _, hasLeader := o.GetLeader(); hasLeader && o.loadedSize > 0 && !isAhead(request, o.GetView()) {
		o.startRead(sub, s, request)
		return
	}
	// If the operator is still ahead after the barrier, the ledger has lost records, and the batch shows it that.
	o.RequestReadBarrier(func(err error) {
		if err == nil && slices.Contains(sub.streams, s) {
			o.startRead(sub, s, request)
		} else {
			o.finishRead(sub, 0)
		}
	})
}

func (o *server) startRead(sub *subscriber, s *stream, request *message.CertifiedOutcomeRequest) {
	size := o.GetView().GetSize()
	// Under load, a checkpoint that the replicas have signed anyway covers the operator's last outcome.
	if sub.hasClosedSessionAfter(request.After) {
		size = min(size, max(sub.recent[len(sub.recent)-1].closeIndex+1, request.PinnedSize))
	}
	if o.GetWitnessCondition().Shortage != nil { // Later outcomes must not withhold the certified ones.
		size = min(size, max(request.PinnedSize, request.After+1))
	}
	o.RequestCertification(size, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		if err != nil || !slices.Contains(sub.streams, s) {
			o.finishRead(sub, 0)
			return
		}
		o.sendBatch(sub, s, o.newRead(sub, request, log))
	})
}

func (o *server) newRead(
	sub *subscriber, request *message.CertifiedOutcomeRequest, log *ledger.CertifiedLog,
) *batchRead {
	read := &batchRead{view: o.GetView(), cache: o.cache, operator: sub.id, request: request.OutcomeRequest,
		log: log, audit: request.Audit, needsScan: sub.needsScan(request)}
	if start := slices.IndexFunc(sub.recent, func(c listedOutcome) bool {
		return c.closeIndex > request.After
	}); start >= 0 && !read.needsScan {
		read.closedSessions = slices.Clone(sub.recent[start:])
	}
	return read
}

func (o *server) sendBatch(sub *subscriber, s *stream, read *batchRead) {
	now := o.Now()
	s.isStarted, read.maxBytes = true, s.maxBytes
	var batch message.Message
	var err error
	// An operator that received the restored ledger before the last resort's record would take it for a fork.
	var loss *record.CertifiedEntry
	lossIndex := read.view.GetLatestLoss().Index
	needsLoss := read.request.PinnedSize > 0 && lossIndex > s.provenLossIndex && lossIndex < read.log.GetSize()
	o.Offload(func() {
		if batch, err = read.readBatch(); err == nil && needsLoss {
			loss, err = read.log.ProveEntry(lossIndex)
		}
	}, func() {
		if err != nil {
			o.ReportFailure(err)
		} else if slices.Contains(sub.streams, s) {
			if needsLoss {
				o.Send(sub.key, &message.CertifiedAction{CertifiedEntry: *loss})
				s.provenLossIndex = lossIndex
			}
			o.Send(sub.key, batch)
			o.RecordMetric(sentOutcomesMetric, read.outcomeCount)
			if read.outcomeCount > 0 && read.isTruncated {
				s.fullBatchTime = o.Now()
			} else if read.outcomeCount > 0 {
				s.nextBatchTime, s.nextNewKeyTime = now+o.computeBatchInterval(), now+o.computeNewKeyInterval()
			}
		}
		pause := time.Duration(read.outcomeCount) * outcomePause
		if read.needsScan && read.through > read.request.After {
			pause += min(time.Duration(read.through-read.request.After)*scanPause, maxScanPause)
		}
		o.finishRead(sub, pause)
	})
}

func (o *server) finishRead(sub *subscriber, extraPause time.Duration) {
	sub.isReading, sub.readyTime = false, o.Now()+batchPause+extraPause
	o.serveStreams(sub)
}
