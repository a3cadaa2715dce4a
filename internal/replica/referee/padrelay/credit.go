package padrelay

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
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
	*Context
	// earned is the credit that sessions have added for each operator.
	earned   float64
	accounts map[protocol.OperatorID]account
	// operatorCount is that of registry.
	registry      *state.Registry
	operatorCount int
}

// account holds the credit that a dealer had spent at time, when credits.earned had this value.
type account struct {
	debt, earned float64
	time         time.Duration
}

func (c *credits) recordSession() {
	memberCount := int(c.Genesis.CommitteeSize)
	c.earned += float64(creditPerUse*memberCount*(memberCount-int(c.Genesis.Threshold))) / float64(c.countOperators())
}

// countOperators returns the size of the pool, which is at least 1.
func (c *credits) countOperators() int {
	if registry := c.GetView().GetRegistry(); registry != c.registry {
		c.registry, c.operatorCount = registry, 0
		for _, operator := range registry.Operators {
			if !operator.IsRemoved() {
				c.operatorCount++
			}
		}
	}
	return max(c.operatorCount, 1)
}

// spendCredit reports whether the dealer had padCount of credit.
func (c *credits) spendCredit(dealer protocol.OperatorID, padCount int) bool {
	limit, last, now := float64(baseCredit+creditPerOperator*c.countOperators()), c.accounts[dealer], c.Now()
	refill := c.earned - last.earned + limit*(now-last.time).Seconds()/creditRefillTime.Seconds()
	debt := max(last.debt-refill, 0) + float64(padCount)
	if debt <= limit {
		c.accounts[dealer] = account{debt, c.earned, now}
	}
	return debt <= limit
}
