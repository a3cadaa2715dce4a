package dkls

import (
	"errors"
	"fmt"
)

// MaxPartSize is the length of the longest part.
const MaxPartSize = multiplySize

// resetPart gives up a pair in the cached pass. It blames nobody.
const resetPart = "\x00"

// IsReset reports whether part gives up its pair in the cached pass.
func IsReset(part []byte) bool { return string(part) == resetPart }

var partSizes = [...]int{RoundSetup: setupSize, RoundExtend: extendSize, RoundMultiply: multiplySize,
	RoundAccept: scalarSize}

// CheckPartEncoding returns an error exactly if a member cannot decode a part of step that has the expected length.
func CheckPartEncoding(step Step, part []byte) (err error) {
	switch {
	case IsReset(part) || len(part) == 0:
	case step.Round == RoundSetup:
		_, err = decodeSetup(part)
	case step == Step{PassFresh, RoundExtend} && len(part) == extendSize:
		_, err = decodeRistrettoPoint(part[:saltOffset])
	case step.Round == RoundMultiply:
		_, err = decodeProduct(part)
	case step.Round == RoundAccept:
		_, err = curve.DecodeScalar(part)
	}
	return err
}

// pairViewSize is the length of C, C' and ψ.
const pairViewSize = inputCount*pointSize + scalarSize

// pairState is the public state of one ordered pair.
type pairState struct {
	// id is that of the current pass. digest is that of its latest part, and previousDigest that of the one before.
	id, digest, previousDigest Digest
	// rowsDigest is computeRowsDigest of the Multiply part.
	rowsDigest          Digest
	isReset, isAccepted bool
	view                [pairViewSize]byte
}

// orderPair returns the offsets of the pair in which author sends recipient a part of round.
func orderPair(round Round, author, recipient int) (sender, receiver int) {
	if round == RoundSetup || round == RoundMultiply {
		return author, recipient
	}
	return recipient, author
}

// ComputePairID returns the ID of the pair in which the signer at offset author sends recipient a part of step.
func (a *BoundAttempt) ComputePairID(step Step, author, recipient int) Digest {
	sender, receiver := orderPair(step.Round, author, recipient)
	return computeDigest("pair", a.id[:], []byte{a.Joins[sender].Index, a.Joins[receiver].Index, byte(step.Pass)})
}

// ComputePartDigest covers the pair ID and, through previous, the pair's earlier parts in that pass. For the first
// part, previous is zero.
func ComputePartDigest(pairID, previous Digest, round Round, part []byte) Digest {
	pair := pairState{id: pairID, digest: previous}
	pair.appendPart(round, part)
	return pair.digest
}

// appendPart records a part of the expected length.
func (p *pairState) appendPart(round Round, part []byte) {
	var rowsDigest Digest
	if round == RoundMultiply && len(part) == multiplySize {
		rowsDigest = computeRowsDigest(p.digest, part)
	}
	p.appendHashedPart(round, part, rowsDigest)
}

// appendHashedPart is appendPart for a caller that already has the rows digest of a Multiply part.
func (p *pairState) appendHashedPart(round Round, part []byte, rowsDigest Digest) {
	p.isReset, p.previousDigest = IsReset(part), p.digest
	switch {
	case round == RoundMultiply && len(part) == multiplySize:
		copy(p.view[:], part[commitmentsOffset:])
		p.rowsDigest, part = rowsDigest, append(rowsDigest[:], part[etaOffset:]...)
	case round == RoundAccept && !p.isReset:
		copy(p.view[inputCount*pointSize:], part)
		p.isAccepted = true
	}
	p.digest = computeDigest("part", p.id[:], p.previousDigest[:], []byte{byte(round)}, part)
}

// preparePair returns the state in which a remaining pair expects its part of step.
func (a *BoundAttempt) preparePair(pair pairState, step Step, author, recipient int) pairState {
	if step.startsPass() {
		return pairState{id: a.ComputePairID(step, author, recipient)}
	}
	return pair
}

// verifyPart returns the state of pair after the part that the author of a checked envelope sent to recipient.
func (a *BoundAttempt) verifyPart(
	pair pairState, envelope *Envelope, author, recipient int, part []byte,
) (pairState, error) {
	step, signedDigest := envelope.Step, envelope.PartDigests[recipient]
	if pair.isAccepted || author == recipient {
		if len(part) > 0 || signedDigest != (Digest{}) {
			return pair, errors.New("the pair expects no part")
		}
		return pair, nil
	}
	pair = a.preparePair(pair, step, author, recipient)
	switch {
	case IsReset(part) && step.Pass == PassCached:
	case pair.isReset:
		return pair, errors.New("the part follows a reset, and is none")
	case len(part) != partSizes[step.Round]:
		return pair, fmt.Errorf("the part has %d bytes, expected %d", len(part), partSizes[step.Round])
	}
	if pair.appendPart(step.Round, part); pair.digest != signedDigest {
		return pair, errors.New("the part does not match the digest in the envelope")
	}
	return pair, nil
}
