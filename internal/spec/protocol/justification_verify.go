package protocol

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// JustificationCheck is a justification of a valid dealing, and the result of its verification.
type JustificationCheck struct {
	Dealing       *ParsedDealing
	Justification *Justification
	// VerifyJustifications sets one of the remaining fields.
	Ciphertext     *pve.Ciphertext
	padDifferences []group.Scalar
	Err            error
}

// IsValid reports whether VerifyJustifications has accepted the justification.
func (c *JustificationCheck) IsValid() bool { return c.Ciphertext != nil || c.padDifferences != nil }

// VerifyJustification checks the signatures and the content of a justification of a valid dealing.
// One that uses signed pads has no ciphertext.
func (s *Session) VerifyJustification(dealing *ParsedDealing, justification *Justification) (*pve.Ciphertext, error) {
	if !justification.IsSigned() {
		return nil, fmt.Errorf("the justification of dealer %d has no signature", dealing.Header.Dealer)
	}
	check := &JustificationCheck{Dealing: dealing, Justification: justification}
	s.VerifyJustifications([]*JustificationCheck{check})
	return check.Ciphertext, check.Err
}

// VerifyJustifications gives each check the result of VerifyJustification, at a lower cost if all are valid.
// Unlike that, it also verifies justifications of which only the receipt is signed.
func (s *Session) VerifyJustifications(checks []*JustificationCheck) {
	areAllAuthentic := len(checks) > 1 && s.authenticateJustifications(checks)
	keysByRecipients := s.newKeyDecoders(checks)
	claims, padClaims := make([]*pve.Claim, len(checks)), make([]*padClaim, len(checks))
	parallel.RunEach(len(checks), func(index int) {
		check := checks[index]
		if !areAllAuthentic {
			check.Err = s.authenticateJustification(&check.Dealing.Header, check.Justification)
			if check.Err != nil {
				return
			}
		}
		if !s.usesPads(&check.Justification.Receipt) {
			claims[index], check.Err = s.decodeJustification(check, check.Justification.Hints, keysByRecipients)
		} else if padClaims[index], check.Err = s.decodePadClaim(check); check.Err != nil {
			check.Err = fmt.Errorf("%w: %w", ErrInvalidJustification, check.Err)
		}
	})
	s.verifyPadClaims(slices.DeleteFunc(padClaims, func(claim *padClaim) bool { return claim == nil }))
	var decoded []*JustificationCheck
	for index, check := range checks {
		if claims[index] != nil {
			decoded = append(decoded, check)
		}
	}
	if len(decoded) == 0 {
		return
	}
	ciphertexts, errs := pve.VerifyClaims(slices.DeleteFunc(claims, func(claim *pve.Claim) bool { return claim == nil }))
	for index, check := range decoded {
		check.Ciphertext = ciphertexts[index]
		if errs[index] != nil {
			check.Ciphertext, check.Err = s.verifyWithoutHints(check, keysByRecipients)
		}
	}
}

// keyDecoders holds, for each set of recipients, a function that decodes their encryption keys at most once.
type keyDecoders map[IndexSet]func() ([]group.Point, error)

func (s *Session) newKeyDecoders(checks []*JustificationCheck) keyDecoders {
	decoders := make(keyDecoders)
	for _, check := range checks {
		recipients := check.Justification.Receipt.Recipients
		decoders[recipients] = sync.OnceValues(func() ([]group.Point, error) { return s.decodeEncryptionKeys(recipients) })
	}
	return decoders
}

// verifyWithoutHints returns the result for an authentic justification that a judge of the signed bytes reaches.
func (s *Session) verifyWithoutHints(check *JustificationCheck, keysByRecipients keyDecoders) (*pve.Ciphertext, error) {
	claim, err := s.decodeJustification(check, nil, keysByRecipients)
	if err != nil {
		return nil, err
	}
	ciphertexts, errs := pve.VerifyClaims([]*pve.Claim{claim})
	if errs[0] != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJustification, errs[0])
	}
	return ciphertexts[0], nil
}

func (s *Session) authenticateJustification(header *Header, justification *Justification) error {
	if err := s.authenticateReceipt(header, &justification.Receipt); err != nil {
		return err
	}
	if justification.IsSigned() && !signature.Verify(s.GetDealer(header.Dealer).SigningKey,
		s.ComputeJustificationDigest(header, justification), justification.Signature) {
		return fmt.Errorf("the justification of dealer %d has an invalid signature", header.Dealer)
	}
	return nil
}

// authenticateJustifications reports whether authenticateJustification accepts every check.
func (s *Session) authenticateJustifications(checks []*JustificationCheck) bool {
	batch := s.verified.NewBatch()
	for _, check := range checks {
		header, receipt := &check.Dealing.Header, &check.Justification.Receipt
		if receipt.Dealer != header.Dealer {
			return false
		}
		key := s.GetDealer(header.Dealer).SigningKey
		batch.Add(key, s.ComputeReceiptDigest(header, receipt), receipt.Signature)
		batch.SetHint(receipt.Signature, check.Justification.ReceiptHint)
		if check.Justification.IsSigned() {
			batch.Add(key, s.ComputeJustificationDigest(header, check.Justification), check.Justification.Signature)
		}
	}
	return batch.Verify()
}

// decodeJustification checks an authentic justification up to the equation of its encryption.
func (s *Session) decodeJustification(
	check *JustificationCheck, hints []byte, keysByRecipients keyDecoders,
) (*pve.Claim, error) {
	receipt := &check.Justification.Receipt
	if err := s.validateReceipt(receipt); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJustification, err)
	}
	recipients := receipt.Recipients
	keys, err := keysByRecipients[recipients]()
	if err != nil {
		return nil, err
	}
	padCommitments := s.decodePadHints(receipt, hints)
	if padCommitments == nil {
		if err := s.checkPadTags(check.Dealing, receipt); err != nil {
			return nil, err
		}
	}
	claim, err := pve.DecodeClaim(s.newStatement(check.Dealing, receipt, keys), check.Justification.Encryption, hints)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJustification, err)
	}
	if padCommitments != nil {
		claim.RequirePadCommitments(padCommitments, check.Dealing.listCiphertexts(recipients))
	}
	return claim, nil
}

// decodePadHints returns the pad commitments in hints, or nil unless they have the tags of a validated receipt.
func (s *Session) decodePadHints(receipt *Receipt, hints []byte) []group.Point {
	count := receipt.Recipients.Count()
	start, size := pve.GetHintSize(count), count*s.Group.GetPointSize()
	if len(hints) < start+size {
		return nil
	}
	commitments, err := group.DecodeHintedPoints(s.Group, hints[start:start+size], hints[start+size:])
	if err != nil ||
		!bytes.Equal(s.tagPadCommitments(receipt.Dealer, receipt.Recipients, commitments).PadTags, receipt.PadTags) {
		return nil
	}
	return commitments
}

func (s *Session) checkPadTags(dealing *ParsedDealing, receipt *Receipt) error {
	expected := s.NewReceipt(dealing, receipt.Recipients)
	for index, recipient := range receipt.Recipients.ListIndices() {
		if !bytes.Equal(getElement(receipt.PadTags, index, PadTagSize), getElement(expected.PadTags, index, PadTagSize)) {
			return fmt.Errorf("%w: the pad tag of member %d does not match the dealing", ErrInvalidJustification, recipient)
		}
	}
	return nil
}
