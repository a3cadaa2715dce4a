package group

import (
	"encoding/binary"

	"gitlab.com/yawning/secp256k1-voi"
)

// These functions store in an existing scalar. Unlike methods of an interface, they let their input stay on the stack.

// setCanonical implements DecodeScalar.
func setCanonical(dst Scalar, encoded []byte) error {
	err := checkLength(ErrInvalidScalar, encoded, ScalarSize)
	if err != nil {
		return err
	}
	if s, isEdwards := dst.(*edwardsScalar); isEdwards {
		_, err = s.value.SetCanonicalBytes(encoded)
	} else {
		_, err = getSecpScalar(dst).SetCanonicalBytes((*[ScalarSize]byte)(encoded))
	}
	if err != nil {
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
	if s, isEdwards := dst.(*edwardsScalar); isEdwards {
		_, _ = s.value.SetUniformBytes(wide[:]) // Fails only for a length other than 64.
		return dst
	}
	var high, low secp256k1.Scalar
	high.SetBytes((*[ScalarSize]byte)(wide[:ScalarSize]))
	low.SetBytes((*[ScalarSize]byte)(wide[ScalarSize:]))
	getSecpScalar(dst).Add(high.Multiply(&high, secpWordModulus), &low)
	return dst
}

// SetUint128 stores high * 2^64 + low in dst, and returns dst.
func SetUint128(dst Scalar, high, low uint64) Scalar { return setInteger(dst, &uint256{low, high}) }

// setInteger takes a value below every group's order, and returns dst.
func setInteger(dst Scalar, value *uint256) Scalar {
	var encoded [ScalarSize]byte
	_, isEdwards := dst.(*edwardsScalar)
	for index, limb := range value {
		if isEdwards {
			binary.LittleEndian.PutUint64(encoded[8*index:], limb)
		} else {
			binary.BigEndian.PutUint64(encoded[ScalarSize-8*(index+1):], limb)
		}
	}
	_ = setCanonical(dst, encoded[:])
	return dst
}
