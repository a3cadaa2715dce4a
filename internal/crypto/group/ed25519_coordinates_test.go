//go:build (amd64 || arm64) && !force32bit

package group

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"pgregory.net/rapid"
)

// listLeafFields returns the offset and type of each field of non-zero size that is neither a struct nor an array.
func listLeafFields(fieldType reflect.Type, offset uintptr) (fields []string) {
	if fieldType.Size() == 0 {
		return nil
	}
	if fieldType.Kind() == reflect.Array {
		for index := range uintptr(fieldType.Len()) {
			fields = append(fields, listLeafFields(fieldType.Elem(), offset+index*fieldType.Elem().Size())...)
		}
		return fields
	}
	if fieldType.Kind() != reflect.Struct {
		return []string{fmt.Sprint(offset, fieldType)}
	}
	for field := range fieldType.Fields() {
		fields = append(fields, listLeafFields(field.Type, offset+field.Offset)...)
	}
	return fields
}

func TestEdwardsCoordinateLayout(t *testing.T) {
	actual, expected := listLeafFields(reflect.TypeFor[curve.EdwardsPoint](), 0),
		listLeafFields(reflect.TypeFor[libraryCoordinates](), 0)
	if !slices.Equal(actual, expected) {
		t.Fatalf("curve.EdwardsPoint has the fields %v, expected %v", actual, expected)
	}
	// The order of the coordinates, the radix and the limb bounds show in the results of each operation.
	rapid.Check(t, func(t *rapid.T) {
		g := Ed25519Group
		inputs, scalars := drawPoints(t, g, 2)
		p, q := inputs[0], inputs[1]
		torsion := new(edwardsPoint).setLibraryPoint(curve.EIGHT_TORSION[rapid.IntRange(0, 7).Draw(t, "torsion")])
		points := []Point{
			p, torsion, g.NewPoint(), g.NewPoint().Add(p, torsion), g.NewPoint().Subtract(p, q), g.NewPoint().Negate(p),
			g.NewPoint().MultiplyByPowerOfTwo(3, p), g.NewPoint().Multiply(scalars[0], q), g.NewTable(p).Multiply(scalars[1]),
			g.MultiplyMany(scalars, inputs), g.SumSecretProducts(scalars, inputs),
		}
		encoded, hints := AppendHintedPoints(nil, points)
		if !bytes.Equal(encoded, appendEachPoint(nil, points)) || !bytes.Equal(hints, computeEdwardsHints(encoded)) {
			t.Fatalf("encodings %x or hints %x differ from those of the libraries", encoded, hints)
		}
		for i, point := range points {
			decoded := new(edwardsPoint)
			isDecoded := decoded.decodeHinted(encoded[i*HintSize:][:HintSize], hints[i*HintSize:][:HintSize])
			if isDecoded == point.IsIdentity() {
				t.Fatalf("point %d: isDecoded is %t, expected false exactly for the identity", i, isDecoded)
			}
			if isDecoded && !bytes.Equal(decoded.Add(decoded, q).Append(nil), g.NewPoint().Add(point, q).Append(nil)) {
				t.Fatalf("point %d has another sum after hinted decoding", i)
			}
		}
	})
}
