package witness

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// busyProposalInterval follows a busy cluster's segment, unless that is full. Each segment costs the cluster about
	// 25 ms of processor time, whatever its size. See journal/light-leader.md.
	busyProposalInterval = 50 * time.Millisecond
	// maxProposalInterval replaces it while the leader limits the rate.
	maxProposalInterval = 100 * time.Millisecond
	// Every session per second above unpacedSessionRate adds proposalIntervalPerSession, whatever the load.
	unpacedSessionRate         = 20
	proposalIntervalPerSession = 800 * time.Microsecond
	// idleProposalDelay is how long entries that nobody awaits stay without a proposal.
	idleProposalDelay = time.Second
	// realignmentTimeout is how long the followers may stay at a size at which no proposal starts.
	realignmentTimeout = 750 * time.Millisecond
	// reencodingTimeout is how long they may stay at any size. A release of recovery data changes the encoding.
	reencodingTimeout = 5 * time.Second
)

var proposalsMetric = machine.NewMetric("referee_proposed_segments_total", "Segments proposed for witnessing.")

// proposer is the leader's sequence of contiguous segments. Replacing it abandons the segment that is being encoded.
type proposer struct {
	// segments holds those that the leader or the followers do not know to be witnessed.
	segments []*pendingSegment
	// nextIndex is the start of the next segment, or 0 for the witnessed size at that time.
	nextIndex uint64
	// proposalEnd is the end of the entries that the leader must propose, because followers may have signed an
	// earlier assignment of them.
	proposalEnd uint64
	// isBlocked is set while a segment is encoded, or until the next one is due.
	isBlocked bool
	// intervalTimer is set while the next one is not due. Entries below expeditedSize are due at once.
	intervalTimer eventloop.Timer
	expeditedSize uint64
	// proposalTime is when the last segment was started that reached the end of the ledger.
	proposalTime time.Duration
	// commonSize is the result of findCommonSize at every tick since commonSizeTime.
	commonSize     uint64
	commonSizeTime time.Duration
}

// restartProposer starts a new sequence at nextIndex, or at the witnessed size if that is 0.
func (w *writer) restartProposer(nextIndex uint64) {
	w.proposer = &proposer{nextIndex: nextIndex, proposalEnd: w.GetView().GetSize()}
}

// findCommonSize returns the size that the leader and two followers know to be witnessed, or 0. Two correct replicas
// are among them, from which all others adopt it.
func (w *writer) findCommonSize() uint64 { return min(w.witnessed.Size, w.findPeerSize()) }

// proposeSegment waits for the sizes of two followers, so that an emptied disk adopts their size first.
func (w *writer) proposeSegment() {
	p, commonSize := w.proposer, w.findCommonSize()
	if p == nil || !w.isReadable() || commonSize == 0 {
		return
	}
	if len(p.segments) > 0 && p.segments[0].header.End.Size <= commonSize {
		w.measureAssignment(p.segments[0])
	}
	p.segments = slices.DeleteFunc(p.segments, func(s *pendingSegment) bool { return s.header.End.Size <= commonSize })
	if p.nextIndex == 0 {
		p.nextIndex = w.witnessed.Size
	}
	if p.isBlocked || p.nextIndex >= max(w.requiredSize, w.witnessed.Size) || isWindowFull(p.segments) {
		return
	}
	set, startIndex := w.findSet(p.nextIndex), p.nextIndex
	if set == nil {
		return
	}
	if delay := p.proposalTime + w.getProposalInterval() - w.Now(); delay > 0 && p.nextIndex >= p.expeditedSize {
		p.isBlocked, p.intervalTimer = true, w.Schedule(delay, func() { w.resumeProposer(p) })
		return
	}
	if w.assignEntries(p, set) {
		return
	}
	p.isBlocked = true
	startTime := w.Now()
	view, s := w.GetView(), &pendingSegment{set: set, proposal: new(message.SegmentProposal)}
	var err error
	w.Offload(func() {
		encoded, encodeErr := w.encodeSegment(view, set, startIndex, view.GetSize(), set.getSegmentSize(), 0)
		if err = encodeErr; err == nil {
			s.header, s.digest = encoded.Header, encoded.Header.ComputeDigest()
			s.proposal.Header, s.proposal.Signature = s.header, w.SigningKey.Sign(s.digest)
		}
	}, func() {
		switch {
		case w.proposer != p:
		case err != nil:
			w.ReportFailure(err)
			w.Schedule(reencodingTimeout, func() { w.resumeProposer(p) })
		default:
			s.startTime, s.proposal.Senders = w.Now(), w.chooseSenders()
			p.segments, p.nextIndex = append(p.segments, s), s.header.End.Size
			if p.nextIndex == view.GetSize() {
				p.proposalTime = startTime
			}
			w.cacheRoot(s.header.End)
			w.RecordMetric(proposalsMetric, 1)
			w.sendProposal(s)
			w.resumeProposer(p)
		}
	})
}

