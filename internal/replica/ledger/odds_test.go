package ledger_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// The model behind the odds in docs/security.md. Faulty operators never leave or give up a seat, and each honest
// operator that leaves the pool is replaced by a new honest one. Failure domains are ignored.
const (
	modelPoolSize = 300
	// modelSkippedCount is the most operators that draws skip. The worst case is that all of them are honest.
	modelSkippedCount  = modelPoolSize / 5
	modelCommitteeSize = 31
	modelThreshold     = 21
	modelFreezeCount   = modelCommitteeSize - modelThreshold + 1
	modelHourCount     = 3 * 365 * 24
	// modelDepartureRate is the probability that an honest operator leaves in one hour.
	modelDepartureRate = 0.1 / (365 * 24)
)

// faultDistribution holds the probability of each number of faulty members.
type faultDistribution [modelCommitteeSize + 1]float64

// addFaultyMember moves the fraction getProbability(faultyCount) of each probability to faultyCount+1.
func (d *faultDistribution) addFaultyMember(getProbability func(faultyCount int) float64) {
	for faultyCount := modelCommitteeSize - 1; faultyCount >= 0; faultyCount-- {
		moved := d[faultyCount] * getProbability(faultyCount)
		d[faultyCount], d[faultyCount+1] = d[faultyCount]-moved, d[faultyCount+1]+moved
	}
}

func (d *faultDistribution) sumFrom(minFaultyCount int) (sum float64) {
	for _, probability := range d[minFaultyCount:] {
		sum += probability
	}
	return sum
}

// computeFirstDraw returns the hypergeometric distribution.
func computeFirstDraw(poolSize, poolFaultyCount int) *faultDistribution {
	distribution := &faultDistribution{1}
	for drawnCount := range modelCommitteeSize {
		distribution.addFaultyMember(func(faultyCount int) float64 {
			return float64(poolFaultyCount-faultyCount) / float64(poolSize-drawnCount)
		})
	}
	return distribution
}

// computeLifetime returns the distribution after modelHourCount hours. Each vacancy goes to a uniform non-member,
// which overstates the faulty operators' share: a newcomer's ticket is likelier to rank first than one that the key has
// passed over. With isAbrupt, a departing member does not deal, so one faulty member fewer freezes the key.
func computeLifetime(poolSize, poolFaultyCount int, isAbrupt bool) *faultDistribution {
	distribution := computeFirstDraw(poolSize, poolFaultyCount)
	for range modelHourCount {
		distribution.addFaultyMember(func(faultyCount int) float64 {
			departure := modelDepartureRate * float64(modelCommitteeSize-faultyCount)
			if isAbrupt && faultyCount == modelFreezeCount-1 {
				return departure
			}
			return departure * float64(poolFaultyCount-faultyCount) / float64(poolSize-modelCommitteeSize)
		})
	}
	return distribution
}

func TestSecurityPageHasTheOddsOfTheModel(t *testing.T) {
	page, err := os.ReadFile("../../../docs/security.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, poolFaultyCount := range []int{10, 11, 15, 30, 60} {
		for _, skippedCount := range []int{0, modelSkippedCount} {
			poolSize := modelPoolSize - skippedCount
			graceful := computeLifetime(poolSize, poolFaultyCount, false)
			expected := fmt.Sprintf("| %d | %d | %.2g | %.2g | %.2g | %.2g |", poolFaultyCount, skippedCount,
				computeFirstDraw(poolSize, poolFaultyCount).sumFrom(modelFreezeCount), graceful.sumFrom(modelFreezeCount),
				computeLifetime(poolSize, poolFaultyCount, true).sumFrom(modelFreezeCount), graceful.sumFrom(modelThreshold))
			if !strings.Contains(string(page), expected) {
				t.Errorf("docs/security.md lacks the row %s", expected)
			}
		}
	}
}
