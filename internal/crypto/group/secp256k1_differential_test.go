package group

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	dcrd "github.com/decred/dcrd/dcrec/secp256k1/v4"
)

// listEdgeScalars returns the neighbors of the values at which a recoding or the endomorphism's split carries.
func listEdgeScalars(random *rand.Rand) (scalars []Scalar) {
	order := dcrd.Params().N
	lambda, _ := new(big.Int).SetString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", 16)
	centers := []*big.Int{new(big.Int), new(big.Int).Rsh(order, 1), lambda, new(big.Int).Rsh(lambda, 1)}
	for exponent := range uint(257) {
		power := new(big.Int).Lsh(big.NewInt(1), exponent)
		centers = append(centers, power, convertFromElement(drawEdgeElement(random)))
		if exponent >= 120 && exponent <= 130 {
			product := new(big.Int).Mul(power, lambda)
			centers = append(centers, product, new(big.Int).Add(product, power), new(big.Int).Sub(product, power))
		}
	}
	for index, center := range centers {
		for offset := range int64(3) {
			value := new(big.Int).Add(center, big.NewInt(offset-1))
			if index%3 == 2 {
				value.Neg(value)
			}
			scalars = append(scalars, Secp256k1Group.ReduceScalar(
				(*[64]byte)(value.Mod(value, order).FillBytes(make([]byte, 64)))))
		}
	}
	return scalars
}

// computeDcrdProduct returns the encoding of s times p.
func computeDcrdProduct(t *testing.T, s Scalar, p Point) []byte {
	if s.IsZero() || p.IsIdentity() {
		return secpIdentityEncoding[:]
	}
	key, err := dcrd.ParsePubKey(p.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	var factor dcrd.ModNScalar
	var point, product dcrd.JacobianPoint
	factor.SetByteSlice(s.Append(nil))
	key.AsJacobian(&point)
	dcrd.ScalarMultNonConst(&factor, &point, &product)
	product.ToAffine()
	return dcrd.NewPublicKey(&product.X, &product.Y).SerializeCompressed()
}

// The other tests compare with secp256k1-voi, whose split of scalars this package uses. dcrd is independent of both.
func TestSecpProductsOfEdgeScalarsMatchDcrd(t *testing.T) {
	g, random := Secp256k1Group, rand.New(rand.NewPCG(9, 10))
	scalars := listEdgeScalars(random)
	baseProducts := multiplySecpBaseEach(scalars)
	for index, s := range scalars {
		requireProducts := func(p Point, products ...Point) {
			expected := computeDcrdProduct(t, s, p)
			for productIndex, product := range products {
				if actual := product.Append(nil); !bytes.Equal(actual, expected) {
					t.Fatalf("product %d of %x and %x is %x, expected %x", productIndex, s.Append(nil), p.Append(nil), actual,
						expected)
				}
			}
		}
		requireProducts(new(secpGenerator), baseProducts[index], g.NewPoint().MultiplyBase(s))
		points := drawRelatedPoints(random, 1)
		aliased := g.NewPoint().Set(points[0])
		requireProducts(points[0], aliased.Multiply(s, aliased), g.MultiplyMany([]Scalar{s}, points))
	}
}
