package adversary

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// floodParameters accept no honest dealer, and justify at once.
var floodParameters = delayParameters{forgeryDelay: withheld}

func readProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sessionWork is what all nodes do for one key, including the audits and the orders for pads that follow it.
type sessionWork struct {
	sessionCost
	processorTime time.Duration
	byteCount     int
	// encryptionCount counts honest dealers' verifiable encryptions, and auditedCount the unused dealings that honest
	// members receive.
	encryptionCount, auditedCount int
}

// startWarmCluster returns a busy cluster whose dealers hold pads for the colluders.
func startWarmCluster(t *testing.T, faultLimit int) *colludingCluster {
	c := startColludingCluster(t, faultLimit, floodParameters)
	c.SaturateProcessors()
	c.measureWork(floodParameters)
	return c
}

func (c *colludingCluster) measureWork(parameters delayParameters) (work sessionWork) {
	c.Helper()
	c.assignStrategies(parameters)
	c.Sent = nil
	startTime := readProcessorTime()
	work.sessionCost = c.measureSession()
	c.Loop.Advance(time.Second)
	work.processorTime = readProcessorTime() - startTime
	for _, sent := range c.Sent {
		switch content := sent.Content.(type) {
		case *message.JustificationSubmission:
			if c.colluders[sent.From] == nil && !content.Justification.Receipt.UsesPads() {
				work.encryptionCount++
			}
		case *message.DealingAuditRequest:
			if c.colluders[sent.To] == nil {
				work.auditedCount += len(content.Dealings)
			}
		}
		if !sent.IsDropped {
			work.byteCount += len(message.Append(nil, sent.Content))
		}
	}
	return work
}

// With -v and -strategy-count, it logs each strategy's processor time as a multiple of a flood's. Each is the least of
// three keys, in turn. Run it with -parallel 1, because it measures the whole process.
func TestSearchCostStrategies(t *testing.T) {
	if *strategyCount == 0 {
		t.Skip("-strategy-count is 0")
	}
	for seed := range uint64(*strategyCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			parameters, c := drawDelayParameters(rand.New(rand.NewPCG(seed, 2))), startWarmCluster(t, 10)
			floodTime, least := time.Hour, sessionWork{processorTime: time.Hour}
			for range 3 {
				floodTime = min(floodTime, c.measureWork(floodParameters).processorTime)
				if work := c.measureWork(parameters); work.processorTime < least.processorTime {
					least = work
				}
			}
			t.Logf("%.2f times: %+v, seed %d %+v", float64(least.processorTime)/float64(floodTime), least, seed, parameters)
		})
	}
}

func TestNoStrategyOfColludersForcesAnHonestDealerToEncrypt(t *testing.T) {
	c := startWarmCluster(t, 2)
	for seed := range uint64(12) {
		parameters := drawDelayParameters(rand.New(rand.NewPCG(seed, 2)))
		c.RequireEqual(fmt.Sprintf("with %+v, the number of encryptions", parameters),
			c.measureWork(parameters).encryptionCount, 0)
	}
}
