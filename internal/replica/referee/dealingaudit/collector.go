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
	// dealerMeter admits late dealings, and replicaMeter copies.
	dealerMeter, replicaMeter *fairshare.Meter
	// sessions has a capacity that covers maxSessionAge, so that a repeated dealing causes no second audit.
	sessions *simplelru.LRU[protocol.SessionID, *collectedSession]
}

type collectedSession struct {
	headers []collectedHeader
	// waiting holds those dealings until the session closes.
	waiting []message.UncheckedDealing
}

// collectedHeader is that of the first authentic dealing of a dealer.
type collectedHeader struct {
	protocol.Header
	// checkedBy lists the members that have checked the dealing according to every source. A compromised replica can
	// claim that the victim has, and an honest one names further members in later copies.
	checkedBy protocol.IndexSet
}

// Start starts the machine of every replica.
func Start(context *Context) {
	c := &collector{Context: context, sender: startSender(context), dealerMeter: fairshare.NewMeter(peerLimits),
		replicaMeter: fairshare.NewMeter(peerLimits)}
	// NewLRU fails only for a size below 1.
	c.sessions, _ = simplelru.NewLRU[protocol.SessionID, *collectedSession](maxSessionAge, nil)
	machine.HandleEvent(c, c.handleCommit)
	machine.HandleEvent(c, func(event machine.LateDealingReceived) {
		c.addMeteredDealings(event.From, c.ReplicaIndex, event.Response.SessionID,
			[]message.UncheckedDealing{{Dealing: &event.Response.Dealing}})
	})
	machine.HandleWorkerMessage(c, func(_ machine.Peer, unused *message.UnusedDealings) {
		c.addDealings(c.ReplicaIndex, unused.SessionID, unused.Dealings, nil)
	})
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, copies *message.UnusedDealings) {
		if from.Index != c.ReplicaIndex {
			c.addMeteredDealings(from, from.Index, copies.SessionID, copies.Dealings)
		}
	})
	machine.HandleWorkerMessage(c, func(_ machine.Peer, report *message.WorkerReport) {
		c.RecordMetric(sentMetric, int(report.AuditedDealingCount))
		c.RecordMetric(droppedMetric, int(report.DroppedDealingCount))
	})
}

// addMeteredDealings takes dealings from a dealer or another replica.
func (c *collector) addMeteredDealings(
	from machine.Peer, source int, id protocol.SessionID, dealings []message.UncheckedDealing,
) {
	meter := c.dealerMeter
	if source != c.ReplicaIndex {
		meter = c.replicaMeter
	}
	if !meter.AdmitWork(from.Key, time.Duration(max(len(dealings), 1))*lateDealingCost, c.Now()) {
		c.RecordMetric(droppedMetric, len(dealings))
		return
	}
	c.addDealings(source, id, dealings, func() {
		c.Schedule(unknownSessionDelay, func() { c.addDealings(source, id, dealings, nil) })
	})
}

// addDealings takes dealings that the replica with index source has received. It calls onUnknown, unless that is nil,
// if the ledger lacks the session.
func (c *collector) addDealings(
	source int, id protocol.SessionID, dealings []message.UncheckedDealing, onUnknown func(),
) {
	if !c.sender.hasLedger {
		return
	}
	var result *inspection
	c.OffloadRead(func(view Ledger) (err error) {
		result, err = inspectDealings(view, id, dealings, source != c.ReplicaIndex)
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

// removeRepeated returns the dealings of result that are new, or that need further members. It omits the earlier ones.
func (c *collector) removeRepeated(result *inspection) (first []message.UncheckedDealing) {
	for _, unchecked := range result.dealings {
		s, header := c.getSession(result.SessionID), unchecked.Dealing.Header
		index := slices.IndexFunc(s.headers, func(known collectedHeader) bool { return known.Dealer == header.Dealer })
		if index < 0 {
			header.Constant = slices.Clone(header.Constant) // The original keeps its whole message in memory.
			s.headers, first = append(s.headers, collectedHeader{header, unchecked.CheckedBy}), append(first, unchecked)
			continue
		}
		switch known := &s.headers[index]; {
		case !known.HasSameContent(&header):
			result.evidence = append(result.evidence, result.NewEquivocationEvidence(known.Header, header))
		case known.checkedBy&^unchecked.CheckedBy != 0:
			further := known.checkedBy &^ unchecked.CheckedBy
			known.checkedBy, unchecked.CheckedBy = known.checkedBy&^further, result.GetAllIndices()&^further
			first = append(first, unchecked)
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
		result, err = inspectDealings(view, id, waiting, false)
		return err
	}, func() {
		if result != nil {
			c.handleInspection(result)
		}
	})
}
