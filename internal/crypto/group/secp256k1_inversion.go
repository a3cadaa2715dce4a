package group

import "math/bits"

// Inversion by the division steps of Bernstein and Yang (ePrint 2019/266), with the initial delta of 1/2. From (f, g) =
// (p, a), a step halves g, or g + f if g is odd, or replaces (f, g) by (g, (g - f)/2) if g is odd and delta is
// positive. g reaches zero, and f is then 1 or -1. The low 64 bits of f and g determine a round of steps, which is
// applied to the whole values as one matrix. journal/one-field.md has the bounds.
const (
	roundStepCount = 60
	// inversionRoundCount covers the 590 steps that suffice for all inputs of 256 bits.
	inversionRoundCount = 10
)

// signedInteger is an integer of 320 bits in two's complement, least significant limb first.
type signedInteger [5]uint64

// transition maps (f, g) to (u*f + v*g, q*f + r*g) / 2^roundStepCount. The magnitudes of the two elements of a row sum
// to at most 2^roundStepCount.
type transition struct{ u, v, q, r int64 }

var (
	signedPrime = signedInteger{1<<64 - secpComplement, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1}
	// roundCorrections holds 2^-(roundStepCount * (i + 1)) at index i.
	roundCorrections = func() (corrections [inversionRoundCount]fieldElement) {
		half, power := fieldElement{1<<64 - (secpComplement-1)/2, 1<<64 - 1, 1<<64 - 1, 1<<63 - 1}, fieldElement{1}
		for round := range corrections {
			for range roundStepCount {
				power.multiplyElements(&power, &half)
			}
			corrections[round] = power
		}
		return corrections
	}()
)

// inversion keeps d*a = f * 2^k and e*a = g * 2^k modulo p, after k steps for the input a.
type inversion struct {
	f, g signedInteger
	d, e fieldElement
	// zeta is -(delta + 1/2), and so negative exactly if delta is positive.
	zeta int64
}

func newInversion(a *fieldElement) inversion {
	return inversion{f: signedPrime, g: signedInteger{a[0], a[1], a[2], a[3]}, e: fieldElement{1}, zeta: -1}
}

// invertElement maps zero to zero.
func (e *fieldElement) invertElement(a *fieldElement) *fieldElement {
	state := newInversion(a)
	for range inversionRoundCount {
		state.applyTransition(state.computeTransition())
	}
	return state.storeResult(e, inversionRoundCount)
}

// invertPublicElement is invertElement in variable time.
func (e *fieldElement) invertPublicElement(a *fieldElement) *fieldElement {
	state, roundCount := newInversion(a), 0
	for ; roundCount == 0 || state.g != (signedInteger{}); roundCount++ {
		state.applyTransition(state.computePublicTransition())
	}
	return state.storeResult(e, roundCount)
}

func (s *inversion) storeResult(dst *fieldElement, roundCount int) *fieldElement {
	dst.multiplyElements(&s.d, &roundCorrections[roundCount-1]).negateIf(int(s.f[4] >> 63))
	return dst
}

// computeTransition takes one round of steps on the low limbs, in constant time.
func (s *inversion) computeTransition() transition {
	u, v, q, r, f, g, zeta := int64(1), int64(0), int64(0), int64(1), int64(s.f[0]), int64(s.g[0]), s.zeta
	for range roundStepCount {
		isPositive, isOdd := zeta>>63, -(g & 1) // These are masks.
		g += ((f ^ isPositive) - isPositive) & isOdd
		q += ((u ^ isPositive) - isPositive) & isOdd
		r += ((v ^ isPositive) - isPositive) & isOdd
		isSwap := isPositive & isOdd // f + (g - f) is then the previous g.
		zeta, f, g = (zeta^isSwap)-1, f+g&isSwap, g>>1
		u, v = (u+q&isSwap)<<1, (v+r&isSwap)<<1
	}
	s.zeta = zeta
	return transition{u, v, q, r}
}

