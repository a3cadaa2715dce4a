package outcomes

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// The interval between batches grows with the pool, so that all streams together need at most 2,000 a second.
	batchIntervalPerOperator = 500 * time.Microsecond
	// A client waits for the members of a new key. So the interval before such a batch is 0 up to minPacedKeyRate new
	// keys a second, and grows to newKeyInterval at maxPacedKeyRate, or at maxBusyKeyRate in a busy cluster.
	newKeyInterval  = 200 * time.Millisecond
	minPacedKeyRate = 20
	maxPacedKeyRate = 220
	maxBusyKeyRate  = 100
)

// computeBatchInterval returns the time from a batch with all outcomes to the stream's next one.
func (c *Context) computeBatchInterval() time.Duration {
	return max(message.MinOutcomeBatchInterval, c.computePoolInterval())
}

func (c *Context) computePoolInterval() time.Duration {
	return time.Duration(len(c.GetView().GetRegistry().Operators)) * batchIntervalPerOperator
}

// computeNewKeyInterval is computeBatchInterval for a next batch that has a new key.
func (c *Context) computeNewKeyInterval() time.Duration {
	maxRate := maxPacedKeyRate
	if c.IsBusy() {
		maxRate = maxBusyKeyRate
	}
	rate := min(max(c.GetNewKeyRate(), minPacedKeyRate), maxRate)
	fullInterval := max(newKeyInterval, c.computePoolInterval())
	return fullInterval * time.Duration(rate-minPacedKeyRate) / time.Duration(maxRate-minPacedKeyRate)
}
