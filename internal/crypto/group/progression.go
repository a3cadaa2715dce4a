package group

import (
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"
)

// A fingerprint needs an affine coordinate, and so a field inversion that costs
// as much as 20 point additions. The voi libraries hide their coordinates, so
// progressions use libraries that expose them and share one inversion among a
// batch of points (Montgomery's trick):
//
//	quotient[i] = numerator[i] * (d[0] * ... * d[i-1]) / (d[0] * ... * d[i])

type edwardsProgression struct {
	current, step            edwards25519.Point
	numerators, denominators []field.Element
}

func (edwardsGroup) NewProgression(start, step Point) Progression {
	progression := new(edwardsProgression)
	// AppendPublic always yields a curve point, so SetBytes cannot fail.
	_, _ = progression.current.SetBytes(start.AppendPublic(nil))
	_, _ = progression.step.SetBytes(step.AppendPublic(nil))
	return progression
}

func (p *edwardsProgression) ReadFingerprints(fingerprints []uint64) {
	p.numerators = resizeBuffer(p.numerators, len(fingerprints))
	p.denominators = resizeBuffer(p.denominators, len(fingerprints))
	product := new(field.Element).One()
	for i := range fingerprints {
		_, y, z, _ := p.current.ExtendedCoordinates()
		p.numerators[i].Multiply(y, product)
		product.Multiply(product, p.denominators[i].Set(z))
		p.current.Add(&p.current, &p.step)
	}
	product.Invert(product)
	for i := len(fingerprints) - 1; i >= 0; i-- {
		y := p.numerators[i].Multiply(&p.numerators[i], product)
		fingerprints[i] = binary.LittleEndian.Uint64(y.Bytes())
		product.Multiply(product, &p.denominators[i])
	}
}

type secpProgression struct {
	current, step            dcrd.JacobianPoint
	numerators, denominators []dcrd.FieldVal
}

func (secpGroup) NewProgression(start, step Point) Progression {
	return &secpProgression{current: convertToJacobian(start), step: convertToJacobian(step)}
}

// convertToJacobian maps the identity to the all-zero point.
func convertToJacobian(p Point) (converted dcrd.JacobianPoint) {
	if key, err := dcrd.ParsePubKey(p.AppendPublic(nil)); err == nil {
		key.AsJacobian(&converted)
	}
	return converted
}

func (p *secpProgression) ReadFingerprints(fingerprints []uint64) {
	p.numerators = resizeBuffer(p.numerators, len(fingerprints))
	p.denominators = resizeBuffer(p.denominators, len(fingerprints))
	product := new(dcrd.FieldVal).SetInt(1)
	for i := range fingerprints {
		if p.current.Z.IsZero() { // the identity has the fingerprint 0
			p.numerators[i].Zero()
			p.denominators[i].SetInt(1)
		} else {
			p.numerators[i].Mul2(&p.current.X, product)
			product.Mul(p.denominators[i].SquareVal(&p.current.Z))
		}
		var next dcrd.JacobianPoint
		dcrd.AddNonConst(&p.current, &p.step, &next)
		p.current = next
	}
	product.Inverse()
	var x [32]byte
	for i := len(fingerprints) - 1; i >= 0; i-- {
		p.numerators[i].Mul(product).Normalize().PutBytes(&x)
		fingerprints[i] = binary.BigEndian.Uint64(x[24:])
		product.Mul(&p.denominators[i])
	}
}

func resizeBuffer[T any](buffer []T, length int) []T {
	return slices.Grow(buffer[:0], length)[:length]
}
