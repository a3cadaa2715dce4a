package operator

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// pendingSweepInterval exceeds the interval at which every replica repeats the record of its latest recovery.
const pendingSweepInterval = 15 * time.Second

// handleOutcome drops the pending shares of a live session. Any other outcome may follow a recovery that the operator
// does not know yet, so sweepShares decides later.
func (p *pendingShares) handleOutcome(t *sharestore.Transaction, outcome *protocol.Outcome) error {
	context := outcome.Descriptor.ComputeContext()
	if p.live[context] != nil {
		delete(p.live, context)
		return t.SettlePending(context)
	}
	exists, err := t.HasPending(context)
	if exists {
		t.PutClosedSession(&sharestore.ClosedSession{Context: context, OpenIndex: outcome.Descriptor.OpenIndex,
			CloseIndex: outcome.LedgerIndex})
		p.isSwept = false
	}
	return err
}

// listClosedSessions separates the closed sessions by whether a known recovery lies between their two records.
func (p *pendingShares) listClosedSessions() (ordinary, interrupted []protocol.Digest, err error) {
	sessions, listErr := p.node.shares.ListClosedSessions()
	forkIndices, _, err := p.node.retention.listForkIndices()
	for _, closed := range sessions {
		if slices.ContainsFunc(forkIndices, func(forkIndex uint64) bool {
			return closed.OpenIndex < forkIndex && forkIndex <= closed.CloseIndex
		}) {
			interrupted = append(interrupted, closed.Context)
		} else {
			ordinary = append(ordinary, closed.Context)
		}
	}
	return ordinary, interrupted, errors.Join(listErr, err)
}

// listInterrupted returns the pending shares whose outcomes may be lost. It omits those of live sessions, because one
// replica can prove any offset, and could otherwise make the shares of invented sessions permanent.
func (p *pendingShares) listInterrupted() (shares []*sharestore.Pending, err error) {
	ordinary, _, err := p.listClosedSessions()
	err = errors.Join(err, p.node.shares.ScanPending(func(pending *sharestore.Pending) error {
		if p.live[pending.Input.Context] == nil && !slices.Contains(ordinary, pending.Input.Context) {
			shares = append(shares, pending)
		}
		return nil
	}))
	return shares, err
}

// completeLostReshares makes unrecorded shares of the interrupted reshares that precede the current reconciliation, so
// that the rules for those apply. A reshare has no offset, and therefore needs no inventory.
func (p *pendingShares) completeLostReshares(t *sharestore.Transaction) error {
	shares, err := p.listInterrupted()
	for _, pending := range shares {
		isUnmarked, markErr := p.node.shares.IsSessionUnmarked(pending.Input.Context)
		if err = errors.Join(err, markErr); isUnmarked && pending.Generation > 0 {
			err = errors.Join(err, p.completeShare(t, pending, signature.VRFProof{}))
		}
	}
	return err
}

func (p *pendingShares) scheduleSweep() {
	if p.sweepTimer == nil && (!p.isSwept || len(p.live) > 0) {
		p.sweepTimer = p.node.loop.Schedule(pendingSweepInterval, p.sweepShares)
	}
}

// sweepShares drops the pending shares of the live sessions that the member has forgotten, which the ledger never held.
// It drops those of a closed session once a quorum of replicas has reported no recovery for a whole interval.
func (p *pendingShares) sweepShares() {
	n := p.node
	p.sweepTimer = nil
	defer p.scheduleSweep()
	ordinary, interrupted, err := p.listClosedSessions()
	if err != nil {
		n.stopOnError(err)
		return
	}
	p.isSwept = len(ordinary)+len(interrupted) == 0
	var settled []protocol.Digest
	maps.DeleteFunc(p.live, func(context protocol.Digest, session *liveSession) bool {
		if n.member.HasSession(session.id) {
			return false
		}
		settled = append(settled, context)
		return true
	})
	due := p.due
	p.due = make(map[protocol.Digest]bool)
	if p.listDisconnectedReplicas().Count() < record.CertificationQuorum && n.retention.timer == nil {
		for _, context := range ordinary {
			p.due[context] = true
			if due[context] {
				settled = append(settled, context)
			}
		}
	}
	if len(settled)+len(interrupted) == 0 {
		return
	}
	slices.SortFunc(settled, func(a, b protocol.Digest) int { return slices.Compare(a[:], b[:]) })
	n.updateShares(func(t *sharestore.Transaction) error {
		for _, context := range settled {
			if err := t.SettlePending(context); err != nil {
				return err
			}
		}
		for _, context := range slices.Concat(settled, interrupted) {
			t.DeleteClosedSession(context)
		}
		return nil
	})
}
