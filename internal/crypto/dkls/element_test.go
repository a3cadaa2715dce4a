package dkls

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"
)

var bigOrder = new(big.Int).SetBytes(curve.NewScalar().Negate(curve.NewScalar().SetUint64(1)).Append(nil))

func init() { bigOrder.Add(bigOrder, big.NewInt(1)) }

func requireElement(t *testing.T, name string, actual element, expected *big.Int) {
	t.Helper()
	encoded := make([]byte, scalarSize)
	actual.storeBytes(encoded)
	if expected = new(big.Int).Mod(expected, bigOrder); new(big.Int).SetBytes(encoded).Cmp(expected) != 0 {
		t.Fatalf("%s is %x, expected %x", name, encoded, expected)
	}
}

func checkElementArithmetic(t *testing.T, first, second []byte, count uint16) {
	a, b := loadElement(first).reduceOnce(0), loadElement(second).reduceOnce(0)
	x, y := new(big.Int).SetBytes(first[:scalarSize]), new(big.Int).SetBytes(second[:scalarSize])
	requireElement(t, "the reduction", a, x)
	requireElement(t, "the sum", a.addElement(b), new(big.Int).Add(x, y))
	requireElement(t, "the difference", a.subtractElement(b), new(big.Int).Sub(x, y))
	requireElement(t, "the conversion", convertScalar(a.convertToScalar()), x)
	var sum productSum
	for range count {
		sum.addProduct(&a, &b)
	}
	var multiple productSum
	multiple.addMultiple(new(loadElement(first)), uint64(count))
	requireElement(t, "the multiple", multiple.reduceSum(), new(big.Int).Mul(x, big.NewInt(int64(count))))
	multiple.addProduct(new(loadElement(first)), new(loadElement(second)))
	requireElement(t, "the product of unreduced integers", multiple.reduceSum(), new(big.Int).Mul(x, y))
	requireElement(t, "the sum of products", sum.reduceSum(), y.Mul(y, x).Mul(y, big.NewInt(int64(count))))
	if isCanonical := areScalarsCanonical(first[:scalarSize]); isCanonical != (x.Cmp(bigOrder) < 0) {
		t.Fatalf("areScalarsCanonical(%x) is %v", first, isCanonical)
	}
}

// Random limbs almost never cause the rare carries, so most limbs here are extreme.
func TestElementArithmeticMatchesBigIntegers(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	drawOperand := func() []byte {
		limbs := [4]uint64{order0, order1, order2, order3}
		for index, limb := range limbs {
			limbs[index] = []uint64{0, 1, 1<<64 - 1, limb, limb, limb - 1, limb + 1, random.Uint64()}[random.IntN(8)]
		}
		encoded := make([]byte, scalarSize)
		element{limbs[0], limbs[1], limbs[2], limbs[3]}.storeBytes(encoded)
		return encoded
	}
	for range 30_000 {
		checkElementArithmetic(t, drawOperand(), drawOperand(), []uint16{1, 2, 2, 3, productRowCount}[random.IntN(5)])
	}
}

func FuzzElementArithmetic(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, scalarSize), encodeOrder(), uint16(productRowCount))
	f.Fuzz(func(t *testing.T, first, second []byte, count uint16) {
		if len(first) == scalarSize && len(second) == scalarSize {
			checkElementArithmetic(t, first, second, count)
		}
	})
}
