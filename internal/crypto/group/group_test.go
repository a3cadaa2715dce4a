package group

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"pgregory.net/rapid"
)

var allGroups = []Group{Ed25519Group, Secp256k1Group}

func checkPerGroup(t *testing.T, property func(t *rapid.T, g Group)) {
	for _, g := range allGroups {
		t.Run(g.GetID().String(), rapid.MakeCheck(func(t *rapid.T) { property(t, g) }))
	}
}

func getOrder(g Group) *big.Int {
	if g.GetID() == Secp256k1 {
		return dcrd.Params().N
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	return order
}

func convertToInteger(s Scalar) *big.Int {
	encoded := s.AppendLittleEndian(nil)
	slices.Reverse(encoded)
	return new(big.Int).SetBytes(encoded)
}

func encodeInteger(g Group, value *big.Int, size int) []byte {
	encoded := value.FillBytes(make([]byte, size))
	if g.GetID() == Ed25519 {
		slices.Reverse(encoded)
	}
	return encoded
}

// drawScalar favors zero, short scalars and scalars near the group order.
func drawScalar(t *rapid.T, g Group) Scalar {
	value := new(big.Int).SetBytes(rapid.SliceOfN(rapid.Byte(), 0, 64).Draw(t, "magnitude"))
	s := g.ReduceScalar((*[64]byte)(encodeInteger(g, value, 64)))
	if convertToInteger(s).Cmp(value.Mod(value, getOrder(g))) != 0 {
		t.Fatalf("ReduceScalar returned %d, expected %d", convertToInteger(s), value)
	}
	if rapid.Bool().Draw(t, "isNegated") {
		s.Negate(s)
	}
	return s
}

// drawPoint returns a point and its logarithm. Ed25519 points get a torsion component.
func drawPoint(t *rapid.T, g Group) (Point, Scalar) {
	logarithm := drawScalar(t, g)
	point := g.NewPoint().MultiplyBase(logarithm)
	if g.GetID() == Ed25519 {
		point.Add(point, new(edwardsPoint).setLibraryPoint(rapid.SampledFrom(curve.EIGHT_TORSION[:]).Draw(t, "torsion")))
	}
	return point, logarithm
}

// requireLogarithm compares a point with the result of an independent library.
func requireLogarithm(t *rapid.T, g Group, operation string, point Point, logarithm Scalar) {
	expected := make([]byte, g.GetPointSize())
	if g.GetID() == Ed25519 {
		s, _ := edwards25519.NewScalar().SetCanonicalBytes(logarithm.Append(nil))
		expected = new(edwards25519.Point).ScalarBaseMult(s).Bytes()
	} else if !logarithm.IsZero() {
		expected = dcrd.PrivKeyFromBytes(logarithm.Append(nil)).PubKey().SerializeCompressed()
	}
	if actual := point.AppendPublic(nil); !bytes.Equal(actual, expected) {
		t.Fatalf("%s returned %x, expected %x", operation, actual, expected)
	}
}

func TestScalarArithmeticMatchesBigInt(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		a, b, order := drawScalar(t, g), drawScalar(t, g), getOrder(g)
		x, y := convertToInteger(a), convertToInteger(b)
		requireValue := func(operation string, actual Scalar, expected *big.Int) {
			if !bytes.Equal(actual.Append(nil), encodeInteger(g, expected.Mod(expected, order), ScalarSize)) {
				t.Fatalf("%s returned %d, expected %d", operation, convertToInteger(actual), expected)
			}
		}
		requireValue("Add", g.NewScalar().Add(a, b), new(big.Int).Add(x, y))
		requireValue("Subtract", g.NewScalar().Subtract(a, b), new(big.Int).Sub(x, y))
		requireValue("Multiply", g.NewScalar().Multiply(a, b), new(big.Int).Mul(x, y))
		requireValue("Negate", g.NewScalar().Negate(a), new(big.Int).Neg(x))
		requireValue("Invert", a.Invert(a), new(big.Int).Exp(x, new(big.Int).Sub(order, big.NewInt(2)), order))
	})
}

