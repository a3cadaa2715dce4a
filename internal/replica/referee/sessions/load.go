package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
)

// sessionCost is that of a session, disputed or not. See journal/admission-controller.md.
var sessionCost = scheduler.Cost{Weight: 1, Target: 400 * time.Millisecond}

// maxOpenSessionCount bounds the memory of sessions that wait for late members.
const maxOpenSessionCount = 2 * scheduler.MaxLimit

// getFlow returns the unit among which the limiter is fair.
func (r *request) getFlow() string { return "keys/" + r.owner.Tenant }

func (m *manager) newSessionWork(r *request) scheduler.Work {
	return scheduler.Work{Flow: r.getFlow(), Cost: sessionCost,
		IsBackground: r.isBackground && r.priority == scheduler.PriorityRepair}
}

// canOpenSession holds the bounds that do not depend on the load. The average operator may use half of its session
// quota; the other half covers uneven draws and outcomes that are in transit.
func (m *manager) canOpenSession() bool {
	committeeSize := int(m.Genesis.CommitteeSize)
	admittedCount := len(m.requests) - m.queuedCount // Unlike m.sessions, it includes uncommitted openings.
	return m.pool.IsSettled && admittedCount < maxOpenSessionCount &&
		admittedCount*committeeSize < dkg.MaxMemberSessions/2*max(m.pool.OnlineCount, committeeSize)
}

// uncertifiedKey is an issued key whose client still waits for the witnesses and the checkpoint.
type uncertifiedKey struct {
	ledgerSize uint64
	permit     *scheduler.Permit
}

// holdPermitUntilCertified takes the permit of a request whose key is the ledger entry at index.
func (m *manager) holdPermitUntilCertified(r *request, index uint64) {
	if r.permit != nil && !r.permit.IsQueued() { // The permit of a resumed session may not have started.
		m.uncertified, r.permit = append(m.uncertified, uncertifiedKey{index + 1, r.permit}), nil
	}
}

func (m *manager) releaseCertifiedPermits(event machine.LedgerCertified) {
	for len(m.uncertified) > 0 && m.uncertified[0].ledgerSize <= event.Size {
		m.uncertified[0].permit.Release()
		m.uncertified = m.uncertified[1:]
	}
}
