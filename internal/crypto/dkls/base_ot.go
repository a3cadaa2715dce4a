package dkls

import (
	"crypto/subtle"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// The base OTs of one ordered pair are those of Naor and Pinkas, with one exponent b for all columns. "Sender" and
// "receiver" are always the roles in the pair's multiplication, so the sender chooses in the base OTs.
// journal/ecdsa-cost.md has the argument for their security.

const (
	otPointSize = 32
	// setupSize is the length of a Setup part: one point for each column.
	setupSize = columnCount * otPointSize
)

var otGroup = group.Ed25519Group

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

// deriveOffsetPoint returns T, whose logarithm nobody knows. It has no torsion component, through which the encoding of
// a·G + T would differ from that of a·G and so reveal Δ.
func deriveOffsetPoint(pairID Digest) group.Point {
	for counter := byte(0); ; counter++ {
		candidate := computeDigest("ot-offset", pairID[:], []byte{counter})
		if point, err := otGroup.DecodePoint(candidate[:]); err == nil {
			return point.Multiply(otGroup.NewScalar().SetUint64(1), point)
		}
	}
}

func deriveExponent(tag string, fields ...[]byte) group.Scalar {
	digest := computeWideDigest(tag, fields...)
	defer clear(digest)
	return otGroup.ReduceScalar((*[64]byte)(digest))
}

// deriveSenderSecrets returns Δ and the exponents a.
func deriveSenderSecrets(pairID Digest, seed *Seed) (choices block, exponents []group.Scalar) {
	digest := computeDigest("ot-choices", pairID[:], seed[:])
	defer clear(digest[:])
	for column := range columnCount {
		exponents = append(exponents, deriveExponent("ot-exponent", pairID[:], seed[:], []byte{byte(column)}))
	}
	return loadBlock(digest[:]), exponents
}

// deriveOTKeys stores the key of each column's shared point in keys.
func deriveOTKeys(keys *[columnCount]block, setupID Digest, shared []group.Point, getChoice func(column int) uint64) {
	encoded := group.AppendPublicPoints(nil, shared)
	defer clear(encoded)
	for column := range keys {
		digest := computeDigest("ot-key", setupID[:], []byte{byte(column), byte(getChoice(column))},
			encoded[column*otPointSize:][:otPointSize])
		keys[column] = loadBlock(digest[:])
		clear(digest[:])
	}
}

func erasePoints(points ...group.Point) {
	identity := otGroup.NewPoint()
	for _, point := range points {
		point.Set(identity)
	}
}

// computeSetupID covers the pair ID and every message of the base OTs, so each key does too.
func computeSetupID(pairID Digest, setup, reply []byte) Digest {
	return computeDigest("setup", pairID[:], setup, reply)
}

// buildSetup returns the Setup part of the sender with seed.
func buildSetup(pairID Digest, seed *Seed) []byte {
	choices, exponents := deriveSenderSecrets(pairID, seed)
	defer eraseScalars(exponents...)
	points, offset := group.MultiplyBaseEach(otGroup, exponents), deriveOffsetPoint(pairID)
	defer erasePoints(points...)
	setup := group.AppendPoints(nil, points)
	for _, point := range points {
		point.Add(point, offset)
	}
	shifted := group.AppendPoints(nil, points)
	defer clear(shifted)
	for column := range columnCount {
		start, end := column*otPointSize, (column+1)*otPointSize
		subtle.ConstantTimeCopy(int(choices.getBit(column)), setup[start:end], shifted[start:end])
	}
	return setup
}

// decodeSetup returns the points of a Setup part.
func decodeSetup(setup []byte) ([]group.Point, error) {
	if len(setup) != setupSize {
		return nil, fmt.Errorf("the Setup part has %d bytes, expected %d", len(setup), setupSize)
	}
	return group.DecodePoints(otGroup, setup)
}

// answerSetup returns the result of the receiver with seed, and its reply b·G. It fails only if setup does not decode.
func answerSetup(pairID Digest, seed *Seed, setup []byte) (result *receiverSetup, reply []byte, err error) {
	points, err := decodeSetup(setup)
	if err != nil {
		return nil, nil, err
	}
	exponent := deriveExponent("ot-reply", pairID[:], seed[:])
	defer eraseScalars(exponent)
	reply = otGroup.NewPoint().MultiplyBase(exponent).Append(nil)
	result = &receiverSetup{id: computeSetupID(pairID, setup, reply)}
	sharedOffset := otGroup.NewPoint().Multiply(exponent, deriveOffsetPoint(pairID))
	defer erasePoints(append(points, sharedOffset)...)
	for _, point := range points {
		point.Multiply(exponent, point)
	}
	deriveOTKeys(&result.keys[0], result.id, points, func(int) uint64 { return 0 })
	for _, point := range points {
		point.Subtract(point, sharedOffset)
	}
	deriveOTKeys(&result.keys[1], result.id, points, func(int) uint64 { return 1 })
	return result, reply, nil
}

// finishSetup returns the result of the sender that built setup from seed. It fails only if reply does not decode.
func finishSetup(pairID Digest, seed *Seed, setup, reply []byte) (*senderSetup, error) {
	replyPoint, err := otGroup.DecodePoint(reply)
	if err != nil {
		return nil, err
	}
	choices, exponents := deriveSenderSecrets(pairID, seed)
	defer eraseScalars(exponents...)
	shared := group.MultiplyEach(otGroup.NewTable(replyPoint), exponents)
	defer erasePoints(shared...)
	result := &senderSetup{id: computeSetupID(pairID, setup, reply), choices: choices}
	deriveOTKeys(&result.keys, result.id, shared, choices.getBit)
	return result, nil
}

// deriveFirstSalt returns the salt of the Extend part that carries the reply of the receiver with seed.
func deriveFirstSalt(pairID Digest, seed *Seed) Digest {
	return computeDigest("first-salt", pairID[:], seed[:])
}
