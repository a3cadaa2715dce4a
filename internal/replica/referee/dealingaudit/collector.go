package dealingaudit

import (
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/node/fairshare"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxSessionAge is the number of ledger entries after a session's closing record within which its dealings count.
	maxSessionAge = 16384
	// unknownSessionDelay is the time that the replica has to apply the opening of a session that a dealer names.
	unknownSessionDelay = 2 * time.Second
	// lateDealingCost is the processor time that is charged for a dealing that follows its session.
	lateDealingCost = 450 * time.Microsecond
)

// peerLimits are separate from those of other requests, so that late dealings delay no evidence.
var peerLimits = fairshare.Limits{TotalRate: 0.1, PeerRate: 0.05, Burst: 2 * time.Second}

// collector selects the dealings that need an audit.
type collector struct {
	*Context
	sender *sender
	meter  *fairshare.Meter
	// sessions has a capacity that covers maxSessionAge, so that a repeated dealing causes no second audit.
	sessions *simplelru.LRU[protocol.SessionID, *collectedSession]
}

type collectedSession struct {
	// headers holds that of the first authentic dealing of each dealer.
	headers []protocol.Header
	// waiting holds those dealings until the session closes.
	waiting []message.UncheckedDealing
}

// Start starts the machine of every replica.
func Start(context *Context) {
	c := &collector{Context: context, sender: startSender(context), meter: fairshare.NewMeter(peerLimits)}
	// NewLRU fails only for a size below 1.
	c.sessions, _ = simplelru.NewLRU[protocol.SessionID, *collectedSession](maxSessionAge, nil)
	machine.HandleEvent(c, c.handleCommit)
	machine.HandleEvent(c, func(event machine.LateDealingReceived) {
		c.handleLateDealing(event.From, event.Response)
	})
	machine.HandleWorkerMessage(c, func(_ machine.Peer, unused *message.UnusedDealings) {
		c.addDealings(unused.SessionID, unused.Dealings, nil)
	})
	machine.HandleWorkerMessage(c, func(_ machine.Peer, report *message.WorkerReport) {
		c.RecordMetric(sentMetric, int(report.AuditedDealingCount))
		c.RecordMetric(droppedMetric, int(report.DroppedDealingCount))
	})
}

func (c *collector) handleLateDealing(from machine.Peer, response *message.DealResponse) {
	if !c.meter.AdmitWork(from.Key, lateDealingCost, c.Now()) {
		c.RecordMetric(droppedMetric, 1)
		return
	}
	id, dealings := response.SessionID, []message.UncheckedDealing{{Dealing: &response.Dealing}}
	c.addDealings(id, dealings, func() {
		c.Schedule(unknownSessionDelay, func() { c.addDealings(id, dealings, nil) })
	})
}

// addDealings takes dealings from any source. It calls onUnknown, unless that is nil, if the ledger lacks the session.
func (c *collector) addDealings(id protocol.SessionID, dealings []message.UncheckedDealing, onUnknown func()) {
	if !c.sender.hasLedger {
		return
	}
	var result *inspection
	c.OffloadRead(func(view Ledger) (err error) {
		result, err = inspectDealings(view, id, dealings)
		return err
	}, func() {
		switch {
		case result == nil && onUnknown != nil:
			onUnknown()
		case result != nil:
			result.dealings = c.removeRepeated(result)
			c.handleInspection(result)
		}
	})
}

// removeRepeated returns the dealings of result that are their dealers' first in the session.
func (c *collector) removeRepeated(result *inspection) (first []message.UncheckedDealing) {
	for _, unchecked := range result.dealings {
		s, header := c.getSession(result.SessionID), unchecked.Dealing.Header
		index := slices.IndexFunc(s.headers, func(known protocol.Header) bool { return known.Dealer == header.Dealer })
		switch {
		case index < 0:
			header.Constant = slices.Clone(header.Constant) // The original keeps its whole message in memory.
			s.headers, first = append(s.headers, header), append(first, unchecked)
		case !s.headers[index].HasSameContent(&header):
			result.evidence = append(result.evidence, result.NewEquivocationEvidence(s.headers[index], header))
		}
	}
	return first
}

func (c *collector) getSession(id protocol.SessionID) *collectedSession {
	s, found := c.sessions.Peek(id)
	if !found {
		s = new(collectedSession)
		c.sessions.Add(id, s)
	}
	return s
}

func (c *collector) handleInspection(result *inspection) {
	if result.expiredCount > 0 {
		c.RecordMetric(droppedMetric, result.expiredCount)
	}
	for _, evidence := range result.evidence {
		c.Publish(machine.VerdictRequested{Evidence: evidence,
			Culprit: result.GetDealer(evidence.Header.Dealer).SigningKey, Done: func() {}})
	}
	if len(result.dealings) == 0 {
		return
	}
	if result.closeIndex > 0 {
		c.sender.storeDealings(result)
		return
	}
	s := c.getSession(result.SessionID)
	s.waiting = append(s.waiting, result.dealings...)
	// The session may have closed during the inspection.
	if session, err := c.GetView().FindSession(result.SessionID); err == nil && session.State != state.SessionOpen {
		c.inspectWaiting(result.SessionID)
	} else if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		c.ReportFailure(err)
	}
}

func (c *collector) handleCommit(event machine.Committed) {
	for _, result := range event.Results {
		if result.ClosedSession != nil {
			c.inspectWaiting(result.Session.ID)
		}
	}
}

// inspectWaiting compares the waiting dealings of a closed session with its closing record.
func (c *collector) inspectWaiting(id protocol.SessionID) {
	s, found := c.sessions.Peek(id)
	if !found || len(s.waiting) == 0 {
		return
	}
	waiting := s.waiting
	s.waiting = nil
	var result *inspection
	c.OffloadRead(func(view Ledger) (err error) {
		result, err = inspectDealings(view, id, waiting)
		return err
	}, func() {
		if result != nil {
			c.handleInspection(result)
		}
	})
}
