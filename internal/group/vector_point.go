package group

import "github.com/fuller-keyforge/keyforge/internal/group/simd"

// vectorPoint is a point of a vectorGroup.
type vectorPoint struct {
	value simd.Point
	id    ID
}

func (v *vectorPoint) getGroup() *vectorGroup { return &vectorGroups[v.id] }

func (v *vectorPoint) Set(p Point) Point {
	v.value = *v.getGroup().getValue(p)
	return v
}

func (v *vectorPoint) SetIf(condition int, p Point) Point {
	v.value.SetIf(condition, v.getGroup().getValue(p))
	return v
}

func (v *vectorPoint) Add(p, q Point) Point {
	g := v.getGroup()
	g.curve.AddPoints(&v.value, g.getValue(p), g.getValue(q))
	return v
}

func (v *vectorPoint) Subtract(p, q Point) Point {
	g := v.getGroup()
	var negated simd.Point
	g.curve.NegatePoint(&negated, g.getValue(q))
	g.curve.AddPoints(&v.value, g.getValue(p), &negated)
	return v
}

func (v *vectorPoint) Negate(p Point) Point {
	g := v.getGroup()
	g.curve.NegatePoint(&v.value, g.getValue(p))
	return v
}

func (v *vectorPoint) Multiply(s Scalar, p Point) Point {
	return v.Set(v.getGroup().MultiplyEach([]Scalar{s}, []Point{p})[0])
}

func (v *vectorPoint) MultiplyBase(s Scalar) Point {
	return v.Set(v.getGroup().getBaseTable().Multiply(s))
}

func (v *vectorPoint) Equal(q Point) bool {
	difference := vectorPoint{id: v.id}
	difference.Subtract(v, q)
	return difference.IsIdentity()
}

func (v *vectorPoint) IsIdentity() bool { return v.getGroup().curve.HasSmallOrder(&v.value) }

func (v *vectorPoint) Append(dst []byte) []byte {
	return v.getGroup().curve.AppendPoints(dst, &v.value)
}

func (v *vectorPoint) AppendPublic(dst []byte) []byte {
	return v.getGroup().curve.AppendCofactorMultiples(dst, &v.value)
}
