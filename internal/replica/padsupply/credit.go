package padsupply

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// baseCredit and creditPerOperator add up to the largest credit, which covers the first batches of a process five
	// times.
	baseCredit, creditPerOperator = 8192, 32
	// creditRefillTime restores the largest credit without any session.
	creditRefillTime = 10 * time.Minute
	// creditPerUse is added, in equal shares per operator, for each pad that a session with f recipients uses.
	creditPerUse = 2
)

// credits bound, in pads, the work that each dealer can impose on recipients.
//
// Every session adds credit, whatever its record shows: faulty members can make the dealers spend pads, and then
// acknowledge so that the record has no receipt.
type credits struct {
	// earned is the credit that sessions have added for each operator, and newSessionCount counts those that it lacks.
	earned          float64
	newSessionCount uint64
	accounts        map[protocol.OperatorID]account
}

// account holds the credit that a dealer had spent at time, when credits.earned had this value.
type account struct {
	debt, earned float64
	time         time.Duration
}

// RecordSessions adds the credit of count closed sessions.
func (r *Relay) RecordSessions(count uint64) {
	if r.credits.newSessionCount += count; r.isRoundScheduled {
		r.roundSessionCount += int(min(count, prefetchWindow))
	}
}

// countPadsPerSession returns the most pads that the dealers of one session use.
func (r *Relay) countPadsPerSession() int {
	genesis := r.config.Genesis
	return int(genesis.CommitteeSize) * int(genesis.CommitteeSize-genesis.Threshold)
}

// spendCredit reports whether the dealer had padCount of credit.
func (r *Relay) spendCredit(dealer protocol.OperatorID, padCount int) bool {
	c, poolSize := &r.credits, r.config.GetPool().getSize()
	c.earned += float64(c.newSessionCount) * float64(creditPerUse*r.countPadsPerSession()) / float64(poolSize)
	c.newSessionCount = 0
	limit, last, now := float64(baseCredit+creditPerOperator*poolSize), c.accounts[dealer], r.config.Loop.Now()
	refill := c.earned - last.earned + limit*(now-last.time).Seconds()/creditRefillTime.Seconds()
	debt := max(last.debt-refill, 0) + float64(padCount)
	if debt <= limit {
		c.accounts[dealer] = account{debt, c.earned, now}
	}
	return debt <= limit
}
