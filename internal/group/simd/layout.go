package simd

const (
	limbCount   = 5
	limbBits    = 52
	limbMask    = 1<<limbBits - 1
	halfBits    = limbBits / 2
	halfMask    = 1<<halfBits - 1
	elementSize = 320
)

// laneCount is the number of points in a vector.
var laneCount = func() int {
	if hasIFMA {
		return 8
	}
	return 4
}()

// laneMask is a set of lanes. Bit i stands for lane i, and bits from laneCount are ignored.
type laneMask uint8

const allLanes = ^laneMask(0)

// laneIndices holds one table index per lane, in the byte of that number.
type laneIndices uint64

// setLane returns the indices with index in a lane that was zero.
func (i laneIndices) setLane(lane int, index uint8) laneIndices {
	return i | laneIndices(index)<<(8*lane)
}

// limbs is a field element in radix 2^52, least significant limb first. The
// last limb is below 2^49, so the value may exceed the modulus. The others are
// below 2^52 with IFMA, and below 2^53 with AVX2.
type limbs [limbCount]uint64

// element holds one field element per lane: five limbs of eight lanes with
// IFMA, and ten half limbs of four lanes with AVX2.
type element [elementSize / 8]uint64

// elementTable holds 16 field elements: all entries of a limb, or of a 32-bit half limb, are adjacent.
type elementTable [limbCount][16]uint64

func (e *element) readLane(l *limbs, lane int) {
	if hasIFMA {
		i := lane & 7
		l[0], l[1], l[2], l[3], l[4] = e[i], e[8+i], e[16+i], e[24+i], e[32+i]
		return
	}
	i := lane & 3
	l[0], l[1], l[2] = e[i]+e[4+i]<<halfBits, e[8+i]+e[12+i]<<halfBits, e[16+i]+e[20+i]<<halfBits
	l[3], l[4] = e[24+i]+e[28+i]<<halfBits, e[32+i]+e[36+i]<<halfBits
}

// writeLane is setLanes for one lane. It calls no kernel.
func (e *element) writeLane(l limbs, lane int) {
	for i, limb := range l {
		if hasIFMA {
			e[8*i+lane] = limb
		} else {
			e[8*i+lane], e[8*i+4+lane] = limb&halfMask, limb>>halfBits
		}
	}
}

// copyLane copies one public lane of source to a public lane of e.
func (e *element) copyLane(lane int, source *element, sourceLane int) {
	i, j := lane&7, sourceLane&7
	e[i], e[8+i], e[16+i], e[24+i], e[32+i] = source[j], source[8+j], source[16+j], source[24+j], source[32+j]
	if !hasIFMA {
		i, j = i|4, j|4
		e[i], e[8+i], e[16+i], e[24+i], e[32+i] = source[j], source[8+j], source[16+j], source[24+j], source[32+j]
	}
}

// writeEntry sets an entry that was zero.
func (t *elementTable) writeEntry(l *limbs, entry uint) {
	for i, limb := range l {
		if hasIFMA {
			t[i][entry] = limb
		} else {
			t[i][entry/2] |= limb & halfMask << (entry % 2 * 32)
			t[i][8+entry/2] |= limb >> halfBits << (entry % 2 * 32)
		}
	}
}
