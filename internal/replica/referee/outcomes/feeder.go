package outcomes

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxFeedBytes ends a feed after the claim that reaches it.
	maxFeedBytes = 2 << 20
	// A worker whose link holds maxFeedQueueSize unsent bytes, or that lacks maxUnfedCount outcomes, gets a new feed.
	maxFeedQueueSize = 16 << 20
	maxUnfedCount    = 8192
)

// feeder sends each certified outcome once to the replica's worker with message.DutyFanOut.
type feeder struct {
	*Context
	// feed is nil unless a worker has that duty.
	feed *feed
}

type feed struct {
	worker signature.PublicKey
	// nextIndex is the first ledger index that the worker lacks, and unfed lists the outcomes from there on.
	nextIndex uint64
	unfed     []unfedOutcome
	// isBusy is set while the feeder awaits a checkpoint, or reads the ledger.
	isBusy bool
}

type unfedOutcome struct {
	listedOutcome
	hints protocol.DecodingHints
}

func startFeeder(c *Context) {
	f := &feeder{Context: c}
	machine.HandleEvent(c, func(machine.LedgerReplaced) { f.feed = nil })
	machine.HandleEvent(c, f.handleCommit)
}

func (f *feeder) handleCommit(event machine.Committed) {
	worker, hasWorker := f.FindWorker(f.ReplicaIndex, message.DutyFanOut)
	switch {
	case !hasWorker:
		f.feed = nil
		return
	case len(event.Results) == 0:
		return
	case f.feed == nil || f.feed.worker != worker || len(f.feed.unfed) >= maxUnfedCount:
		f.feed = &feed{worker: worker, nextIndex: event.Results[0].Index}
	}
	for index := range event.Results {
		if result := &event.Results[index]; result.ClosedSession != nil {
			listed := listedOutcome{openIndex: result.ClosedSession.OpenIndex, closeIndex: result.Index}
			f.feed.unfed = append(f.feed.unfed, unfedOutcome{listed, copyHints(result)})
		}
	}
	f.continueFeed(f.feed)
}

// continueFeed waits for the certification of the first unfed outcome. After a timeout, the next commit repeats that.
func (f *feeder) continueFeed(current *feed) {
	if current.isBusy || len(current.unfed) == 0 {
		return
	}
	current.isBusy = true
	size := current.unfed[0].closeIndex + 1
	f.RequestCertification(size, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		switch {
		case err != nil || f.feed != current:
			current.isBusy = false
		case f.GetQueueSize(current.worker) > maxFeedQueueSize:
			f.feed = nil
		default:
			f.sendFeed(current, log)
		}
	})
}

func (f *feeder) sendFeed(current *feed, log *ledger.CertifiedLog) {
	view, start, unfed := f.GetView(), current.nextIndex, current.unfed
	var built *message.OutcomeFeed
	var end uint64
	var err error
	f.Offload(func() { built, end, err = readFeed(view, log, start, unfed) }, func() {
		switch {
		case f.feed != current:
		case err != nil:
			f.feed = nil
			f.ReportFailure(err)
		default:
			built.NewKeyIntervalMs = uint16(min(f.computeNewKeyInterval(), message.MinOutcomeBatchInterval).Milliseconds())
			f.Send(current.worker, built)
			current.nextIndex, current.unfed, current.isBusy = end, current.unfed[len(built.Claims):], false
			if built.Checkpoint == nil {
				current.isBusy = true
				f.sendFeed(current, log)
			}
			f.continueFeed(current)
		}
	})
}

// readFeed returns the feed from start to end, exclusive, which is the size of log unless a limit is reached.
func readFeed(
	view Ledger, log *ledger.CertifiedLog, start uint64, unfed []unfedOutcome,
) (built *message.OutcomeFeed, end uint64, err error) {
	built, end = &message.OutcomeFeed{Start: start}, min(log.GetSize(), start+message.MaxFeedLength)
	claimBytes := 0
	for _, next := range unfed {
		if next.closeIndex >= end || claimBytes >= maxFeedBytes {
			end = min(end, next.closeIndex)
			break
		}
		claim, err := readFullClaim(view, next.openIndex, next.hints)
		if err != nil {
			return nil, 0, err
		}
		built.Claims, claimBytes = append(built.Claims, claim), claimBytes+len(claim)
	}
	if end == log.GetSize() {
		built.Checkpoint = log.GetSigned()
	}
	built.Frontier, built.Leaves, err = view.ReadWindowHashes(start, end)
	return built, end, err
}
