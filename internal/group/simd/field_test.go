package simd

import (
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// maxHalfExcess is how far a half limb of the AVX2 kernels may exceed halfMask.
const maxHalfExcess = 1 << 18

func checkPerCurve(t *testing.T, property func(t *rapid.T, c *Curve, modulus *big.Int)) {
	if !IsSupported() {
		t.Skip("the CPU lacks AVX2")
	}
	for hexadecimal, c := range map[string]*Curve{
		"7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed": Edwards25519,
		"fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f": Secp256k1,
	} {
		modulus, _ := new(big.Int).SetString(hexadecimal, 16)
		t.Run(hexadecimal[56:], rapid.MakeCheck(func(t *rapid.T) { property(t, c, modulus) }))
	}
}

// drawElement favors the limbs at which a carry, a borrow or the final subtraction changes.
func drawElement(t *rapid.T, f *field) *element {
	e := new(element)
	for lane := range laneCount {
		var l limbs
		isNearModulus := rapid.Bool().Draw(t, "isNearModulus")
		for i := range limbCount {
			maximum, boundaries := uint64(limbMask), []uint64{0, -f.deficit, -f.overflow, -(2 * f.overflow)}
			if i == limbCount-1 {
				maximum, boundaries = 1<<49-1, []uint64{0, 1 << 47, 1 << 48, 3 << 47}
			}
			switch {
			case isNearModulus && i > 0 && i < limbCount-1:
				l[i] = maximum
			case isNearModulus || rapid.Bool().Draw(t, "isBoundary"):
				l[i] = (rapid.SampledFrom(boundaries).Draw(t, "boundary") + rapid.Uint64Max(2).Draw(t, "distance") - 1) & maximum
			default: // The multiplier spreads rapid's mostly short integers over all bits.
				l[i] = rapid.Uint64().Draw(t, "limb") * 0x9e3779b97f4a7c15 & maximum
			}
		}
		e.writeLane(l, lane)
		if !hasIFMA && rapid.Bool().Draw(t, "hasExcess") {
			for half := range 2*limbCount - 1 {
				e[4*half+lane] += rapid.SampledFrom([]uint64{0, 1, maxHalfExcess}).Draw(t, "excess")
			}
		}
	}
	return e
}

func convertLimbs(l limbs) *big.Int {
	value := new(big.Int)
	for i := limbCount - 1; i >= 0; i-- {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(l[i]))
	}
	return value
}

// convertLane also checks the bounds of the limbs.
func convertLane(t *rapid.T, e *element, lane int) *big.Int {
	maximum, topMaximum := uint64(limbMask), uint64(1<<49-1)
	if !hasIFMA {
		maximum, topMaximum = halfMask+maxHalfExcess, 1<<23-1
	}
	if slices.Max(e[:]) > maximum || slices.Max(e[len(e)-laneCount:]) > topMaximum {
		t.Fatalf("the limbs %x exceed their bounds", *e)
	}
	var l limbs
	e.readLane(&l, lane)
	return convertLimbs(l)
}

func TestFieldArithmeticMatchesBigInt(t *testing.T) {
	checkPerCurve(t, func(t *rapid.T, c *Curve, modulus *big.Int) {
		f, factor := c.field, rapid.Uint64Max(1023).Draw(t, "factor")
		a, b := drawElement(t, f), drawElement(t, f)
		var product, square, scaled, sum, difference element
		multiplyElements(f, &product, a, b)
		squareElement(f, &square, a)
		scaleElement(f, &scaled, a, factor)
		addElements(f, &sum, a, b)
		subtractElements(f, &difference, a, b)
		for lane := range laneCount {
			requireValue := func(operation string, result *element, expected *big.Int) {
				expected, actual := new(big.Int).Mod(expected, modulus), convertLane(t, result, lane)
				if reduced := convertLimbs(f.reduceLane(result, lane)); actual.Mod(actual, modulus).Cmp(expected) != 0 || reduced.Cmp(expected) != 0 {
					t.Fatalf("%s returned %x, which reduceLane turned into %x, expected %x", operation, actual, reduced, expected)
				}
				if (f.findZeroLanes(result)>>lane&1 == 1) != (expected.Sign() == 0) || uint(f.findOddLanes(result)>>lane&1) != expected.Bit(0) {
					t.Fatalf("findZeroLanes or findOddLanes is wrong for %x", expected)
				}
			}
			x, y := convertLane(t, a, lane), convertLane(t, b, lane)
			requireValue("drawElement", a, x)
			requireValue("multiplyElements", &product, new(big.Int).Mul(x, y))
			requireValue("squareElement", &square, new(big.Int).Mul(x, x))
			requireValue("scaleElement", &scaled, new(big.Int).Mul(x, new(big.Int).SetUint64(factor)))
			requireValue("addElements", &sum, new(big.Int).Add(x, y))
			requireValue("subtractElements", &difference, new(big.Int).Sub(x, y))
			var l limbs
			if a.readLane(&l, lane); f.isReduced(&l) != (x.Cmp(modulus) < 0) {
				t.Fatalf("isReduced is wrong for %x", x)
			}
		}
	})
}

func TestInversionMatchesBigInt(t *testing.T) {
	checkPerCurve(t, func(t *rapid.T, c *Curve, modulus *big.Int) {
		a := drawElement(t, c.field)
		inverses := []element{*a}
		c.field.raiseElements(new(temporaries), inverses, c.inverseExponent, false)
		for lane := range laneCount {
			expected := new(big.Int).Exp(convertLane(t, a, lane), new(big.Int).Sub(modulus, big.NewInt(2)), modulus)
			if actual := convertLimbs(c.field.reduceLane(&inverses[0], lane)); actual.Cmp(expected) != 0 {
				t.Fatalf("the inverse is %x, expected %x", actual, expected)
			}
		}
	})
}

func TestRecodedDigitsSumToTheScalar(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scalars := rapid.SliceOfN(rapid.Make[Scalar](), 1, laneCount).Draw(t, "scalars")
		for lane := range scalars {
			sum := new(big.Int)
			for position, digit := range recodeScalars(scalars) {
				magnitude, sign := int64(uint8(digit.magnitudes>>(8*lane))), 1-2*int64(digit.negated>>lane&1)
				if magnitude >= multipleCount {
					t.Fatalf("digit %d has the magnitude %d, expected less than %d", position, magnitude, multipleCount)
				}
				sum.Add(sum, new(big.Int).Lsh(big.NewInt(sign*magnitude), uint(position*digitBits)))
			}
			if expected := convertLimbs(decodeLimbs((*[32]byte)(&scalars[lane]))); sum.Cmp(expected) != 0 {
				t.Fatalf("the digits sum to %x, expected %x", sum, expected)
			}
		}
	})
}

// BenchmarkKernels times four independent calls, so that it measures throughput instead of latency.
func BenchmarkKernels(b *testing.B) {
	if !IsSupported() {
		b.Skip("the CPU lacks AVX2")
	}
	values := acquireWorkspace(0).roots
	for name, kernel := range map[string]func(*element){
		"multiply": func(e *element) { multiplyElements(edwardsField, e, e, edwardsD) },
		"square":   func(e *element) { squareElement(edwardsField, e, e) },
		"add":      func(e *element) { addElements(edwardsField, e, e, edwardsD) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for i := range values {
					kernel(&values[i])
				}
			}
		})
	}
}
