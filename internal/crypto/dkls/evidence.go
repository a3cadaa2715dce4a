package dkls

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Evidence is a self-contained proof that the author of Envelope cheated. The envelope's round selects its form:
//
//	RoundExtend     Accuser, Seed, Part          invalid extension
//	RoundMultiply   Accuser, Seed, Setup, Part   invalid product
//	RoundSign       View                         invalid partial signature
type Evidence struct {
	Context  Context
	Attempt  Attempt
	Envelope Envelope
	// Accuser is the index of the recipient of Part, and Seed that of its half of the pair's base OTs.
	Accuser uint8
	Seed    Seed
	// Setup is the earlier part of the envelope's author in that pair.
	Setup, Part []byte
	View        []byte
}

// Transcode implements wire.Value.
func (e *Evidence) Transcode(c *wire.Codec) {
	e.Context.Transcode(c)
	e.Attempt.Transcode(c)
	e.Envelope.Transcode(c)
	if e.Envelope.Step.Round == RoundSign {
		c.Bytes(&e.View, maxViewSize)
		return
	}
	wire.Uint(c, &e.Accuser)
	c.Fixed(e.Seed[:])
	if e.Envelope.Step.Round == RoundMultiply {
		c.Bytes(&e.Setup, setupSize)
	}
	c.Bytes(&e.Part, MaxPartSize)
}

// GetAccusedKey returns the signing key that the evidence names, or zero. It verifies nothing.
func (e *Evidence) GetAccusedKey() signature.PublicKey {
	if author := int(e.Envelope.Author); author >= 1 && author <= len(e.Context.Committee) {
		return e.Context.Committee[author-1]
	}
	return signature.PublicKey{}
}

// Verify returns nil if the evidence convicts GetAccusedKey. That needs every input of the failed check, including the
// rebuilt messages, to match what that key signed. No honest member signs such inputs.
func (e *Evidence) Verify() error {
	session, err := NewSession(&e.Context)
	if err != nil {
		return err
	}
	attempt, err := session.BindAttempt(&e.Attempt)
	if err != nil {
		return err
	}
	accused, accuser, step := attempt.FindOffset(e.Envelope.Author), attempt.FindOffset(e.Accuser), e.Envelope.Step
	if accused < 0 {
		return fmt.Errorf("the envelope's author %d is not a signer of the attempt", e.Envelope.Author)
	}
	nonce, err := attempt.verifyEnvelope(&e.Envelope, accused, step)
	switch {
	case err != nil:
		return err
	case step == Step{PassCached, RoundSign} || step == Step{PassFresh, RoundSign}:
		return e.verifyPartialSignature(attempt, accused)
	case accuser < 0 || accuser == accused:
		return fmt.Errorf("accuser %d is not another signer of the attempt", e.Accuser)
	case step == Step{PassFresh, RoundExtend}:
		return e.verifyExtension(attempt, accused, accuser)
	case step == Step{PassFresh, RoundMultiply}:
		return e.verifyProduct(attempt, accused, accuser, nonce)
	}
	return fmt.Errorf("an envelope of step %v is evidence of nothing", step)
}

func (e *Evidence) verifyExtension(attempt *BoundAttempt, accused, accuser int) error {
	pair := pairState{id: attempt.ComputePairID(e.Envelope.Step, accused, accuser)}
	setupPart := buildSetup(pair.id, &e.Seed)
	pair.appendPart(RoundSetup, setupPart)
	if _, err := attempt.verifyPart(pair, &e.Envelope, accused, accuser, e.Part); err != nil {
		return fmt.Errorf("the accused did not sign this answer to the Setup part of the seed: %w", err)
	}
	setup, err := finishSetup(pair.id, &e.Seed, setupPart, e.Part[:saltOffset])
	if err != nil {
		return err
	}
	if setup.checkExtension(pair.id, e.Part) != nil {
		return fmt.Errorf("the extension of signer %d is valid", e.Envelope.Author)
	}
	return nil
}

func (e *Evidence) verifyProduct(attempt *BoundAttempt, accused, accuser int, nonce group.Point) error {
	pair := pairState{id: attempt.ComputePairID(e.Envelope.Step, accused, accuser)}
	setup, reply, err := answerSetup(pair.id, &e.Seed, e.Setup)
	if err != nil {
		return err
	}
	extension, extendPart := setup.buildExtension(pair.id, reply, deriveFirstSalt(pair.id, &e.Seed))
	pair.appendPart(RoundSetup, e.Setup)
	pair.appendPart(RoundExtend, extendPart)
	if pair, err = attempt.verifyPart(pair, &e.Envelope, accused, accuser, e.Part); err != nil {
		return fmt.Errorf("the accused did not sign this answer to the Extend part of the seed: %w", err)
	}
	decoded, err := decodeProduct(e.Part)
	if err != nil {
		return err
	}
	inputs := [inputCount]group.Point{nonce, attempt.getPublicShare(accused)}
	if extension.receiveProduct(pair.previousDigest, pair.rowsDigest, decoded, inputs).isValid() {
		return fmt.Errorf("the product of signer %d is valid", e.Envelope.Author)
	}
	return nil
}

func (e *Evidence) verifyPartialSignature(attempt *BoundAttempt, accused int) error {
	switch err := attempt.verifyPartial(accused, e.Envelope.Broadcast, e.View); {
	case err == nil:
		return fmt.Errorf("the partial signature of signer %d is valid", e.Envelope.Author)
	case !errors.Is(err, errInvalidProof):
		return err
	}
	return nil
}
