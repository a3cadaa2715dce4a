package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
)

func TestUniformArrivals(t *testing.T) {
	actual := slices.Collect(generateArrivals(nil, scenario.Uniform, 2, time.Second, 3*time.Second))
	if expected := []time.Duration{1000e6, 1500e6, 2000e6, 2500e6}; !slices.Equal(actual, expected) {
		t.Fatalf("arrivals %v, expected %v", actual, expected)
	}
}

func TestPoissonArrivalsHaveExponentialIntervals(t *testing.T) {
	arrivals := slices.Collect(generateArrivals(rand.New(rand.NewPCG(1, 1)), scenario.Poisson, 100, 0, 400*time.Second))
	longCount := 0
	for index := range arrivals[1:] {
		if arrivals[index+1]-arrivals[index] > 10*time.Millisecond {
			longCount++
		}
	}
	if fraction := float64(longCount) / float64(len(arrivals)); math.Abs(float64(len(arrivals))-40_000) > 800 ||
		math.Abs(fraction-1/math.E) > 0.01 {
		t.Fatalf("%d arrivals, %v of the intervals above the mean; expected about 40000 and 1/e", len(arrivals), fraction)
	}
}

func TestZipfRanksHaveExpectedFrequencies(t *testing.T) {
	const rankCount, drawCount = 6, 200_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, exponent := range []float64{0, 0.5, 1, 1.2, 10} {
		var counts, weights [rankCount]float64
		var totalWeight float64
		for range drawCount {
			counts[drawZipfRank(random, exponent, rankCount)]++
		}
		for rank := range weights {
			weights[rank] = math.Pow(float64(rank+1), -exponent)
			totalWeight += weights[rank]
		}
		for rank := range weights {
			if actual, expected := counts[rank]/drawCount, weights[rank]/totalWeight; math.Abs(actual-expected) > 0.004 {
				t.Errorf("exponent %v, rank %d: frequency %v, expected %v", exponent, rank, actual, expected)
			}
		}
	}
}
