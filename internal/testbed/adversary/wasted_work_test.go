package adversary

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// countSent returns the sum of count over the delivered messages of type M since the last call of measureWork.
func countSent[M message.Message](c *colludingCluster, count func(M) int) (total int) {
	for _, sent := range c.Sent {
		if content, isMatch := sent.Content.(M); isMatch && c.isTransmitted(sent) {
			total += count(content)
		}
	}
	return total
}

func countOne[M message.Message](M) int { return 1 }

// countHonestAcknowledgements covers the time since the last call of measureWork.
func (c *colludingCluster) countHonestAcknowledgements() (count int) {
	for _, sent := range c.Sent {
		if _, isMatch := sent.Content.(*message.AcknowledgementSubmission); isMatch && c.colluders[sent.From] == nil {
			count++
		}
	}
	return count
}

// staggeredParameters deal late and one after another, until after the deadline.
var staggeredParameters = delayParameters{dealingDelay: withheld, lateDealingDelay: 100 * time.Millisecond,
	lateDealingInterval: 70 * time.Millisecond, forgeryDelay: withheld, acceptanceTime: withheld}

func TestWorstCostCausesOneDraftAndOneLateBatchUnderLoad(t *testing.T) {
	for index, parameters := range append(delayVariants[cheat.WorstCost], staggeredParameters) {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			c := startWarmCluster(t, 3)
			requireNoExclusion(c, c.measureWork(parameters).sessionCost)
			c.RequireEqual("the number of requests to a verifier", countSent(c, countOne[*message.KeyVerificationRequest]), 1)
			c.RequireEqual("the number of late headers", countSent(c, countOne[*message.LateHeader]), 0)
			if count, limit := c.countHonestAcknowledgements(), 2*7; count > limit {
				t.Fatalf("the honest members sent %d acknowledgements, expected at most %d", count, limit)
			}
		})
	}
}

func TestIdleRunnerServesNoHeaderThatItsRecordLacks(t *testing.T) {
	c := startColludingCluster(t, 3, floodParameters)
	c.measureWork(staggeredParameters)
	c.RequireEqual("the number of late headers", countSent(c, countOne[*message.LateHeader]), 0)
}

// Each such acknowledgement looks like that of a restarted member, which needs the earlier dealings again.
func TestPartialAcknowledgementsCauseOneMoreCopyOfTheDealings(t *testing.T) {
	c := startWarmCluster(t, 3)
	countBodies := func(update *message.DisputeUpdate) int { return len(update.Dealings) }
	parameters := delayParameters{forgeryDelay: withheld, acceptanceTime: withheld, targetsDealers: true}
	c.measureWork(parameters)
	single := countSent(c, countBodies)
	parameters.repeatCount, parameters.repeatTime = 40, 100*time.Millisecond
	parameters.repeatedAnswers = repeatPartialAcknowledgement
	c.measureWork(parameters)
	const acceptedCount = 3 * 7
	if count := countSent(c, countBodies); count <= single || count > single+2*acceptedCount {
		t.Fatalf("the runner sent %d bodies, expected more than %d and at most %d", count, single, single+2*acceptedCount)
	}
}
