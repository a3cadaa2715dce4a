package witness

import (
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	// A replica asks each witness for its head every headInterval, or every urgentHeadInterval while it waits for them.
	headInterval       = segment.LeaseDuration / 2
	urgentHeadInterval = 500 * time.Millisecond
	// headTimeout is how long a healthy witness takes to respond.
	headTimeout = 3 * time.Second
)

// headState is the writer's knowledge of the witnesses' stores.
type headState struct {
	heads     map[protocol.OperatorID]*head
	lastNonce uint64
}

type head struct {
	// report is the latest one since the replica's start, or nil.
	report *message.HeadReport
	// nonce is that of the request that awaits its report since firstRequestTime, or 0.
	nonce                             uint64
	firstRequestTime, lastRequestTime time.Duration
	// reportExpiry counts from the first request that the last solicited report can answer. leaseExpiry is that of the
	// last report whose head the ledger has contained.
	reportExpiry, leaseExpiry time.Duration
}

// listSets returns the sets from that of the first unwitnessed entry to the latest one. For a ledger without a set, it
// returns the one that an upgrade starts, if any, because the disk may be a copy from before that upgrade.
func (w *writer) listSets() (sets []*witnessSet) {
	view := w.GetView()
	if !w.isWitnessing() {
		if members := view.SelectFullWitnessSet(); len(members) > 0 {
			return []*witnessSet{w.newSet(members, math.MaxUint64)}
		}
	}
	for index := max(w.witnessed.Size, view.GetWitnessBaseSize()); index <= view.GetSize(); {
		set := w.findSet(index)
		if set == nil {
			break
		}
		sets, index = append(sets, set), set.endIndex
	}
	return sets
}

func (w *writer) listPolledSets() []*witnessSet {
	return append(w.listSets(), w.listSelectionSets()...)
}

func (w *writer) requestHead(operator protocol.OperatorID, key signature.PublicKey) {
	if w.heads[operator] == nil {
		w.heads[operator] = new(head)
	}
	h := w.heads[operator]
	if h.lastRequestTime = w.Now(); h.nonce == 0 {
		w.lastNonce++
		h.nonce, h.firstRequestTime = w.lastNonce, w.Now()
	}
	w.Send(key, &message.HeadRequest{Nonce: h.nonce})
}

func (w *writer) requestHeadOnConnect(peer machine.Peer) {
	if slices.ContainsFunc(w.listPolledSets(), func(set *witnessSet) bool {
		return slices.Contains(set.members, peer.Operator.ID)
	}) {
		w.requestHead(peer.Operator.ID, peer.Key)
	}
}

func (w *writer) pollHeads() {
	interval := headInterval
	if !w.isCurrent || !w.hasLease() || w.getStallDuration() >= urgentHeadInterval {
		interval = urgentHeadInterval
	}
	for _, set := range w.listPolledSets() {
		for index, operator := range set.members {
			h := w.heads[operator]
			if w.IsConnected(set.keys[index]) && (h == nil || h.nonce == 0 && w.Now()-h.firstRequestTime >= interval ||
				h.nonce != 0 && w.Now()-h.lastRequestTime >= urgentHeadInterval) {
				w.requestHead(operator, set.keys[index])
			}
		}
	}
}

// handleHeadReport accepts one report per request, and a second one if the store has become anchored. That bounds the
// roots that a witness makes the replica compute. An unsolicited report refuses a piece, and counts only if it raises
// the witness's term above the ledger's.
func (w *writer) handleHeadReport(from machine.Peer, report *message.HeadReport) {
	switch h := w.heads[from.Operator.ID]; {
	case h == nil:
		return
	case report.Nonce != 0 && report.Nonce == h.nonce:
		h.report, h.nonce, h.reportExpiry = report, 0, h.firstRequestTime+segment.LeaseDuration
	case report.Nonce != 0 && h.report != nil && report.Nonce == h.report.Nonce && report.IsAnchored &&
		!h.report.IsAnchored:
		h.report = report
	case report.Term > w.witnessed.Term && (h.report == nil || h.report.Term <= w.witnessed.Term):
		h.report = report
	default:
		return
	}
	if !w.canSignSegments() {
		w.updateState()
	} else if report.Term > w.witnessed.Term || !w.hasLease() {
		w.publishCondition()
	}
}

func (w *writer) countReports(set *witnessSet, isMatch func(*message.HeadReport) bool) (count int) {
	for _, operator := range set.members {
		if h := w.heads[operator]; h != nil && h.report != nil && isMatch(h.report) {
			count++
		}
	}
	return count
}

// isFenced reports whether a correct witness has accepted a later term.
func (w *writer) isFenced(sets []*witnessSet) bool {
	return slices.ContainsFunc(sets, func(set *witnessSet) bool {
		return w.countReports(set, func(report *message.HeadReport) bool { return report.Term > w.witnessed.Term }) >
			set.quorum.FaultCount
	})
}

func (w *writer) describeWitnesses(set *witnessSet) status.Witnessing {
	description := status.Witnessing{Quorum: set.quorum, WitnessedSize: w.witnessed.Size,
		Members: make([]status.Witness, len(set.members))}
	for index, operator := range set.members {
		member, h := &description.Members[index], w.heads[operator]
		member.Operator, member.Health = operator, w.assessWitness(set.keys[index], h)
	}
	return description
}

func (w *writer) assessWitness(key signature.PublicKey, h *head) status.WitnessHealth {
	switch {
	case !w.IsConnected(key):
		return status.WitnessDisconnected
	case h != nil && h.nonce != 0 && w.Now()-h.firstRequestTime >= headTimeout:
		return status.WitnessUnresponsive
	case h == nil || h.report == nil:
		return status.WitnessHealthy
	case h.report.IsFailing:
		return status.WitnessFailing
	case h.report.Term > w.witnessed.Term:
		return status.WitnessFenced
	}
	if local, found := w.findBoundary(h.report.Head.Size); found && h.report.Term == w.witnessed.Term &&
		local != h.report.Head {
		return status.WitnessConflicting
	}
	return status.WitnessHealthy
}