func (w *writer) getProposalInterval() time.Duration {
	interval := min(time.Duration(max(w.GetSessionRate()-unpacedSessionRate, 0))*proposalIntervalPerSession,
		maxProposalInterval)
	switch {
	case !w.IsBusy():
		return interval
	case w.IsSaturatedByOwnWork():
		return maxProposalInterval
	}
	return max(interval, busyProposalInterval)
}

func (w *writer) resumeProposer(p *proposer) {
	p.isBlocked, p.intervalTimer = false, nil
	w.proposeSegment()
}

func (w *writer) expediteProposal(event machine.CertificationExpedited) {
	if p := w.proposer; p != nil {
		if p.expeditedSize = event.Size; p.intervalTimer != nil {
			p.intervalTimer.Stop()
			w.resumeProposer(p)
		}
	}
}

// chooseSenders returns the healthy followers, which divide the witnesses among them.
func (w *writer) chooseSenders() (senders protocol.IndexSet) {
	for index := range protocol.RefereeCount {
		if link := w.GetReplicaLink(index); index != w.ReplicaIndex && link.IsConnected && !link.IsImpaired &&
			w.peers[index].verified.End.Size > 0 {
			senders.Add(protocol.Index(index + 1))
		}
	}
	return senders
}

func (w *writer) sendProposal(s *pendingSegment) {
	for index, party := range w.Genesis.Referees {
		if index != w.ReplicaIndex && w.peers[index].verified.End.Size < s.header.End.Size {
			w.Send(party.Key, s.proposal)
		}
	}
}

// isBoundary reports whether a proposed segment, or the next one, starts at size. Followers can divide assigned entries
// at any size.
func (p *proposer) isBoundary(size uint64) bool {
	return size == p.nextIndex ||
		slices.ContainsFunc(p.segments, func(s *pendingSegment) bool {
			return s.header.Start.Size == size || s.proposal == nil && s.header.Start.Size < size && size < s.header.End.Size
		})
}

// realignProposals follows an increase of the witnessed size. If the segments of an earlier leader have caused it,
// followers accept only a segment that starts there.
func (w *writer) realignProposals() {
	if p := w.proposer; p != nil && !p.isBoundary(w.witnessed.Size) {
		w.restartProposer(0)
	}
}

// checkProposals runs at each tick. It repeats proposals, and restarts the sequence at the followers' size if that
// stays behind: they have missed acknowledgements that only the leader has received.
func (w *writer) checkProposals() {
	p, commonSize, now := w.proposer, w.findCommonSize(), w.Now()
	if p == nil || commonSize == 0 {
		return
	}
	if commonSize != p.commonSize || commonSize >= p.nextIndex {
		p.commonSize, p.commonSizeTime = commonSize, now
	}
	if age := now - p.commonSizeTime; age >= reencodingTimeout || age >= realignmentTimeout && !p.isBoundary(commonSize) {
		w.restartProposer(commonSize)
		p = w.proposer
	}
	for _, s := range p.segments {
		if s.proposal != nil && now-s.startTime >= tickInterval {
			w.sendProposal(s)
		}
	}
	if w.GetView().GetSize() <= max(w.requiredSize, w.witnessed.Size) {
		w.unrequiredTime = now
	} else if now-w.unrequiredTime >= idleProposalDelay {
		w.raiseRequiredSize(w.GetView().GetSize())
	}
	w.proposeSegment()
}
