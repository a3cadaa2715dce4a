package pve

import "github.com/fuller-keyforge/keyforge/internal/crypto/group"

// pointSum collects the terms of one multi-scalar multiplication.
type pointSum struct {
	group   group.Group
	base    group.Scalar // the coefficient of G
	scalars []group.Scalar
	points  []group.Point
	// unused holds scalars that addTerm has allocated in advance.
	unused []group.Scalar
}

func newPointSum(g group.Group, termCapacity int) *pointSum {
	return &pointSum{group: g, base: g.NewScalar(), scalars: make([]group.Scalar, 0, termCapacity),
		points: make([]group.Point, 0, termCapacity)}
}

// addTerm adds factor * coefficient * point.
func (s *pointSum) addTerm(factor, coefficient group.Scalar, point group.Point) {
	if len(s.unused) == 0 {
		s.unused = group.NewScalars(s.group, max(cap(s.scalars)-len(s.scalars), 1))
	}
	s.scalars, s.points = append(s.scalars, s.unused[0].Multiply(factor, coefficient)), append(s.points, point)
	s.unused = s.unused[1:]
}

func (s *pointSum) addTerms(scalars []group.Scalar, points []group.Point) {
	s.scalars, s.points = append(s.scalars, scalars...), append(s.points, points...)
}

func (s *pointSum) isIdentity() bool {
	sum := s.group.MultiplyMany(s.scalars, s.points)
	return sum.Add(sum, s.group.NewPoint().MultiplyBase(s.base)).IsIdentity()
}

// combineSums returns a linear combination. A point that the first sum shares with others has one term.
func combineSums(weights []group.Scalar, sums []*pointSum) *pointSum {
	combined, product := newPointSum(sums[0].group, len(sums)*len(sums[0].points)), sums[0].group.NewScalar()
	coefficients := make(map[group.Point]group.Scalar, len(sums[0].points))
	for index, weight := range weights {
		sum := sums[index]
		combined.base.Add(combined.base, product.Multiply(weight, sum.base))
		for term, point := range sum.points {
			if coefficient, found := coefficients[point]; found {
				coefficient.Add(coefficient, product.Multiply(weight, sum.scalars[term]))
				continue
			}
			combined.addTerm(weight, sum.scalars[term], point)
			if index == 0 {
				coefficients[point] = combined.scalars[len(combined.scalars)-1]
			}
		}
	}
	return combined
}
