package group

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestNonAdjacentFormsSumToTheirInteger(t *testing.T) {
	random := rand.New(rand.NewPCG(19, 20))
	for range 3000 {
		value := convertFromCoordinate(drawEdgeCoordinate(random))
		weight := uint256(loadLimbs((*[32]byte)(value.FillBytes(make([]byte, 32)))))
		for _, width := range []int{plainNAFWidth, nafWidth, preparedNAFWidth} {
			sum, next, digitCount := new(big.Int), 0, 0
			for position, digit := range enumerateNAFDigits(&weight, width) {
				if position < next || digit%2 == 0 || max(digit, -digit) >= 1<<(width-1) {
					t.Fatalf("%x has the digit %d at position %d for the width %d", value, digit, position, width)
				}
				sum.Add(sum, new(big.Int).Lsh(big.NewInt(int64(digit)), uint(position)))
				next, digitCount = position+width, digitCount+1
			}
			if sum.Cmp(value) != 0 {
				t.Fatalf("the digits of %x sum to %x for the width %d", value, sum, width)
			}
			if width == plainNAFWidth && weight.isSparse() != (digitCount <= maxSparseDigitCount) {
				t.Fatalf("%x has %d digits, and isSparse is %t", value, digitCount, weight.isSparse())
			}
		}
	}
}
