package adversary

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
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
	// messageCount and byteCount cover the results of isSessionMessage.
	messageCount, byteCount int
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

// isTransmitted selects one of the two copies of a colluder's message: the one between its interceptor and the network.
func (c *colludingCluster) isTransmitted(sent *refereetest.Message) bool {
	return sent.IsDropped == (c.colluders[sent.To] != nil)
}

// isSessionMessage reports whether the colluders can change the number or the size of messages like m.
func isSessionMessage(m message.Message) bool {
	switch m.(type) {
	case *message.DealResponse, *message.DisputeUpdate, *message.AcknowledgementSubmission, *message.DealingRejection,
		*message.JustificationSubmission, *message.KeyVerificationRequest, *message.LateHeader, *message.LateHeaderSettled,
		*message.DealingAuditRequest, *message.DealingAuditResponse, *message.UnusedCombination:
		return true
	}
	return false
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
		if c.isTransmitted(sent) && isSessionMessage(sent.Content) {
			work.messageCount++
			work.byteCount += len(message.Append(nil, sent.Content))
		}
	}
	return work
}

// estimateTime adds what real links would cost both ends.
func (w sessionWork) estimateTime() time.Duration {
	const messageTime, byteTime = 80 * time.Microsecond, 4 * time.Nanosecond
	return w.processorTime + time.Duration(w.messageCount)*messageTime + time.Duration(w.byteCount)*byteTime
}

// drawCostParameters adds the choices that cause work, but no delay.
func drawCostParameters(random *rand.Rand) delayParameters {
	parameters := drawDelayParameters(random)
	parameters.lateDealingInterval = time.Duration(random.IntN(3)*random.IntN(20)) * time.Millisecond
	parameters.timelyCount, parameters.encrypts = []int{0, 1, 5, 10}[random.IntN(4)], random.IntN(4) == 0
	if random.IntN(3) == 0 {
		parameters.repeatCount, parameters.repeatedAnswers = 1+random.IntN(4), repeatedAnswer(1+random.IntN(7))
		parameters.repeatTime = time.Duration(random.IntN(200)) * time.Millisecond
	}
	return parameters
}

// logCost logs the estimated time of parameters as a multiple of a flood's. Each is the least of three keys, in turn.
func logCost(t *testing.T, parameters delayParameters) {
	c, flood := startWarmCluster(t, 10), floodParameters
	flood.rejectsHeaders = true
	c.measureWork(flood)
	for range 12 { // No runner then counts the colluders as punctual, as after a few seconds of any costly strategy.
		c.measureWork(delayParameters{forgeryDelay: withheld, answerDelay: withheld, acceptanceTime: withheld})
	}
	c.measureWork(parameters) // The dealers order their pads.
	floodTime, least := time.Hour, sessionWork{processorTime: time.Hour}
	for range 3 {
		floodTime = min(floodTime, c.measureWork(flood).estimateTime())
		if work := c.measureWork(parameters); work.estimateTime() < least.estimateTime() {
			least = work
		}
	}
	t.Logf("%.2f times: %s %+v, %+v", float64(least.estimateTime())/float64(floodTime), t.Name(), least, parameters)
}

// With -v and -strategy-count, it logs the cost of each variant of worst-cost, and of random strategies. Run it with
// -parallel 1, because it measures the whole process.
func TestSearchCostStrategies(t *testing.T) {
	if *strategyCount == 0 {
		t.Skip("-strategy-count is 0")
	}
	for index, parameters := range delayVariants[cheat.WorstCost] {
		t.Run(fmt.Sprint("variant", index), func(t *testing.T) { logCost(t, parameters) })
	}
	for seed := range uint64(*strategyCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { logCost(t, drawCostParameters(rand.New(rand.NewPCG(seed, 2)))) })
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
