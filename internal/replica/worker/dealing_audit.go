package worker

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// auditTimeout is how long the members have to check a session's unused dealings for the worker.
	auditTimeout = 2 * time.Second
	// A worker shows members auditRate dealings a second, of which a request uses auditRequestCost more. The burst covers
	// an aborted session of the largest committee.
	auditRate        = 2000
	auditRequestCost = 3
	auditBurst       = protocol.MaxCommitteeSize * (protocol.MaxCommitteeSize + auditRequestCost)
	// Under load, each operator can make a worker forward forwardingBurst dealings, and then one per
	// forwardingInterval. The burst covers the sessions of an absent member until the draw skips it.
	forwardingBurst    = 128
	forwardingInterval = 10 * time.Second
	// maxAuditedSessionCount descriptors outlast their sessions by several seconds.
	maxAuditedSessionCount = 1024
)

// dealingAuditor keeps the unused dealings of a separate worker from its replica while the cluster is busy, or its
// rate of sessions is high. It shows them to the members itself, and forwards only those that a member has not checked
// in time, and the headers that only the replica can compare with the ledger. See journal/replica-traffic.md.
type dealingAuditor struct {
	node        *Node
	descriptors *simplelru.LRU[protocol.SessionID, *protocol.SignedDescriptor]
	audits      map[protocol.SessionID][]*dealingAudit

	auditLimiter       *rate.Limiter
	forwardingLimiters map[forwardingBudget]*rate.Limiter
	// sentCount and droppedCount cover the time since the last report.
	sentCount, droppedCount uint64
}

// forwardingBudget separates the operators, so that one that never responds displaces nothing of another. Late
// dealings displace none that have arrived in time.
type forwardingBudget struct {
	operator signature.PublicKey
	isLate   bool
}

type dealingAudit struct {
	members           []protocol.Member
	isReshare, isLate bool
	dealings          []message.UncheckedDealing
	// unanswered lists the dealers whose headers no member has answered in the session.
	unanswered protocol.IndexSet
}

func newDealingAuditor(n *Node) *dealingAuditor {
	// NewLRU fails only for a size below 1.
	descriptors, _ := simplelru.NewLRU[protocol.SessionID, *protocol.SignedDescriptor](maxAuditedSessionCount, nil)
	return &dealingAuditor{node: n, descriptors: descriptors, audits: make(map[protocol.SessionID][]*dealingAudit),
		auditLimiter:       rate.NewLimiter(auditRate, auditBurst),
		forwardingLimiters: make(map[forwardingBudget]*rate.Limiter)}
}

func (a *dealingAuditor) isLoaded() bool { return a.node.state.IsBusy || a.node.state.SendDelay > 0 }

func (a *dealingAuditor) takeTokens(limiter *rate.Limiter, count int) bool {
	return limiter.AllowN(eventloop.ConvertLoopTime(a.node.options.Loop.Now()), count)
}

// Send implements message.Sender for the Worker, and takes its unused dealings.
func (a *dealingAuditor) Send(to signature.PublicKey, m message.Message) {
	unused, isUnused := m.(*message.UnusedDealings)
	var signed *protocol.SignedDescriptor
	if isUnused && a.isLoaded() {
		signed, _ = a.descriptors.Peek(unused.SessionID)
	}
	if signed == nil {
		a.node.sender.Send(to, m)
		return
	}
	a.startAudit(unused.SessionID, signed, slices.Clone(unused.Dealings), false)
}

// startAudit shows dealings to the members, and forwards the unchecked ones after auditTimeout.
func (a *dealingAuditor) startAudit(
	id protocol.SessionID, signed *protocol.SignedDescriptor, dealings []message.UncheckedDealing, isLate bool,
) {
	audit := &dealingAudit{members: signed.Descriptor.Members, isReshare: signed.Descriptor.IsReshare(), isLate: isLate,
		dealings: dealings}
	for _, unchecked := range audit.dealings {
		if unchecked.CheckedBy == 0 {
			audit.unanswered.Add(unchecked.Dealing.Header.Dealer)
		}
	}
	a.audits[id] = append(a.audits[id], audit)
	a.sendRequests(signed, audit)
	a.node.options.Loop.Schedule(auditTimeout, func() {
		if a.audits[id] = slices.DeleteFunc(a.audits[id], func(other *dealingAudit) bool {
			return other == audit
		}); len(a.audits[id]) == 0 {
			delete(a.audits, id)
		}
		a.forwardUnchecked(id, audit)
	})
}

