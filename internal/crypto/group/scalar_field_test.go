package group

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func convertFromLimbs(limbs []uint64) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(limbs) {
		value.Lsh(value, 64).Or(value, new(big.Int).SetUint64(limb))
	}
	return value
}

// convertToWideInteger keeps the low 512 bits of value.
func convertToWideInteger(value *big.Int) (n wideInteger) {
	for index := range n {
		shifted := new(big.Int).Rsh(value, uint(64*index))
		n[index] = shifted.And(shifted, new(big.Int).SetUint64(math.MaxUint64)).Uint64()
	}
	return n
}

// drawEdgeInteger prefers limbs that start, propagate or just avoid a carry in f.
func drawEdgeInteger(random *rand.Rand, f *scalarField, limbCount int) *big.Int {
	edges := slices.Concat([]uint64{0, 0, 0, math.MaxUint64, math.MaxUint64, math.MaxUint64, 1, 1 << 63, random.Uint64(),
		random.Uint64(), random.Uint64() >> random.IntN(64)}, f.order[:], f.complement[:])
	limbs := make([]uint64, limbCount)
	for index := range limbs {
		limbs[index] = edges[random.IntN(len(edges))] + []uint64{0, 0, 0, 1, math.MaxUint64}[random.IntN(5)]
	}
	return convertFromLimbs(limbs)
}

func getComplement(f *scalarField) *big.Int {
	return convertFromLimbs([]uint64{f.complement[0], f.complement[1], 1})
}

func TestScalarFieldConstants(t *testing.T) {
	for _, g := range allGroups {
		f, order := &scalarFields[g.GetID()], getOrder(g)
		difference := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), new(big.Int).Lsh(order, f.spareBitCount))
		complement, bias := getComplement(f), new(big.Int)
		if f.negationMask != 0 {
			difference.Neg(difference)
			bias.Add(order, complement).Add(bias, big.NewInt(1))
		}
		if convertFromLimbs(f.order[:]).Cmp(order) != 0 || difference.Cmp(complement) != 0 ||
			convertFromLimbs(f.bias[:]).Cmp(bias) != 0 || new(big.Int).Mul(complement, complement).BitLen() > 257 {
			t.Errorf("%v has the constants %x", g.GetID(), *f)
		}
	}
}

// Random integers almost never reach most carries. So this test also chooses the first and the second product with the
// complement, and the result.
func TestScalarReductionMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(21, 22))
	for _, g := range allGroups {
		f, order := &scalarFields[g.GetID()], getOrder(g)
		divideUp := func(product *big.Int) *big.Int {
			quotient := new(big.Int).Div(product, getComplement(f))
			return quotient.Add(quotient, big.NewInt(random.Int64N(2)))
		}
		for range 15000 {
			first := divideUp(new(big.Int).SetBit(drawEdgeInteger(random, f, 4), 256, random.UintN(2)))
			first.Lsh(first, 256).Or(first, drawEdgeInteger(random, f, 4))
			for _, high := range []*big.Int{new(big.Int), drawEdgeInteger(random, f, 4), divideUp(first),
				divideUp(new(big.Int).SetBit(drawEdgeInteger(random, f, 6), 384, random.UintN(2))),
				divideUp(drawEdgeInteger(random, f, 4))} {
				value := new(big.Int).Lsh(high, 256)
				chosen := new(big.Int).Sub(drawEdgeInteger(random, f, 1+random.IntN(4)), value)
				for _, low := range []*big.Int{drawEdgeInteger(random, f, 4), chosen.Mod(chosen, order)} {
					var actual uint256
					n := convertToWideInteger(low.Or(low, value))
					expected := convertFromLimbs(n[:])
					if f.reduceInteger(&actual, &n); convertFromLimbs(actual[:]).Cmp(expected.Mod(expected, order)) != 0 {
						t.Fatalf("%v: %x reduces to %x, expected %x", g.GetID(), n, actual, expected)
					}
				}
			}
		}
	}
}

// The receiver aliases each operand.
func TestScalarFieldMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(23, 24))
	for _, g := range allGroups {
		f, order := &scalarFields[g.GetID()], getOrder(g)
		reduce := func(value *big.Int) uint256 {
			n := convertToWideInteger(value.Mod(value, order))
			return uint256(n[:4])
		}
		for range 10000 {
			x, y := drawEdgeInteger(random, f, 4), drawEdgeInteger(random, f, 4)
			if random.IntN(2) == 0 { // This chooses the sum.
				y.Sub(y, x)
			}
			a, b := reduce(x), reduce(y)
			for _, operation := range []struct {
				name      string
				compute   func(dst, a, b *uint256)
				reference func(z, x, y *big.Int) *big.Int
			}{
				{"sum", f.addIntegers, (*big.Int).Add},
				{"difference", f.subtractIntegers, (*big.Int).Sub},
				{"product", f.multiplyIntegers, (*big.Int).Mul},
			} {
				expected, left, right := reduce(operation.reference(new(big.Int), x, y)), a, b
				operation.compute(&left, &left, &b)
				if operation.compute(&right, &a, &right); left != expected || right != expected {
					t.Fatalf("%v: the %s of %x and %x is %x and %x, expected %x", g.GetID(), operation.name, a, b, left, right,
						expected)
				}
			}
		}
	}
}

func TestScalarsOfDifferentGroupsPanic(t *testing.T) {
	defer func() {
		if recovered := recover(); recovered != (mixedGroupsError{Secp256k1, Ed25519}) {
			t.Errorf("the sum panicked with %v, expected a mixedGroupsError", recovered)
		}
	}()
	Ed25519Group.NewScalar().Add(Ed25519Group.NewScalar(), Secp256k1Group.NewScalar())
}
