package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

// generateArrivals yields the times in [start, end) of a process with the given mean rate.
func generateArrivals(
	random *rand.Rand, arrival scenario.Arrival, perSecond float64, start, end time.Duration,
) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		if perSecond <= 0 {
			return
		}
		// intervalCount counts mean intervals, which keeps uniform arrivals free of accumulated rounding.
		for intervalCount := 0.0; ; {
			next := intervalCount + 1
			if arrival != scenario.Uniform {
				next = intervalCount + random.ExpFloat64()
				intervalCount = next
			}
			offset := intervalCount / perSecond
			if offset >= (end-start).Seconds() || !yield(start+scenario.Seconds(offset).ToDuration()) {
				return
			}
			intervalCount = next
		}
	}
}

// drawZipfRank returns a rank from 0 to count-1 with probability proportional to 1/(rank+1)^exponent.
// Unlike rand.Zipf, it accepts exponents of 1 and below, and needs no setup as count grows.
//
// It is rejection-inversion sampling: x is drawn from the continuous density x^-exponent, whose area
// around an integer k is at least k^-exponent, and the excess area is rejected.
func drawZipfRank(random *rand.Rand, exponent float64, count int) int {
	integrate, invert := math.Log, math.Exp
	if power := 1 - exponent; math.Abs(power) > 1e-6 {
		integrate = func(x float64) float64 { return math.Pow(x, power) / power }
		invert = func(area float64) float64 { return math.Pow(area*power, 1/power) }
	}
	low, high := integrate(1.5)-1, integrate(float64(count)+0.5)
	for {
		area := low + random.Float64()*(high-low)
		k := min(max(math.Round(invert(area)), 1), float64(count))
		if k == 1 || area >= integrate(k+0.5)-math.Pow(k, -exponent) {
			return int(k) - 1
		}
	}
}

// drawCurve returns a curve with probability proportional to its share.
func drawCurve(random *rand.Rand, shares map[string]float64) string {
	schnorrShare := shares["ed25519"] + shares["secp256k1"]
	switch drawn := random.Float64() * (schnorrShare + shares[scenario.ECDSAKeys]); {
	case drawn < shares["ed25519"]:
		return "ed25519"
	case drawn < schnorrShare:
		return "secp256k1"
	}
	return scenario.ECDSAKeys
}