// computePublicTransition is computeTransition in variable time. It takes several steps without a swap at once.
func (s *inversion) computePublicTransition() transition {
	u, v, q, r, f, g, zeta := int64(1), int64(0), int64(0), int64(1), int64(s.f[0]), int64(s.g[0]), s.zeta
	for remaining := int64(roundStepCount); ; {
		zeroCount := int64(bits.TrailingZeros64(uint64(g)|1<<(remaining&63))) & 63
		g, u, v, zeta, remaining = g>>zeroCount, u<<zeroCount, v<<zeroCount, zeta-zeroCount, remaining-zeroCount
		if remaining == 0 {
			break
		}
		if zeta < 0 {
			zeta, f, g, u, v, q, r = ^zeta, g, -f, q, r, -u, -v
		}
		// No swap occurs in the next zeta + 1 steps. f * (f*f - 2) is -1/f modulo 64.
		factor := f * g * (f*f - 2) & (1<<(min(zeta+1, remaining, 6)&63) - 1)
		g, q, r = g+f*factor, q+u*factor, r+v*factor
	}
	s.zeta = zeta
	return transition{u, v, q, r}
}

func (s *inversion) applyTransition(t transition) {
	var f, g signedInteger
	f.combineIntegers(t.u, &s.f, t.v, &s.g)
	g.combineIntegers(t.q, &s.f, t.r, &s.g)
	s.f.divideRound(&f)
	s.g.divideRound(&g)
	d, e := signedInteger{s.d[0], s.d[1], s.d[2], s.d[3]}, signedInteger{s.e[0], s.e[1], s.e[2], s.e[3]}
	s.d.reduceInteger(f.combineIntegers(t.u, &d, t.v, &e))
	s.e.reduceInteger(g.combineIntegers(t.q, &d, t.r, &e))
}

// combineIntegers stores u*a + v*b modulo 2^320, for the row (u, v) of a transition. It must not alias an operand.
func (n *signedInteger) combineIntegers(u int64, a *signedInteger, v int64, b *signedInteger) *signedInteger {
	// -u * a is |u| times the complement of a, plus |u|. The magnitudes sum to at most 2^60, so no high limb overflows.
	uSign, vSign := uint64(u>>63), uint64(v>>63)
	uMagnitude, vMagnitude := (uint64(u)^uSign)-uSign, (uint64(v)^vSign)-vSign
	pending := uMagnitude&uSign + vMagnitude&vSign
	for i := range n {
		aHigh, aLow := bits.Mul64(a[i]^uSign, uMagnitude)
		bHigh, bLow := bits.Mul64(b[i]^vSign, vMagnitude)
		low, carry := bits.Add64(aLow, bLow, 0)
		high, _ := bits.Add64(aHigh, bHigh, carry)
		n[i], carry = bits.Add64(low, pending, 0)
		pending, _ = bits.Add64(high, 0, carry)
	}
	return n
}

// divideRound stores a / 2^roundStepCount.
func (n *signedInteger) divideRound(a *signedInteger) {
	const shift = roundStepCount
	n[0], n[1] = a[0]>>shift|a[1]<<(64-shift), a[1]>>shift|a[2]<<(64-shift)
	n[2], n[3] = a[2]>>shift|a[3]<<(64-shift), a[3]>>shift|a[4]<<(64-shift)
	n[4] = uint64(int64(a[4]) >> shift)
}

// reduceInteger stores a modulo p, for a magnitude of at most 2^roundStepCount * p. It first adds 2^(roundStepCount+1)
// * p.
func (e *fieldElement) reduceInteger(a *signedInteger) {
	const bias = 1 << (roundStepCount + 1)
	t0, borrow := bits.Sub64(a[0], bias*secpComplement%(1<<64), 0)
	t1, borrow := bits.Sub64(a[1], bias*secpComplement>>64, borrow)
	t2, borrow := bits.Sub64(a[2], 0, borrow)
	t3, borrow := bits.Sub64(a[3], 0, borrow)
	e.foldLimb(t0, t1, t2, t3, a[4]+bias-borrow)
}
