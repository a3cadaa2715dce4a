package group

import (
	"encoding/binary"
	"math/big"
	"slices"
	"unsafe"

	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"gitlab.com/yawning/secp256k1-voi"
)

// secpAffinePoint is a point other than the identity.
type secpAffinePoint struct{ x, y secpElement }

func (p *secpAffinePoint) getBlock() *limbBlock { return (*limbBlock)(unsafe.Pointer(p)) }

// convertToProjective stores p in dst, and returns the coordinates of dst.
func (p *secpAffinePoint) convertToProjective(dst *secp256k1.Point) *secpCoordinates {
	coordinates := getSecpCoordinates(dst.Identity())
	coordinates.x, coordinates.y, coordinates.z = p.x, p.y, secpOne
	return coordinates
}

// addDistinctPoint adds q to p, which must be neither q, -q nor the identity. It uses the mixed projective addition
// of Cohen, Miyaji and Ono (ASIACRYPT 1998), which takes 11 multiplications.
func (p *secpCoordinates) addDistinctPoint(q *secpAffinePoint) {
	var u, v, vCubed, r, a secpElement
	subtractElements(&u, multiplyElements(&u, &q.y, &p.z), &p.y)
	subtractElements(&v, multiplyElements(&v, &q.x, &p.z), &p.x)
	multiplyElements(&vCubed, squareElement(&r, &v), &v)
	multiplyElements(&r, &r, &p.x)
	subtractElements(&a, multiplyElements(&a, squareElement(&a, &u), &p.z), &vCubed)
	subtractElements(&a, subtractElements(&a, &a, &r), &r)
	multiplyElements(&p.x, &v, &a)
	multiplyElements(&r, subtractElements(&r, &r, &a), &u)
	subtractElements(&p.y, &r, multiplyElements(&p.y, &p.y, &vCubed))
	multiplyElements(&p.z, &p.z, &vCubed)
}

// affineAddition adds source to target.
type affineAddition struct {
	target, source *secpAffinePoint
	// precedingProduct is the product of the earlier additions' denominators.
	precedingProduct secpElement
}

// runAffineAdditions runs independent additions. Their slopes share one inversion (Montgomery's trick), so each takes
// 6 multiplications instead of the library's 14. If two summands have the same x, it changes none and returns false.
func runAffineAdditions(additions []affineAddition, invertValue func(secpElement) secpElement) bool {
	var difference, slope, x secpElement
	product := secpOne
	for index, addition := range additions {
		additions[index].precedingProduct = product
		multiplyElements(&product, &product, subtractElements(&difference, &addition.source.x, &addition.target.x))
	}
	if product[0]|product[1]|product[2]|product[3] == 0 {
		return false
	}
	inverse := invertValue(product)
	for index := range slices.Backward(additions) {
		p, q := additions[index].target, additions[index].source
		multiplyElements(&slope, &additions[index].precedingProduct, &inverse)
		multiplyElements(&inverse, &inverse, subtractElements(&difference, &q.x, &p.x))
		multiplyElements(&slope, &slope, subtractElements(&difference, &q.y, &p.y))
		subtractElements(&x, subtractElements(&x, squareElement(&x, &slope), &p.x), &q.x)
		multiplyElements(&slope, &slope, subtractElements(&difference, &p.x, &x))
		subtractElements(&p.y, &slope, &p.y)
		p.x = x
	}
	return true
}

func invertSecretElement(a secpElement) (inverse secpElement) {
	invertElement(&inverse, &a)
	return inverse
}

// montgomeryCube is the cube of the Montgomery factor 2^256. It restores the factor after an integer inversion.
var montgomeryCube = convertToLimbs(new(big.Int).Exp(big.NewInt(2), big.NewInt(3*256), dcrd.Params().P))

// invertPublicElement inverts a non-zero element in variable time, twice as fast as invertSecretElement.
func invertPublicElement(a secpElement) secpElement {
	value := new(big.Int).SetBytes(loadSecpLimbs(new(dcrd.FieldVal), a[:]).Bytes()[:])
	inverse := convertToLimbs(value.ModInverse(value, dcrd.Params().P))
	multiplyElements(&inverse, &inverse, &montgomeryCube)
	return inverse
}

func convertToLimbs(value *big.Int) (limbs secpElement) {
	encoded := value.FillBytes(make([]byte, secp256k1.CoordSize))
	for index := range limbs {
		limbs[index] = binary.BigEndian.Uint64(encoded[24-8*index:])
	}
	return limbs
}

// applyAffineSteps applies a prefix of chain to all columns of public secp256k1 rows. It returns the resulting rows and
// the remaining steps. The prefix ends before the first step with the identity or with equal x coordinates. It is
// empty unless every point is affine, as a decoded point is.
func applyAffineSteps(chain []additionStep, rows [][]Point) ([][]Point, []additionStep) {
	const minColumnCount = 14 // Below it, the inversion costs more than the columns save.
	columnCount := len(rows[0])
	if columnCount < minColumnCount {
		return rows, chain
	}
	affine := make([]secpAffinePoint, 0, len(rows)*columnCount)
	for _, row := range rows {
		for _, point := range row[:columnCount] {
			coordinates := getSecpCoordinates(getSecpPoint(point))
			if coordinates.z != secpOne {
				return rows, chain
			}
			affine = append(affine, secpAffinePoint{coordinates.x, coordinates.y})
		}
	}
	additions := make([]affineAddition, columnCount)
	for ; len(chain) > 0 && chain[0].target < len(rows); chain = chain[1:] {
		for column := range additions {
			additions[column].target = &affine[chain[0].target*columnCount+column]
			additions[column].source = &affine[chain[0].source*columnCount+column]
		}
		if !runAffineAdditions(additions, invertPublicElement) {
			break
		}
	}
	values, points := make([]secpPoint, len(affine)), make([]Point, len(affine))
	for index := range points {
		affine[index].convertToProjective(&values[index].value)
		points[index] = &values[index]
	}
	return slices.Collect(slices.Chunk(points, columnCount)), chain
}
