package group

import (
	"encoding/binary"
	"math/bits"

	"gitlab.com/yawning/secp256k1-voi"
)

const (
	// minBucketPointCount is the size from which sumSecpBuckets is faster than the library's method.
	minBucketPointCount = 100
	maxBucketBits       = 12
)

// sumSecpBuckets is MultiplyMany by Pippenger's bucket method, with signed digits.
func sumSecpBuckets(scalars []Scalar, points []Point) Point {
	digitBits := min(bits.Len(uint(len(points)))*3/4, maxBucketBits)
	// Each scalar has one zero byte below it and four above, for getBoothDigit.
	padded := make([][1 + ScalarSize + 4]byte, len(points))
	for i := range padded {
		scalars[i].AppendLittleEndian(padded[i][:1])
	}
	sum, buckets := secpGroup{}.NewPoint().(*secpPoint), make([]secpBucket, 1<<(digitBits-1))
	var negated secp256k1.Point
	for window := 8 * ScalarSize / digitBits; window >= 0; window-- {
		clear(buckets)
		for i, p := range points {
			if digit := getBoothDigit(padded[i][:], window, digitBits); digit > 0 {
				buckets[digit-1].addPoint(getSecpPoint(p))
			} else if digit < 0 {
				buckets[-digit-1].addPoint(negated.Negate(getSecpPoint(p)))
			}
		}
		sum.MultiplyByPowerOfTwo(digitBits, sum)
		var running secpBucket
		for k := len(buckets) - 1; k >= 0; k-- {
			if buckets[k].isUsed {
				running.addPoint(&buckets[k].sum)
			}
			if running.isUsed {
				sum.value.Add(&sum.value, &running.sum)
			}
		}
	}
	return sum
}

// getBoothDigit returns a window's signed digit, whose magnitude is at most 2^(digitBits-1). It adds the
// highest bit of the window below, which that window counts as negative.
func getBoothDigit(padded []byte, window, digitBits int) int {
	offset := window*digitBits + 7
	field := int(binary.LittleEndian.Uint32(padded[offset/8:]) >> (offset % 8) & (2<<digitBits - 1))
	return (field+1)>>1 - field>>digitBits<<digitBits
}

// secpBucket is a sum whose first term costs no addition.
type secpBucket struct {
	sum    secp256k1.Point
	isUsed bool
}

func (b *secpBucket) addPoint(p *secp256k1.Point) {
	if b.isUsed {
		b.sum.Add(&b.sum, p)
	} else {
		b.sum.Set(p)
		b.isUsed = true
	}
}
