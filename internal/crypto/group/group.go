// Package group presents Ed25519 and secp256k1 as prime-order groups behind
// one interface. docs/cryptography.md specifies the encodings.
//
// Scalars and points are mutable. A method that computes a value stores it in
// the receiver and returns the receiver, which may alias an argument. Mixing
// values of different groups is a programming error and panics. Operations are
// constant-time unless their documentation says otherwise.
package group

import (
	"errors"
	"fmt"
)

// ScalarSize is the length in bytes of an encoded scalar in every group.
const ScalarSize = 32

// Errors wrapped by the decoding functions.
var (
	ErrInvalidScalar = errors.New("invalid scalar")
	ErrInvalidPoint  = errors.New("invalid point")
	// ErrIdentity is the ErrInvalidPoint for an encoding of the identity.
	ErrIdentity = fmt.Errorf("%w: encodes the identity", ErrInvalidPoint)
)

// Group is a prime-order group with a fixed generator.
type Group interface {
	// GetID returns the identifier of the group.
	GetID() ID
	// GetPointSize returns the length in bytes of both point encodings.
	GetPointSize() int
	// NewScalar returns zero.
	NewScalar() Scalar
	// NewPoint returns the identity.
	NewPoint() Point
	// DecodeScalar parses a canonical scalar in the byte order of RFC 9591.
	DecodeScalar(encoded []byte) (Scalar, error)
	// DecodePoint parses a canonical wire encoding and refuses the identity.
	DecodePoint(encoded []byte) (Point, error)
	// DecodePublicPoint parses an RFC 9591 encoding. It refuses the identity
	// and points outside the prime-order subgroup.
	DecodePublicPoint(encoded []byte) (Point, error)
	// ReduceScalar reads wide as an integer in the byte order of DecodeScalar
	// and reduces it modulo the group order.
	ReduceScalar(wide *[64]byte) Scalar
	// MultiplyMany returns the sum of scalars[i] * points[i] in variable time.
	// It is faster for short scalars. It panics unless the slices have equal lengths.
	MultiplyMany(scalars []Scalar, points []Point) Point
	// SumSecretProducts is MultiplyMany in constant time.
	SumSecretProducts(scalars []Scalar, points []Point) Point
	// NewTable prepares p for repeated multiplication.
	NewTable(p Point) Table
	// NewProgression enumerates start, start + step, start + 2*step and so on.
	NewProgression(start, step Point) Progression
}

// Table multiplies one fixed point. It is safe for concurrent use.
type Table interface {
	// Multiply returns s times the point.
	Multiply(s Scalar) Point
}

// Progression is an arithmetic progression of points, for discrete logarithm
// searches. It runs in variable time.
type Progression interface {
	// ReadFingerprints consumes len(fingerprints) points and stores 64 bits of
	// a coordinate of each. A point and its negation have the same fingerprint.
	ReadFingerprints(fingerprints []uint64)
}

// Scalar is an integer modulo the group order. Every fmt verb prints it redacted.
type Scalar interface {
	Set(a Scalar) Scalar
	SetUint64(value uint64) Scalar
	Add(a, b Scalar) Scalar
	Subtract(a, b Scalar) Scalar
	Multiply(a, b Scalar) Scalar
	Negate(a Scalar) Scalar
	// Invert maps zero to zero.
	Invert(a Scalar) Scalar
	Equal(b Scalar) bool
	IsZero() bool
	// Append appends the ScalarSize bytes that DecodeScalar parses.
	Append(dst []byte) []byte
	// AppendLittleEndian appends ScalarSize bytes, least significant first.
	AppendLittleEndian(dst []byte) []byte
}

// Point is a group element.
type Point interface {
	Set(p Point) Point
	Add(p, q Point) Point
	Subtract(p, q Point) Point
	Negate(p Point) Point
	// MultiplyByPowerOfTwo doubles p exponent times. The running time depends on exponent.
	MultiplyByPowerOfTwo(exponent int, p Point) Point
	Multiply(s Scalar, p Point) Point
	MultiplyBase(s Scalar) Point
	Equal(q Point) bool
	IsIdentity() bool
	// Append appends the wire encoding, GetPointSize bytes even for the identity.
	// An Ed25519 element has eight wire encodings, so different bytes do not
	// imply different elements. Append returns the bytes that DecodePoint parsed.
	Append(dst []byte) []byte
	// AppendPublic appends the RFC 9591 encoding, which is unique per element.
	// It writes GetPointSize bytes even for the identity.
	AppendPublic(dst []byte) []byte
}

// The supported groups.
var (
	Ed25519Group   Group = edwardsGroup{}
	Secp256k1Group Group = secpGroup{}
)

// ID identifies a group in signed and stored data.
type ID uint8

// The identifiers of the supported groups.
const (
	Ed25519   ID = 1
	Secp256k1 ID = 2
)

// Get returns the group with the given identifier.
func Get(id ID) (Group, error) {
	switch id {
	case Ed25519:
		return Ed25519Group, nil
	case Secp256k1:
		return Secp256k1Group, nil
	default:
		return nil, fmt.Errorf("unknown curve ID %d: expected 1 (ed25519) or 2 (secp256k1)", uint8(id))
	}
}

// ParseID is the inverse of ID.String.
func ParseID(name string) (ID, error) {
	for _, id := range []ID{Ed25519, Secp256k1} {
		if name == id.String() {
			return id, nil
		}
	}
	return 0, fmt.Errorf("unknown curve %q: expected ed25519 or secp256k1", name)
}

// String returns the name of the curve.
func (id ID) String() string {
	switch id {
	case Ed25519:
		return "ed25519"
	case Secp256k1:
		return "secp256k1"
	default:
		return fmt.Sprintf("curve(%d)", uint8(id))
	}
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) {
	if _, err := Get(id); err != nil {
		return nil, err
	}
	return []byte(id.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	parsed, err := ParseID(string(text))
	if err != nil {
		return err
	}
	*id = parsed
	return nil
}

// redacted makes a struct that embeds it print without its value.
type redacted struct{}

// Format implements fmt.Formatter.
func (redacted) Format(state fmt.State, _ rune) {
	_, _ = state.Write([]byte("[redacted scalar]"))
}

func checkLength(kind error, encoded []byte, expected int) error {
	if len(encoded) != expected {
		return fmt.Errorf("%w: length is %d bytes, expected %d", kind, len(encoded), expected)
	}
	return nil
}

var (
	errScalarRange   = fmt.Errorf("%w: value is not below the group order", ErrInvalidScalar)
	errPointEncoding = fmt.Errorf("%w: not the canonical encoding of a curve point", ErrInvalidPoint)
	errPointSubgroup = fmt.Errorf("%w: outside the prime-order subgroup", ErrInvalidPoint)
)

// requireEqualLengths keeps a verification from omitting a term.
func requireEqualLengths[P any](scalars []Scalar, points []P) {
	if len(scalars) != len(points) {
		panic(fmt.Sprintf("group: a sum of products has %d scalars and %d points", len(scalars), len(points)))
	}
}
