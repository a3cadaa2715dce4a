// Package erasure tells operators when to rotate, and when they may erase a retired epoch's secret. It runs on
// every replica, because an operator rotates only at the request of a majority. It also watches the archive,
// on which erasures depend.
package erasure

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	refreshInterval = time.Second
	// resendInterval bounds the delay that a lost message causes.
	resendInterval = time.Minute
)

// operatorState is what an EpochStatus tells.
type operatorState struct {
	state.EpochState
	hasPendingAudits bool
}

type notifier struct {
	*Context
	// operators and states are the result of the latest refresh, by operator ID.
	operators []*state.Operator
	states    []state.EpochState
	// sent holds the state that each operator was last told.
	sent           map[signature.PublicKey]operatorState
	nextResendTime time.Duration
	proposalCount  int
	// proposedIndex is the ledger index of the latest erasure that this replica has proposed, and certifiedIndex that of
	// the latest that it has seen certified.
	proposedIndex, certifiedIndex uint64
}

// Start starts the machine of every replica.
func Start(c *Context) {
	n := &notifier{Context: c, sent: make(map[signature.PublicKey]operatorState)}
	machine.HandleEvent(c, func(peer machine.Connected) { delete(n.sent, peer.Key) })
	machine.HandleEvent(c, func(machine.LeadershipChanged) { clear(n.sent) })
	machine.HandleEvent(c, n.addProblems)
	c.Schedule(refreshInterval, n.refreshStates)
	startArchiveMonitor(c)
}

func (n *notifier) refreshStates() {
	// A replica without a leader may have an old disk, or none.
	if _, hasLeader := n.GetLeader(); !hasLeader {
		n.Schedule(refreshInterval, n.refreshStates)
		return
	}
	if n.Now() >= n.nextResendTime {
		n.nextResendTime = n.Now() + resendInterval
		clear(n.sent)
	}
	view, audits := n.GetView(), new(machine.PendingAuditQuery)
	n.Publish(audits) // Its handler runs before the read completes.
	var states []state.EpochState
	var err error
	n.Offload(func() {
		states, err = view.ListEpochStates(view.GetRegistry().Operators...)
	}, func() {
		n.Schedule(refreshInterval, n.refreshStates)
		if err != nil {
			// A state transfer can replace the store during the read.
			n.Logger.Warn("cannot read the operators' epoch states", "error", err)
			return
		}
		n.operators, n.states = view.GetRegistry().Operators, states
		for id, epochs := range states {
			closeIndex, hasAudits := audits.CloseIndices[n.operators[id].ID]
			state := operatorState{epochs, hasAudits && closeIndex < epochs.EraseIndex}
			if key := n.operators[id].SigningKey; state != n.sent[key] {
				n.sendStatus(key, state)
			}
		}
		n.proposeErasures()
	})
}

func (n *notifier) sendStatus(operator signature.PublicKey, state operatorState) {
	n.sent[operator] = state
	status := &message.EpochStatus{RequiredEpoch: state.RequiredEpoch, RotationID: state.RotationID,
		NeedsBackup: state.NeedsBackup, UnconfirmedKeyCount: state.UnconfirmedKeyCount, EraseIndex: state.EraseIndex,
		HasPendingAudits: state.hasPendingAudits}
	isLeader := n.IsLeader(n.ReplicaIndex)
	if state.EraseIndex == 0 || !isLeader { // Rotations need the followers' statuses, also while two replicas are down.
		n.Send(operator, new(*status))
	}
	if state.EraseIndex == 0 {
		return
	}
	n.RequestCertifiedEntry(state.EraseIndex, record.ErasureQuorum, func(entry *record.CertifiedEntry, err error) {
		if err == nil {
			status.Erasure, n.certifiedIndex = entry, max(n.certifiedIndex, state.EraseIndex)
		} else if isLeader {
			delete(n.sent, operator)
		}
		if isLeader || err == nil && n.sent[operator] == state {
			n.Send(operator, status)
		}
	})
}

func (n *notifier) proposeErasures() {
	if !n.IsLeader(n.ReplicaIndex) || n.proposalCount > 0 {
		return
	}
	for id, state := range n.states {
		if state.IsErasable() {
			n.proposalCount++
			erasure := &record.EraseEpoch{SigningKey: n.operators[id].SigningKey, Epoch: state.NextErasedEpoch}
			n.ProposeCommand(n.NewCommand(erasure), func(index uint64, _ error) {
				n.proposalCount, n.proposedIndex = n.proposalCount-1, max(n.proposedIndex, index)
			})
		}
	}
}