func TestPointArithmeticMatchesIndependentLibraries(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		p, a := drawPoint(t, g)
		q, b := drawPoint(t, g)
		s := drawScalar(t, g)
		requireLogarithm(t, g, "Add", g.NewPoint().Add(p, q), g.NewScalar().Add(a, b))
		requireLogarithm(t, g, "Subtract", g.NewPoint().Subtract(p, q), g.NewScalar().Subtract(a, b))
		requireLogarithm(t, g, "Negate", g.NewPoint().Negate(p), g.NewScalar().Negate(a))
		exponent := rapid.IntRange(0, 8).Draw(t, "exponent")
		requireLogarithm(t, g, "MultiplyByPowerOfTwo", g.NewPoint().MultiplyByPowerOfTwo(exponent, p),
			g.NewScalar().Multiply(a, g.NewScalar().SetUint64(1<<exponent)))
		if p.Equal(q) != a.Equal(b) || p.IsIdentity() != a.IsZero() || !p.Equal(g.NewPoint().MultiplyBase(a)) {
			t.Fatal("Equal or IsIdentity disagrees with the logarithms")
		}
		product := g.NewScalar().Multiply(s, a)
		requireLogarithm(t, g, "Table.Multiply", g.NewTable(p).Multiply(s), product)
		requireLogarithm(t, g, "Multiply with aliasing", p.Multiply(s, p), product)
	})
}

func TestMultiplyManyMatchesScalarArithmetic(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		count := rapid.SampledFrom([]int{0, 1, 2, 3, 31, 200}).Draw(t, "count")
		scalars, points, sum := make([]Scalar, count), make([]Point, count), g.NewScalar()
		for i := range count {
			var logarithm Scalar
			points[i], logarithm = drawPoint(t, g)
			scalars[i] = drawScalar(t, g)
			sum.Add(sum, logarithm.Multiply(logarithm, scalars[i]))
		}
		requireLogarithm(t, g, "MultiplyMany", g.MultiplyMany(scalars, points), sum)
		requireLogarithm(t, g, "SumSecretProducts", g.SumSecretProducts(scalars, points), sum)
	})
}

func TestSumsOfProductsRefuseSlicesOfUnequalLengths(t *testing.T) {
	for _, g := range []Group{Ed25519Group, Secp256k1Group} {
		for _, count := range []int{1, 31, 400} {
			scalars := slices.Repeat([]Scalar{g.NewScalar()}, count+1)
			points := slices.Repeat([]Point{g.NewPoint()}, count+1)
			for name, computeSum := range map[string]func(){
				"MultiplyMany, surplus scalar":      func() { g.MultiplyMany(scalars, points[1:]) },
				"MultiplyMany, surplus point":       func() { g.MultiplyMany(scalars[1:], points) },
				"SumSecretProducts, surplus scalar": func() { g.SumSecretProducts(scalars, points[1:]) },
				"SumSecretProducts, surplus point":  func() { g.SumSecretProducts(scalars[1:], points) },
			} {
				t.Run(fmt.Sprintf("%T, %d, %s", g, count, name), func(t *testing.T) {
					defer func() {
						if recover() == nil {
							t.Error("the call has returned, expected a panic")
						}
					}()
					computeSum()
				})
			}
		}
	}
}

func TestSecretProductsHaveNoTorsion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := Ed25519Group
		p, _ := drawPoint(t, g)
		s := drawScalar(t, g)
		short := g.NewPoint()
		NewShortTable(g, p, 8).AddMultiples([]Point{short}, []uint64{uint64(rapid.Byte().Draw(t, "value"))}, 8)
		for i, product := range []Point{g.NewPoint().Multiply(s, p), g.NewTable(p).Multiply(s), short,
			g.SumSecretProducts([]Scalar{s}, []Point{p})} {
			var decoded curve.EdwardsPoint
			if err := decoded.UnmarshalBinary(product.Append(nil)); err != nil || !decoded.IsTorsionFree() {
				t.Fatalf("product %d has a torsion component", i)
			}
		}
	})
}

func TestEncodingsRoundTrip(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		p, logarithm := drawPoint(t, g)
		fromWire, wireErr := g.DecodePoint(p.Append(nil))
		fromPublic, publicErr := g.DecodePublicPoint(p.AppendPublic(nil))
		if logarithm.IsZero() {
			if !errors.Is(wireErr, ErrIdentity) || !errors.Is(publicErr, ErrIdentity) {
				t.Fatalf("decoding the identity returned %v and %v, expected ErrIdentity", wireErr, publicErr)
			}
		} else if wireErr != nil || publicErr != nil || !fromWire.Equal(p) || !fromPublic.Equal(p) {
			t.Fatalf("round trip changed the point; errors: %v, %v", wireErr, publicErr)
		}
	})
}

func TestEveryEncodingOfTheIdentityIsRefused(t *testing.T) {
	encoded, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05") // Of order 8.
	step, _ := new(edwards25519.Point).SetBytes(encoded)
	multiple := edwards25519.NewIdentityPoint()
	for range 8 {
		if _, err := Ed25519Group.DecodePoint(multiple.Add(multiple, step).Bytes()); !errors.Is(err, ErrIdentity) {
			t.Errorf("DecodePoint(%x) returned %v, expected ErrIdentity", multiple.Bytes(), err)
		}
	}
}

