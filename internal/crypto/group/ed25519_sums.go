package group

import (
	"slices"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// preparedNAFWidth gives a PreparedPoint 1.5 KB.
const preparedNAFWidth = 6

// PreparedPoint holds the odd multiples of an Ed25519 point that occurs in many sums. It is immutable.
type PreparedPoint [1 << (preparedNAFWidth - 2)]nielsPoint

// NewPreparedPoint prepares the public Ed25519 point p, at the cost of about two terms of a sum.
func NewPreparedPoint(p Point) *PreparedPoint {
	prepared := new(PreparedPoint)
	multiples, double := newPoints(edwardsGroup{}, len(prepared)), new(edwardsPoint).MultiplyByPowerOfTwo(1, p)
	multiples[0].Set(p)
	for index := 1; index < len(multiples); index++ {
		multiples[index].Add(multiples[index-1], double)
	}
	for index, affine := range convertToAffine(multiples) {
		prepared[index].setPoint(new(edwardsPoint).setAffine(&affine))
	}
	return prepared
}

// edwardsAddend is a point in the form of addNielsPoint.
type edwardsAddend struct {
	niels nielsPoint
	z     fp.Elt
}

// setPoint returns the argument z of addNielsPoint.
func (a *edwardsAddend) setPoint(p *edwardsPoint) *fp.Elt {
	if a.niels.setPoint(p); p.z == edwardsOne {
		return nil
	}
	a.z = p.z
	return &a.z
}

// edwardsTerm holds the arguments of one call of addNielsPoint.
type edwardsTerm struct {
	niels      *nielsPoint
	z          *fp.Elt
	isNegative bool
}

// edwardsSum sums products of public points by the method of Straus, in variable time.
type edwardsSum struct {
	// terms holds those of each bit position.
	terms [positionCount][]edwardsTerm
	// addends is the memory of the terms that belong to no PreparedPoint.
	addends []edwardsAddend
}

// edwardsSumPool holds sums without terms.
var edwardsSumPool = sync.Pool{New: func() any { return new(edwardsSum) }}

// getEdwardsSum returns an empty sum with room for addendCount addends.
func getEdwardsSum(addendCount int) *edwardsSum {
	s := edwardsSumPool.Get().(*edwardsSum)
	s.addends = slices.Grow(s.addends[:0], addendCount)
	return s
}

func (s *edwardsSum) releaseSum() {
	for position := range s.terms {
		s.terms[position] = s.terms[position][:0]
	}
	edwardsSumPool.Put(s)
}

// appendAddend returns a positive term.
func (s *edwardsSum) appendAddend(p *edwardsPoint) edwardsTerm {
	s.addends = s.addends[:len(s.addends)+1]
	addend := &s.addends[len(s.addends)-1]
	return edwardsTerm{niels: &addend.niels, z: addend.setPoint(p)}
}

// addProduct takes up to oddMultipleCount addends.
func (s *edwardsSum) addProduct(weight *uint256, p *edwardsPoint) {
	multiples, width := [oddMultipleCount]edwardsTerm{s.appendAddend(p)}, plainNAFWidth
	if !weight.isSparse() {
		var double edwardsAddend
		var multiple edwardsPoint
		multiple.doublePoint(p, true)
		z := double.setPoint(&multiple)
		multiple, width = *p, nafWidth
		for index := 1; index < len(multiples); index++ {
			multiple.addNielsPoint(&multiple, &double.niels, z, false, true)
			multiples[index] = s.appendAddend(&multiple)
		}
	}
	for position, digit := range enumerateNAFDigits(weight, width) {
		term := multiples[max(digit, -digit)/2]
		term.isNegative = digit < 0
		s.terms[position] = append(s.terms[position], term)
	}
}

func (s *edwardsSum) addPreparedProduct(weight *uint256, p *PreparedPoint) {
	for position, digit := range enumerateNAFDigits(weight, preparedNAFWidth) {
		s.terms[position] = append(s.terms[position], edwardsTerm{niels: &p[max(digit, -digit)/2], isNegative: digit < 0})
	}
}

func (s *edwardsSum) storeTotal(total *edwardsPoint) *edwardsPoint {
	*total = edwardsIdentity
	position := positionCount - 1
	for position >= 0 && len(s.terms[position]) == 0 {
		position--
	}
	for ; position >= 0; position-- {
		terms := s.terms[position]
		total.doublePoint(total, len(terms) > 0 || position == 0)
		for index, term := range terms {
			total.addNielsPoint(total, term.niels, term.z, term.isNegative, index < len(terms)-1 || position == 0)
		}
	}
	return total
}

// SumPreparedProducts returns MultiplyMany of scalars and points, plus that of preparedScalars and prepared, on
// Ed25519.
func SumPreparedProducts(scalars []Scalar, points []Point, preparedScalars []Scalar, prepared []*PreparedPoint) Point {
	requireEqualLengths(scalars, points)
	requireEqualLengths(preparedScalars, prepared)
	s := getEdwardsSum(len(points) * oddMultipleCount)
	defer s.releaseSum()
	for index, point := range points {
		s.addProduct(getInteger(Ed25519, scalars[index]), getEdwardsPoint(point))
	}
	for index, point := range prepared {
		s.addPreparedProduct(getInteger(Ed25519, preparedScalars[index]), point)
	}
	return s.storeTotal(new(edwardsPoint))
}

// combineSparseRows implements combineRows for Ed25519 and sparse weights.
func combineSparseRows(weights []uint256, rows [][]Point) []Point {
	s := getEdwardsSum(len(rows))
	defer s.releaseSum()
	// All columns share the terms, and replace the addends. The point of a row gives them a z unless all of it is affine.
	for index, row := range rows {
		example := edwardsIdentity
		if slices.ContainsFunc(row, func(p Point) bool { return getEdwardsPoint(p).z != edwardsOne }) {
			example.z = fp.Elt{}
		}
		s.addProduct(&weights[index], &example)
	}
	sums := newPoints(edwardsGroup{}, len(rows[0]))
	for column, sum := range sums {
		for index, row := range rows {
			p := getEdwardsPoint(row[column])
			s.addends[index].niels.setPoint(p)
			s.addends[index].z = p.z
		}
		s.storeTotal(getEdwardsPoint(sum))
	}
	return sums
}
