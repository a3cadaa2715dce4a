package group

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"
)

func TestRandomCombinationHasTheReturnedWeights(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		rows, logarithms := make([][]Point, rapid.IntRange(1, 8).Draw(t, "rowCount")), make([][]Scalar, 8)
		columnCount := drawBatchSize(t)
		for i := range rows {
			rows[i], logarithms[i] = drawPoints(t, g, columnCount)
		}
		weights, sums := CombineRowsAtRandom(g, rows)
		for column := range columnCount {
			expected := g.NewScalar()
			for i, weight := range weights {
				expected.Add(expected, g.NewScalar().Multiply(weight, logarithms[i][column]))
			}
			requireLogarithm(t, g, "CombineRowsAtRandom", sums[column], expected)
		}
	})
}

// 2,000 weights of 48 bits repeat with a probability of 2^-27, and every bit is set in one of them.
func TestRandomWeightsAreFreshAndUseEveryBit(t *testing.T) {
	for _, g := range allGroups {
		seen := make(map[string]bool)
		for range 100 {
			weights, _ := CombineRowsAtRandom(g, make([][]Point, 20))
			for _, weight := range weights {
				seen[string(weight.Append(nil))] = true
			}
		}
		if len(seen) != 2000 {
			t.Errorf("%v: 2,000 weights have %d values", g.GetID(), len(seen))
		}
	}
	for _, bitCount := range []int{rowWeightBits / 2, rowWeightBits, termWeightBits} {
		var union uint64
		for _, integer := range drawIntegers(100, bitCount) {
			union |= integer[0]
		}
		if union != 1<<bitCount-1 {
			t.Errorf("integers of %d bits use the bits %x", bitCount, union)
		}
	}
}

func (w sparseWeights) countElements() *big.Int {
	count := new(big.Int).Binomial(int64(w.length-w.digitCount+1), int64(w.digitCount))
	return count.Lsh(count, uint(w.digitCount-1))
}

func TestSparseWeightsHaveTheDocumentedNumberOfValues(t *testing.T) {
	for set, bitCount := range map[sparseWeights]int{edwardsRowWeights: rowWeightBits,
		termWeights[Ed25519]: termWeightBits, termWeights[Secp256k1]: termWeightBits} {
		if set.countElements().BitLen() <= bitCount || set.length >= edwardsScalarBits {
			t.Errorf("%+v has %v elements, expected at least 2^%d below every group's order", set, set.countElements(),
				bitCount)
		}
		var union uint256
		for _, integer := range set.drawIntegers(2000) { // A position is missed with a probability below 2^-100.
			digitCount := 0
			for position := range enumerateNAFDigits(&integer, plainNAFWidth) {
				union.setBit(position)
				digitCount++
			}
			if digitCount != set.digitCount || !integer.isSparse() {
				t.Fatalf("%x of %+v has %d digits", integer, set, digitCount)
			}
		}
		var expected uint256
		for position := range set.length {
			expected.setBit(position)
		}
		if union != expected {
			t.Errorf("%+v uses the positions %x, expected %x", set, union, expected)
		}
	}
}

// Each of the 80 elements is expected 1,000 times, and the limits are 8 standard deviations from that.
func TestSparseWeightsAreUniform(t *testing.T) {
	set, counts := sparseWeights{digitCount: 3, length: 8}, make(map[uint256]int)
	elementCount := int(set.countElements().Int64())
	for _, integer := range set.drawIntegers(1000 * elementCount) {
		counts[integer]++
	}
	for integer, count := range counts {
		if len(counts) != elementCount || count < 750 || count > 1250 {
			t.Fatalf("%x occurs %d times among %d values, expected about 1,000 among %d", integer, count, len(counts),
				elementCount)
		}
	}
}
