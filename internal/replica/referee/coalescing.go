package referee

import (
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// busyDeferral is how long a busy follower's requests and reports wait for a Raft message to the leader.
	busyDeferral               = 25 * time.Millisecond
	proposalIntervalPerSession = 250 * time.Microsecond
	maxProposalInterval        = 40 * time.Millisecond
	// Each reshare needs a request to every member. maxConfirmationDelay is below the interval of their repetition.
	confirmationDelayPerSession, maxConfirmationDelay = 3 * time.Millisecond, 400 * time.Millisecond
)

// rateMeter estimates the records of some kind per second, with a time constant of one second.
type rateMeter struct {
	rate       float64
	sampleTime time.Duration
}

func (m *rateMeter) getRate(now time.Duration) float64 {
	return m.rate * math.Exp((m.sampleTime - now).Seconds())
}

func (m *rateMeter) recordResults(results []state.Result, now time.Duration, isCounted func(*state.Result) bool) {
	m.rate, m.sampleTime = m.getRate(now), now
	for index := range results {
		if isCounted(&results[index]) {
			m.rate++
		}
	}
}

// GetSessionRate implements machine.Host.
func (n *Node) GetSessionRate() int {
	rate := int(n.sessionRate.getRate(n.options.Loop.Now()))
	if n.options.GetMinSessionRate != nil {
		return max(rate, n.options.GetMinSessionRate())
	}
	return rate
}

// GetNewKeyRate implements machine.Host.
func (n *Node) GetNewKeyRate() int { return int(n.newKeyRate.getRate(n.options.Loop.Now())) }

// getProposalInterval grows with the rate of sessions, from 10 ms at 40 a second to its limit at 160.
func (n *Node) getProposalInterval() time.Duration {
	return min(time.Duration(n.GetSessionRate())*proposalIntervalPerSession, maxProposalInterval)
}

// getSendDelay returns how long m may wait to share a packet with other messages.
func (n *Node) getSendDelay(m message.Message) time.Duration {
	if request, isRequest := m.(*message.KeyRequest); isRequest && request.Generation == 0 && n.isExpediting() {
		return 0
	}
	switch m.(type) {
	case *message.KeyRequest, *message.ProgressReport:
		if n.IsBusy() || n.GetSessionRate() >= machine.HighSessionRate {
			return busyDeferral
		}
	case *message.Assignment, *message.WorkerAssignment, *message.DraftReceipt, *message.KeyVerification,
		*message.SessionResult, *message.RunnerApprovalRequest, *message.RunnerApprovalResponse, *message.SessionStatus:
		return machine.ComputeSendDelay(n.GetSessionRate())
	case *message.Release, *message.ReplicaState: // No session waits for them.
		return 3 * machine.ComputeSendDelay(n.GetSessionRate())
	case *message.ConfirmationRequest:
		return min(time.Duration(n.GetSessionRate())*confirmationDelayPerSession, maxConfirmationDelay)
	}
	return 0
}