// sendRequests sends all of a session's requests or none, since one unchecked member makes the replica audit a dealing.
func (a *dealingAuditor) sendRequests(signed *protocol.SignedDescriptor, audit *dealingAudit) {
	dealers, dealingsByMember := signed.Descriptor.GetDealers(), make([][]protocol.Dealing, len(audit.members))
	dealingCount, requestCount := 0, 0
	for offset, member := range audit.members {
		index := protocol.Index(offset + 1)
		for position := range audit.dealings {
			unchecked := &audit.dealings[position]
			if protocol.FindIndex(dealers, member.SigningKey) == unchecked.Dealing.Header.Dealer {
				unchecked.CheckedBy.Add(index)
			} else if !unchecked.CheckedBy.Contains(index) {
				dealingsByMember[offset] = append(dealingsByMember[offset], *unchecked.Dealing)
			}
		}
		dealingCount += len(dealingsByMember[offset])
		requestCount += min(len(dealingsByMember[offset]), 1)
	}
	if !a.takeTokens(a.auditLimiter, dealingCount+auditRequestCost*requestCount) {
		return
	}
	a.sentCount += uint64(dealingCount)
	for offset, dealings := range dealingsByMember {
		if len(dealings) > 0 {
			a.node.sender.Send(audit.members[offset].SigningKey, &message.DealingAuditRequest{Descriptor: signed.Descriptor,
				ExchangeProofs: signed.ExchangeProofs, Dealings: dealings})
		}
	}
}

func (a *dealingAuditor) handleResponse(from signature.PublicKey, response *message.DealingAuditResponse) {
	for _, audit := range a.audits[response.SessionID] {
		member := protocol.FindIndex(audit.members, from)
		for index := range audit.dealings {
			if unchecked := &audit.dealings[index]; member != 0 && response.Dealers.Contains(unchecked.Dealing.Header.Dealer) {
				unchecked.CheckedBy.Add(member)
			}
		}
	}
}

// admitForwarding charges budget for one dealing, and reports whether it covers that.
func (a *dealingAuditor) admitForwarding(budget forwardingBudget) bool {
	if a.forwardingLimiters[budget] == nil {
		a.forwardingLimiters[budget] = rate.NewLimiter(rate.Every(forwardingInterval), forwardingBurst)
	}
	return !a.isLoaded() || a.takeTokens(a.forwardingLimiters[budget], 1)
}

// forwardUnchecked gives the replica what a member within its budget has not checked. A member compares no header
// in an audit, so the replica also gets each other header that none has answered in the session.
func (a *dealingAuditor) forwardUnchecked(id protocol.SessionID, audit *dealingAudit) {
	all, unused := protocol.NewIndexRange(len(audit.members)), &message.UnusedDealings{SessionID: id}
	for _, unchecked := range audit.dealings {
		for member := range (all &^ unchecked.CheckedBy).All() {
			// Reshares keep an absent member for longer than any budget lasts.
			key := audit.members[member-1].SigningKey
			isKeptAbsent := audit.isReshare && !(nodeHost{a.node}).IsConnected(key)
			if !isKeptAbsent && !a.admitForwarding(forwardingBudget{key, audit.isLate}) {
				a.droppedCount++
				unchecked.CheckedBy.Add(member)
			}
		}
		if all&^unchecked.CheckedBy != 0 {
			unused.Dealings = append(unused.Dealings, unchecked)
		} else if header := unchecked.Dealing.Header; audit.unanswered.Contains(header.Dealer) {
			unused.Dealings = append(unused.Dealings,
				message.UncheckedDealing{Dealing: &protocol.Dealing{Header: header}, CheckedBy: all})
		}
	}
	if len(unused.Dealings) > 0 {
		a.node.sender.Send(a.node.replicaKey, unused)
	}
}

func (a *dealingAuditor) addToReport(report *message.WorkerReport) {
	report.AuditedDealingCount, report.DroppedDealingCount, a.sentCount, a.droppedCount = a.sentCount, a.droppedCount, 0, 0
}
