package simd

// HintSize is the length of a hint: the little-endian affine coordinate that a point's encoding omits.
const HintSize = 32

// DecodeHintedPoints reports whether each hint completes its encoding to a point that
// DecodePoints accepts. If so, it stores the same points, without computing a square root.
// It runs in variable time.
func (c *Curve) DecodeHintedPoints(points []*Point, encoded, hints []byte) bool {
	if len(encoded) != len(points)*c.encodingSize || len(hints) != len(points)*HintSize {
		return false
	}
	w := acquireWorkspace(1)
	defer workspacePool.Put(w)
	v := &w.vectors[0]
	for position := range countVectors(len(points)) {
		outputs := getLanes(points, position)
		for lane := range outputs {
			i := position*laneCount + lane
			coordinate, parity, isValid := c.parseEncoding(encoded[i*c.encodingSize:][:c.encodingSize])
			omitted := decodeLimbs((*[HintSize]byte)(hints[i*HintSize:]))
			if !isValid || !c.field.isReduced(&coordinate) || !c.field.isReduced(&omitted) || uint8(omitted[0]&1) != parity {
				return false
			}
			setLanes(&v[c.encodedCoordinate], &coordinate, allLanes<<lane)
			setLanes(&v[c.omittedCoordinate], &omitted, allLanes<<lane)
		}
		onCurve := c.completeAffineVector(w.temporaries, v)
		if onCurve&^c.findSmallOrderLanes(w.temporaries, v) != ^(allLanes << laneCount) {
			return false
		}
		c.storeVector(v, outputs...)
	}
	return true
}
