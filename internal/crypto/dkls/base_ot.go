package dkls

import (
	"crypto/subtle"
	"errors"
	"fmt"

	ristretto "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
)

// The base OTs of one ordered pair are those of Masny and Rindal, on ristretto255. "Sender" and "receiver" are always
// the roles in the pair's multiplication, so the sender chooses in the base OTs. The OT extension needs endemic base
// OTs, which the cheaper ones of Naor and Pinkas are not: see journal/ecdsa-review.md.

const (
	ristrettoPointSize = ristretto.CompressedPointSize
	// setupSize is the length of a Setup part: two points for each column.
	setupSize = 2 * columnCount * ristrettoPointSize
)

// senderSetup is the sender's result of the base OTs.
type senderSetup struct {
	id Digest
	// choices is Δ, and keys holds the key that each of its bits selects.
	choices block
	keys    [columnCount]block
}

// receiverSetup is the receiver's result of the base OTs.
type receiverSetup struct {
	id Digest
	// keys is indexed by the choice, and then the column.
	keys [2][columnCount]block
}

func hashToPoint(tag string, fields ...[]byte) *ristretto.RistrettoPoint {
	point, _ := ristretto.NewRistrettoPoint().SetUniformBytes(computeWideDigest(tag, fields...)) // Has 64 bytes.
	return point
}

func hashToExponent(tag string, fields ...[]byte) *scalar.Scalar {
	digest := computeWideDigest(tag, fields...)
	defer clear(digest)
	exponent, _ := scalar.NewFromBytesModOrderWide(digest) // Has 64 bytes.
	return exponent
}

func encodeRistrettoPoint(point *ristretto.RistrettoPoint) []byte {
	return ristretto.NewCompressedRistretto().SetRistrettoPoint(point)[:]
}

func decodeRistrettoPoint(encoded []byte) (*ristretto.RistrettoPoint, error) {
	point := ristretto.NewRistrettoPoint()
	if _, err := point.SetCompressed((*ristretto.CompressedRistretto)(encoded)); err != nil || point.IsIdentity() {
		return nil, errors.New("a base OT point is the identity, or not a canonical ristretto255 encoding")
	}
	return point, nil
}

// getColumnPoints returns the encodings of P[column,0] and P[column,1] in a Setup part.
func getColumnPoints(setup []byte, column int) (points [2][]byte) {
	setup = setup[2*column*ristrettoPointSize:]
	return [2][]byte{setup[:ristrettoPointSize], setup[ristrettoPointSize : 2*ristrettoPointSize]}
}

func computeOffsetPoint(pairID Digest, column int, choice byte, otherPoint []byte) *ristretto.RistrettoPoint {
	return hashToPoint("ot-offset", pairID[:], []byte{byte(column), choice}, otherPoint)
}

func computeOTKey(setupID Digest, column int, choice byte, shared *ristretto.RistrettoPoint) block {
	encoded := encodeRistrettoPoint(shared)
	digest := computeDigest("ot-key", setupID[:], []byte{byte(column), choice}, encoded)
	defer clear(digest[:])
	clear(encoded)
	return loadBlock(digest[:])
}

// computeSetupID covers the pair ID and every message of the base OTs, so each key does too.
func computeSetupID(pairID Digest, setup, reply []byte) Digest {
	return computeDigest("setup", pairID[:], setup, reply)
}

func deriveChoices(pairID Digest, seed *Seed) block {
	digest := computeDigest("ot-choices", pairID[:], seed[:])
	defer clear(digest[:])
	return loadBlock(digest[:])
}

func deriveColumnExponent(pairID Digest, seed *Seed, column int) *scalar.Scalar {
	return hashToExponent("ot-exponent", pairID[:], seed[:], []byte{byte(column)})
}

// buildSetup returns the Setup part of the sender with seed.
func buildSetup(pairID Digest, seed *Seed) []byte {
	setup, choices := make([]byte, setupSize), deriveChoices(pairID, seed)
	parallel.RunEach(columnCount, func(column int) {
		choice, exponent := choices.getBit(column), deriveColumnExponent(pairID, seed, column)
		other := encodeRistrettoPoint(hashToPoint("ot-point", pairID[:], seed[:], []byte{byte(column)}))
		point := ristretto.NewRistrettoPoint().MulBasepoint(ristretto.RISTRETTO_BASEPOINT_TABLE, exponent)
		exponent.Zero()
		chosen := encodeRistrettoPoint(point.Sub(point, computeOffsetPoint(pairID, column, byte(choice), other)))
		for position, destination := range getColumnPoints(setup, column) {
			copy(destination, other)
			subtle.ConstantTimeCopy(int(choice)^position^1, destination, chosen)
		}
	})
	return setup
}

// decodeSetup returns the points of a Setup part.
func decodeSetup(setup []byte) (points [columnCount][2]*ristretto.RistrettoPoint, err error) {
	if len(setup) != setupSize {
		return points, fmt.Errorf("the Setup part has %d bytes, expected %d", len(setup), setupSize)
	}
	for column := range points {
		for choice, encoded := range getColumnPoints(setup, column) {
			if points[column][choice], err = decodeRistrettoPoint(encoded); err != nil {
				return points, err
			}
		}
	}
	return points, nil
}

// answerSetup returns the result of the receiver with seed, and its reply b·G. It fails only if setup does not decode.
func answerSetup(pairID Digest, seed *Seed, setup []byte) (result *receiverSetup, reply []byte, err error) {
	points, err := decodeSetup(setup)
	if err != nil {
		return nil, nil, err
	}
	exponent := hashToExponent("ot-reply", pairID[:], seed[:])
	defer exponent.Zero()
	reply = encodeRistrettoPoint(ristretto.NewRistrettoPoint().MulBasepoint(ristretto.RISTRETTO_BASEPOINT_TABLE, exponent))
	result = &receiverSetup{id: computeSetupID(pairID, setup, reply)}
	parallel.RunEach(columnCount, func(column int) {
		encoded := getColumnPoints(setup, column)
		for choice, point := range points[column] {
			point.Add(point, computeOffsetPoint(pairID, column, byte(choice), encoded[1-choice]))
			result.keys[choice][column] = computeOTKey(result.id, column, byte(choice), point.Mul(point, exponent))
			point.Identity()
		}
	})
	return result, reply, nil
}

// finishSetup returns the result of the sender that built setup from seed. It fails only if reply does not decode.
func finishSetup(pairID Digest, seed *Seed, setup, reply []byte) (*senderSetup, error) {
	replyPoint, err := decodeRistrettoPoint(reply)
	if err != nil {
		return nil, err
	}
	result := &senderSetup{id: computeSetupID(pairID, setup, reply), choices: deriveChoices(pairID, seed)}
	table, shared := ristretto.NewRistrettoBasepointTable(replyPoint), ristretto.NewRistrettoPoint()
	defer shared.Identity()
	for column := range result.keys {
		exponent := deriveColumnExponent(pairID, seed, column)
		shared.MulBasepoint(table, exponent)
		exponent.Zero()
		result.keys[column] = computeOTKey(result.id, column, byte(result.choices.getBit(column)), shared)
	}
	return result, nil
}

// deriveFirstSalt returns the salt of the Extend part that carries the reply of the receiver with seed.
func deriveFirstSalt(pairID Digest, seed *Seed) Digest {
	return computeDigest("first-salt", pairID[:], seed[:])
}
