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

// 2,000 weights of 48 bits repeat with a probability of 2^-27.
func TestRandomWeightsAreFresh(t *testing.T) {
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
}

func (w sparseWeights) countElements() *big.Int {
	count := new(big.Int).Binomial(int64(w.length-w.digitCount+1), int64(w.digitCount))
	return count.Lsh(count, uint(w.digitCount-1))
}

func TestSparseWeightsHaveTheDocumentedNumberOfValues(t *testing.T) {
	for set, bitCount := range map[sparseWeights]int{rowWeights[Ed25519]: rowWeightBits,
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

// The weights with three digits at 8 positions are 4,320 different scalars. Each is expected 40 times, and the limits
// are missed with a probability below 2^-35.
func TestUnitWeightsAreDistinctAndUniform(t *testing.T) {
	countElements := func(w sparseWeights) *big.Int {
		count := new(big.Int).Exp(big.NewInt(2*unitExponentCount), big.NewInt(int64(w.digitCount)), nil)
		return count.Mul(count, new(big.Int).Binomial(int64(w.length-w.digitCount+1), int64(w.digitCount)))
	}
	if set := rowWeights[Secp256k1]; countElements(set).BitLen() <= rowWeightBits {
		t.Errorf("%+v has %v elements, expected at least 2^%d", set, countElements(set), rowWeightBits)
	}
	set, counts, s := sparseWeights{digitCount: 3, length: 8}, make(map[uint256]int), Secp256k1Group.NewScalar()
	elementCount := int(countElements(set).Int64())
	for _, weight := range set.drawUnitWeights(40 * elementCount) {
		weight.storeScalar(s)
		counts[*getInteger(Secp256k1, s)]++
	}
	for integer, count := range counts {
		if len(counts) != elementCount || count > 105 {
			t.Fatalf("%x occurs %d times among %d values, expected about 40 among %d", integer, count, len(counts),
				elementCount)
		}
	}
}

// Equal and opposite rows and their images, at few positions, reach each exceptional case of both kinds of addition.
func TestUnitRowsHandleEqualAndOppositePoints(t *testing.T) {
	g := Secp256k1Group
	rapid.Check(t, func(t *rapid.T) {
		weights := sparseWeights{digitCount: 2, length: 3}.drawUnitWeights(rapid.IntRange(1, 6).Draw(t, "rowCount"))
		rows, expected, s := make([][]Point, len(weights)), NewScalars(g, 40), g.NewScalar()
		for i, weight := range weights {
			weight.storeScalar(s)
			for _, sum := range expected {
				logarithm := g.NewScalar().SetUint64(rapid.Uint64Range(0, 2).Draw(t, "logarithm"))
				rows[i] = append(rows[i], g.NewPoint().MultiplyBase(logarithm))
				sum.Add(sum, logarithm.Multiply(logarithm, s))
			}
		}
		for column, sum := range combineUnitRows(weights, rows) {
			requireLogarithm(t, g, "combineUnitRows", sum, expected[column])
		}
	})
}

// This uses the sizes of the product. A position or a digit is missed with a probability below 2^-100.
func TestWeightsUseEveryPositionAndDigit(t *testing.T) {
	type indexedDigit struct{ index, value int }
	for _, set := range []sparseWeights{rowWeights[Ed25519], termWeights[Ed25519], termWeights[Secp256k1]} {
		digits := make(map[indexedDigit]bool)
		for _, integer := range set.drawIntegers(2000) {
			index := 0
			for _, digit := range enumerateNAFDigits(&integer, plainNAFWidth) {
				digits[indexedDigit{index, int(digit)}] = true
				index++
			}
		}
		if expected := 2*set.digitCount - 1; len(digits) != expected {
			t.Errorf("%+v has %d pairs of index and digit, expected %d", set, len(digits), expected)
		}
	}
	set, digits, positions := rowWeights[Secp256k1], make(map[indexedDigit]bool), make(map[int]bool)
	for _, weight := range set.drawUnitWeights(2000) {
		for index, digit := range weight {
			if digit.position >= set.length || index > 0 && digit.position < weight[index-1].position+2 {
				t.Fatalf("%+v has adjacent positions, or one from %d on", weight, set.length)
			}
			value := digit.exponent + 1
			if digit.isNegative {
				value = -value
			}
			digits[indexedDigit{index, value}], positions[digit.position] = true, true
		}
	}
	if expected := 2 * unitExponentCount * set.digitCount; len(digits) != expected || len(positions) != set.length {
		t.Errorf("%+v has %d pairs of index and digit at %d positions, expected %d at %d", set, len(digits), len(positions),
			expected, set.length)
	}
}
