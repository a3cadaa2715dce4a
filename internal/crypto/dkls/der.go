package dkls

import (
	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
)

// EncodeDER returns the ASN.1 encoding of the Value of a valid Signature.
func EncodeDER(value [2 * scalarSize]byte) []byte {
	var r, s secp256k1.ModNScalar
	r.SetByteSlice(value[:scalarSize])
	s.SetByteSlice(value[scalarSize:])
	return ecdsa.NewSignature(&r, &s).Serialize()
}
