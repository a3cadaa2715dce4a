package signing

import (
	"crypto/sha3"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// frostSigner is a holder's part in ROAST. It has at most one unused nonce.
type frostSigner struct {
	*signerRun
	attemptCount int
	secretNonce  frost.SecretNonce
	// publicNonce is empty until a nonce is requested, and after an attempt that omits the next one.
	publicNonce frost.PublicNonce
}

func (s *frostSigner) eraseSecrets() { s.secretNonce.EraseSecret() }

func (s *frostSigner) handleMessage(received message.RunMessage) error {
	switch received := received.(type) {
	case *message.NonceRequest:
		if s.publicNonce.Points == nil {
			s.generateNonce()
		}
		s.sendToCoordinator(&message.NonceResponse{RunID: s.id, Nonce: s.publicNonce})
		return nil
	case *message.PartialRequest:
		return s.signPartial(received)
	}
	return fmt.Errorf("a Schnorr run takes no %T", received)
}

// generateNonce hashes the run into the randomness, so that a cloned machine does not use a nonce for two requests.
func (s *frostSigner) generateNonce() {
	binding := protocol.ComputeDigest("nonce", s.coordinator[:], s.id[:], []byte{byte(s.attemptCount)}, s.SessionID[:],
		s.AuthorizationDigest[:])
	var random [64]byte
	defer clear(random[:])
	s.readRandom(random[:])
	source := sha3.NewCSHAKE256(nil, binding[:])
	defer source.Reset()
	_, _ = source.Write(random[:]) // Never fails.
	s.secretNonce, s.publicNonce = frost.GenerateNonce(source, s.Group, s.share.Value)
}

func (s *frostSigner) signPartial(request *message.PartialRequest) error {
	faultLimit := int(s.config.Authority.GetAuthority().Genesis.CommitteeSize) - s.Threshold
	s.attemptCount++
	if s.attemptCount > faultLimit+1 {
		return fmt.Errorf("run %x exceeds the %d attempts that ROAST can need", s.id, faultLimit+1)
	}
	if err := s.recheckGrant(); err != nil {
		return err
	}
	attempt, err := s.DecodeAttempt(&request.Attempt, request.Hints)
	if err != nil {
		return err
	}
	value, err := attempt.SignPartial(int(s.share.Index), s.share.Value, s.secretNonce)
	if err != nil {
		return err
	}
	partial := protocol.PartialSignature{Value: [group.ScalarSize]byte(value)}
	partial.Signature = s.config.SigningKey.Sign(s.ComputePartialDigest(&request.Attempt, s.share.Index, partial.Value))
	s.logSignature()
	s.publicNonce = frost.PublicNonce{}
	if !request.OmitsNextNonce {
		s.generateNonce()
	}
	s.sendToCoordinator(&message.PartialResponse{Partial: partial,
		Next: message.NonceResponse{RunID: s.id, Nonce: s.publicNonce}})
	return nil
}
