// Package fairshare divides a node's processor time among the peers that request work from it.
package fairshare

import (
	"container/heap"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// Limits configure a Meter. Rates are in cores: seconds of processor time per second.
type Limits struct {
	// TotalRate is divided equally among the peers that have a debt, and each gets at most PeerRate.
	TotalRate, PeerRate float64
	// Burst is the debt from which a peer's requests are refused.
	Burst time.Duration
}

// Meter keeps each peer's debt: the processor time that it was charged and that its share has not repaid yet. However
// many peers send requests, their work together stays within Limits.TotalRate, plus one burst each.
type Meter struct {
	limits Limits
	// repaid is the processor time that a peer with a permanent debt would have been repaid by updateTime.
	repaid, updateTime time.Duration
	accounts           map[signature.PublicKey]*account
	queue              accountQueue
}

// account exists while its peer has a debt, which is settledAt minus Meter.repaid.
type account struct {
	peer       signature.PublicKey
	settledAt  time.Duration
	queueIndex int
}

// NewMeter returns a meter without debts.
func NewMeter(limits Limits) *Meter {
	return &Meter{limits: limits, accounts: make(map[signature.PublicKey]*account)}
}

// HasCredit reports whether peer's debt at the monotonic time now is below the burst.
func (m *Meter) HasCredit(peer signature.PublicKey, now time.Duration) bool {
	m.repayDebts(now)
	debtor := m.accounts[peer]
	return debtor == nil || debtor.settledAt-m.repaid < m.limits.Burst
}

// AdmitWork reports whether peer has credit, and if so adds cost to its debt.
func (m *Meter) AdmitWork(peer signature.PublicKey, cost, now time.Duration) bool {
	if !m.HasCredit(peer, now) {
		return false
	}
	m.ChargeWork(peer, cost, now)
	return true
}

// ChargeWork adds cost to peer's debt, for work that was admitted before its cost was known.
func (m *Meter) ChargeWork(peer signature.PublicKey, cost, now time.Duration) {
	m.repayDebts(now)
	debtor := m.accounts[peer]
	if debtor == nil {
		debtor = &account{peer: peer, settledAt: m.repaid}
		m.accounts[peer] = debtor
		heap.Push(&m.queue, debtor)
	}
	debtor.settledAt += cost
	heap.Fix(&m.queue, debtor.queueIndex)
}

func (m *Meter) repayDebts(now time.Duration) {
	elapsed := now - m.updateTime
	m.updateTime = now
	for len(m.queue) > 0 {
		rate, smallest := min(m.limits.PeerRate, m.limits.TotalRate/float64(len(m.queue))), m.queue[0]
		duration := time.Duration(float64(smallest.settledAt-m.repaid) / rate)
		if duration > elapsed {
			m.repaid += time.Duration(float64(elapsed) * rate)
			return
		}
		m.repaid, elapsed = smallest.settledAt, elapsed-duration
		heap.Pop(&m.queue)
		delete(m.accounts, smallest.peer)
	}
}

// accountQueue implements heap.Interface, with the smallest debt first.
type accountQueue []*account

func (q accountQueue) Len() int           { return len(q) }
func (q accountQueue) Less(i, j int) bool { return q[i].settledAt < q[j].settledAt }

func (q accountQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *accountQueue) Push(x any) {
	debtor := x.(*account)
	debtor.queueIndex = len(*q)
	*q = append(*q, debtor)
}

func (q *accountQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
