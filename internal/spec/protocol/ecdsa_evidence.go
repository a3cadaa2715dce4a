package protocol

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// NewECDSASession returns the session of one coordinator's run for context. committee has every member's signing key.
func NewECDSASession(
	context *SigningContext, committee []signature.PublicKey, coordinator signature.PublicKey, runID [16]byte,
) (*dkls.Session, error) {
	if err := (KeyType{context.Curve, SchemeECDSA}).ValidateType(); err != nil {
		return nil, err
	}
	if err := ValidateECDSAInput(context.Message, context.Tweaks); err != nil {
		return nil, err
	}
	var tweak [group.ScalarSize]byte
	if len(context.Tweaks) > 0 {
		tweak = context.Tweaks[0].Value
	}
	return dkls.NewSession(&dkls.Context{ClusterID: context.ClusterID, SessionID: context.SessionID,
		Commitments: context.Commitments, AuthorizationDigest: context.AuthorizationDigest,
		MessageDigest: Digest(context.Message), Tweak: tweak, Committee: committee, Coordinator: coordinator, RunID: runID})
}

// ECDSAEvidence is a self-contained proof of an offense in an ECDSA signature. It publishes the digest and the tweak.
type ECDSAEvidence struct {
	dkls.Evidence
}

// GetSession implements OffenseProof.
func (e *ECDSAEvidence) GetSession() (ClusterID, SessionID) {
	return e.Context.ClusterID, e.Context.SessionID
}

// Judge has the contract of Evidence.Judge.
func (e *ECDSAEvidence) Judge() (Verdict, error) {
	if err := e.Verify(); err != nil {
		return Verdict{}, err
	}
	offense, charge := OffenseInvalidECDSAPartialSignature, "a partial signature whose proof is invalid"
	switch e.Envelope.Step.Round {
	case dkls.RoundExtend:
		offense = OffenseInvalidExtension
		charge = fmt.Sprintf("an OT extension for signer %d that fails its consistency check", e.Accuser)
	case dkls.RoundMultiply:
		offense = OffenseInvalidProduct
		charge = fmt.Sprintf("a product for signer %d that does not match its nonce and share", e.Accuser)
	}
	return Verdict{Offense: offense, Culprit: Member{SigningKey: e.GetAccusedKey()},
		Explanation: fmt.Sprintf("signer %d signed %s", e.Envelope.Author, charge)}, nil
}
