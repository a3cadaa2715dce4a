package group

import (
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"gitlab.com/yawning/secp256k1-voi"
)

// scalar implements Scalar for both groups.
type scalar struct {
	redacted
	value uint256
	id    ID
}

// getInteger returns the value of s, which must belong to the group with id.
func getInteger(id ID, s Scalar) *uint256 {
	operand := s.(*scalar)
	if operand.id != id {
		panic(mixedGroupsError{operand.id, id})
	}
	return &operand.value
}

type mixedGroupsError struct{ actual, expected ID }

func (e mixedGroupsError) Error() string {
	return fmt.Sprintf("the scalar belongs to %v, expected %v", e.actual, e.expected)
}

// listIntegers returns a copy of the value of each of scalars.
func listIntegers(g Group, scalars []Scalar) []uint256 {
	integers, id := make([]uint256, len(scalars)), g.GetID()
	for i, s := range scalars {
		integers[i] = *getInteger(id, s)
	}
	return integers
}

func (s *scalar) Set(a Scalar) Scalar {
	s.value = *getInteger(s.id, a)
	return s
}

func (s *scalar) SetUint64(value uint64) Scalar { return SetUint128(s, 0, value) }

func (s *scalar) Add(a, b Scalar) Scalar {
	scalarFields[s.id].addIntegers(&s.value, getInteger(s.id, a), getInteger(s.id, b))
	return s
}

func (s *scalar) Subtract(a, b Scalar) Scalar {
	scalarFields[s.id].subtractIntegers(&s.value, getInteger(s.id, a), getInteger(s.id, b))
	return s
}

func (s *scalar) Multiply(a, b Scalar) Scalar {
	scalarFields[s.id].multiplyIntegers(&s.value, getInteger(s.id, a), getInteger(s.id, b))
	return s
}

func (s *scalar) Negate(a Scalar) Scalar {
	scalarFields[s.id].subtractIntegers(&s.value, &uint256{}, getInteger(s.id, a))
	return s
}

func (s *scalar) Invert(a Scalar) Scalar {
	if s.id == Ed25519 {
		inverse := convertToEdwardsScalar(a)
		_ = setCanonical(s, inverse.Invert(inverse).Bytes())
	} else {
		inverse := convertToSecpScalar(a)
		_ = setCanonical(s, inverse.Invert(inverse).Bytes())
	}
	return s
}

func (s *scalar) Equal(b Scalar) bool {
	return (*fieldElement)(&s.value).isEqual((*fieldElement)(getInteger(s.id, b)))
}

func (s *scalar) IsZero() bool { return (*fieldElement)(&s.value).isZero() }

func (s *scalar) Append(dst []byte) []byte {
	if s.id == Secp256k1 {
		return (*fieldElement)(&s.value).appendElement(slices.Grow(dst, ScalarSize))
	}
	return s.AppendLittleEndian(dst)
}

func (s *scalar) AppendLittleEndian(dst []byte) []byte {
	return s.value.appendLittleEndian(slices.Grow(dst, ScalarSize))
}

func convertToEdwardsScalar(s Scalar) *edwards25519.Scalar {
	var encoded [ScalarSize]byte
	converted, _ := edwards25519.NewScalar().SetCanonicalBytes(getInteger(Ed25519, s).appendLittleEndian(encoded[:0]))
	return converted
}

func convertToSecpScalar(s Scalar) *secp256k1.Scalar {
	var encoded [ScalarSize]byte
	(*fieldElement)(getInteger(Secp256k1, s)).appendElement(encoded[:0])
	converted, _ := secp256k1.NewScalar().SetBytes(&encoded)
	return converted
}

// These functions store in an existing scalar. Unlike methods of an interface, they let their input stay on the stack.

// loadInteger reads encoded, in the byte order of the group with id, into limbs.
func loadInteger(limbs []uint64, id ID, encoded []byte) {
	for index := range limbs {
		if id == Secp256k1 {
			limbs[index] = binary.BigEndian.Uint64(encoded[8*(len(limbs)-1-index):])
		} else {
			limbs[index] = binary.LittleEndian.Uint64(encoded[8*index:])
		}
	}
}

// setCanonical implements DecodeScalar.
func setCanonical(dst Scalar, encoded []byte) error {
	if len(encoded) != ScalarSize {
		return checkLength(ErrInvalidScalar, encoded, ScalarSize)
	}
	s := dst.(*scalar)
	if loadInteger(s.value[:], s.id, encoded); !s.value.isBelow(&scalarFields[s.id].order) {
		s.value = uint256{}
		return errScalarRange
	}
	return nil
}

func decodeScalar(dst Scalar, encoded []byte) (Scalar, error) {
	if err := setCanonical(dst, encoded); err != nil {
		return nil, err
	}
	return dst, nil
}

// SetReduced stores the result of ReduceScalar in dst, and returns dst.
func SetReduced(dst Scalar, wide *[64]byte) Scalar {
	var integer wideInteger
	s := dst.(*scalar)
	loadInteger(integer[:], s.id, wide[:])
	scalarFields[s.id].reduceInteger(&s.value, &integer)
	return dst
}

// SetUint128 stores high * 2^64 + low in dst, and returns dst.
func SetUint128(dst Scalar, high, low uint64) Scalar {
	dst.(*scalar).value = uint256{low, high}
	return dst
}