func TestProgressionFingerprintsIgnoreSign(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		step, logarithm := drawPoint(t, g)
		if logarithm.IsZero() {
			t.Skip("the step is the identity")
		}
		start := g.NewPoint().Multiply(g.NewScalar().SetUint64(4), step)
		progression := g.NewProgression(start.Negate(start), step)
		fingerprints := make([]uint64, 9) // multiples -4 to 4
		progression.ReadFingerprints(fingerprints[:3])
		progression.ReadFingerprints(fingerprints[3:])
		for i := range 4 {
			if fingerprints[i] != fingerprints[8-i] || fingerprints[i] == fingerprints[i+1] {
				t.Fatalf("fingerprints %x are not symmetric and distinct", fingerprints)
			}
		}
	})
}

func TestScalarsPrintRedacted(t *testing.T) {
	for _, g := range allGroups {
		for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x", "%d"} {
			if printed := fmt.Sprintf(verb, g.NewScalar().SetUint64(7)); printed != "[redacted scalar]" {
				t.Errorf("%s prints %q", verb, printed)
			}
		}
	}
}

func TestIDTextRoundTrip(t *testing.T) {
	for _, g := range allGroups {
		var id ID
		if text, _ := g.GetID().MarshalText(); id.UnmarshalText(text) != nil || id != g.GetID() {
			t.Errorf("%q parsed as %d", text, id)
		}
	}
	if _, err := ParseID("p256"); err == nil || !strings.Contains(err.Error(), `"p256"`) {
		t.Errorf("ParseID returned %v, expected an error that names the curve", err)
	}
	if _, err := Get(3); err == nil {
		t.Error("Get accepted ID 3")
	}
}

// decodeReferencePoint reports which decoder must accept encoded, by an independent library.
func decodeReferencePoint(g Group, encoded []byte) (isWire, isPublic bool) {
	if g.GetID() == Secp256k1 {
		_, err := dcrd.ParsePubKey(encoded)
		isValid := err == nil && len(encoded) == g.GetPointSize()
		return isValid, isValid
	}
	identity := edwards25519.NewIdentityPoint()
	point, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil || !bytes.Equal(point.Bytes(), encoded) ||
		new(edwards25519.Point).MultByCofactor(point).Equal(identity) == 1 {
		return false, false
	}
	minusOne := convertToEdwardsScalar(g.NewScalar().Negate(g.NewScalar().SetUint64(1)))
	product := new(edwards25519.Point).ScalarMult(minusOne, point)
	return true, product.Add(product, point).Equal(identity) == 1
}

func FuzzDecode(f *testing.F) {
	for _, seed := range []string{
		"",
		"58" + strings.Repeat("66", 31),        // the Ed25519 generator
		"95" + strings.Repeat("99", 31),        // the generator plus a point of order 2
		"01" + strings.Repeat("00", 30) + "80", // x = 0 with the sign bit
		"f0" + strings.Repeat("ff", 30) + "7f", // y = p + 3
		"03" + strings.Repeat("00", 31),
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", // order 8
		"0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798",
		"02" + strings.Repeat("ff", 27) + "fefffffc30", // x = p + 1
		strings.Repeat("00", 33),
	} {
		encoded, _ := hex.DecodeString(seed)
		f.Add(encoded)
	}
	for _, g := range allGroups {
		f.Add(encodeInteger(g, getOrder(g), ScalarSize))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, g := range allGroups {
			isWire, isPublic := decodeReferencePoint(g, encoded)
			if point, err := g.DecodePoint(encoded); (err == nil) != isWire || isWire && !bytes.Equal(point.Append(nil),
				encoded) {
				t.Errorf("%s: DecodePoint(%x) returned %v, reference validity is %t", g.GetID(), encoded, err, isWire)
			}
			if point, err := g.DecodePublicPoint(encoded); (err == nil) != isPublic ||
				isPublic && !bytes.Equal(point.AppendPublic(nil), encoded) {
				t.Errorf("%s: DecodePublicPoint(%x) returned %v, reference validity is %t", g.GetID(), encoded, err, isPublic)
			}
			bigEndian := bytes.Clone(encoded)
			if g.GetID() == Ed25519 {
				slices.Reverse(bigEndian)
			}
			isScalar := len(encoded) == ScalarSize && new(big.Int).SetBytes(bigEndian).Cmp(getOrder(g)) < 0
			if s, err := g.DecodeScalar(encoded); (err == nil) != isScalar || isScalar && !bytes.Equal(s.Append(nil), encoded) {
				t.Errorf("%s: DecodeScalar(%x) returned %v, reference validity is %t", g.GetID(), encoded, err, isScalar)
			}
		}
	})
}
