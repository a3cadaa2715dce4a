package group

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"gitlab.com/yawning/secp256k1-voi"
)

// The points repeat, cancel and include the identity.
func TestAdditionChainSumMatchesTheLibrary(t *testing.T) {
	g := secpGroup{}
	for _, count := range []int{16, 62, 100, 189, 599, 1203, 3605} {
		scalars, factor := NewTranscript(Secp256k1Group, "scalars").ComputeWeights(count),
			NewTranscript(Secp256k1Group, "factor").ComputeScalar()
		for _, s := range scalars[count/8:] {
			s.Multiply(s, factor)
		}
		distinct := []Point{g.NewPoint()}
		for _, s := range scalars[:11] {
			point := g.NewPoint().MultiplyBase(s)
			distinct = append(distinct, point, g.NewPoint().Negate(point))
		}
		scalars[1], scalars[3] = g.NewScalar(), g.NewScalar().Negate(scalars[2].SetUint64(1))
		points, expected := slices.Repeat(distinct, count/len(distinct)+1)[:count], new(secpPoint)
		if expected.value.MultiScalarMultVartime(getSecpTerms(scalars, points)); !g.MultiplyMany(scalars,
			points).Equal(expected) {
			t.Errorf("the sum of %d products differs from the library's", count)
		}
	}
}

// TestBatchEncodingMatchesSingleEncoding checks the order and the radix of the limbs.
func TestSecpCoordinateLayout(t *testing.T) {
	for index, name := range []string{"x", "y", "z", "isValid"} {
		field, found := reflect.TypeFor[secp256k1.Point]().FieldByName(name)
		if !found || field.Offset != uintptr(32*index) {
			t.Errorf("field %s is missing or has the offset %d, expected %d", name, field.Offset, 32*index)
		}
	}
}

// The scalars are q - 1, repeated bytes, and every 6-bit value at every sixth bit offset.
func TestSecpBaseTableMatchesTheLibrary(t *testing.T) {
	g := Secp256k1Group
	scalars := []Scalar{g.NewScalar().Negate(g.NewScalar().SetUint64(1))}
	for value := range 256 {
		wide := append(make([]byte, ScalarSize), bytes.Repeat([]byte{byte(value)}, ScalarSize)...)
		scalars = append(scalars, g.ReduceScalar((*[64]byte)(wide)))
	}
	unit := g.NewScalar().SetUint64(1)
	for range countWindows(8*ScalarSize, secpDigitBits) {
		for digit := range uint64(1 << secpDigitBits) {
			scalars = append(scalars, g.NewScalar().Multiply(unit, g.NewScalar().SetUint64(digit)))
		}
		unit.Multiply(unit, g.NewScalar().SetUint64(1<<secpDigitBits))
	}
	for _, s := range scalars {
		expected := new(secpPoint)
		expected.value.ScalarBaseMult(getSecpScalar(s))
		if !bytes.Equal(g.NewPoint().MultiplyBase(s).Append(nil), expected.Append(nil)) {
			t.Fatalf("the product for the scalar %x differs from the library's", s.Append(nil))
		}
	}
}
