package protocol_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func newJustificationChecks(
	s *protocoltest.Session, dealers, recipients protocol.IndexSet,
) (checks []*protocol.JustificationCheck) {
	for dealer := range dealers.All() {
		checks = append(checks,
			&protocol.JustificationCheck{Dealing: protocoltest.Require(s.ParseDealing(s.Dealings[dealer-1])),
				Justification: s.Justify(dealer, recipients)})
	}
	return checks
}

// shiftLastResponse adds difference to h_8 and signs the result. The equation is then off by a multiple of H_8 alone.
func shiftLastResponse(s *protocoltest.Session, check *protocol.JustificationCheck, difference group.Scalar) {
	justification := check.Justification
	field := justification.Encryption[len(justification.Encryption)-group.ScalarSize:]
	response := protocoltest.Require(s.Group.DecodeScalar(field))
	response.Add(response, difference).Append(field[:0])
	justification.Signature = s.SignAsDealer(justification.Receipt.Dealer,
		s.ComputeJustificationDigest(&check.Dealing.Header, justification))
}

func TestBatchVerificationNamesExactlyTheInvalidJustifications(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(7, 7, 5).NewSession(curve)
		one := s.Group.NewScalar().SetUint64(1)
		for name, variant := range map[string]struct {
			alter                func([]*protocol.JustificationCheck)
			invalid, unauthentic protocol.IndexSet
		}{
			"all valid":     {func([]*protocol.JustificationCheck) {}, 0, 0},
			"first invalid": {func(checks []*protocol.JustificationCheck) { shiftLastResponse(s, checks[0], one) }, 0b1, 0},
			"opposite errors in a shared generator": {func(checks []*protocol.JustificationCheck) {
				shiftLastResponse(s, checks[1], one)
				shiftLastResponse(s, checks[4], s.Group.NewScalar().Negate(one))
			}, 0b10010, 0},
			"undecodable before invalid": {func(checks []*protocol.JustificationCheck) {
				checks[0].Justification.Encryption = checks[0].Justification.Encryption[1:]
				shiftLastResponse(s, checks[0], one)
				shiftLastResponse(s, checks[2], one)
			}, 0b101, 0},
			"unsigned encryption": {func(checks []*protocol.JustificationCheck) {
				checks[3].Justification.Encryption[40] ^= 1
			}, 0, 0b1000},
			"unsigned receipt": {func(checks []*protocol.JustificationCheck) {
				checks[1].Justification.Receipt.Signature[40] ^= 1
			}, 0, 0b10},
		} {
			checks := append(newJustificationChecks(s, 0b1111, 0b1100000), newJustificationChecks(s, 0b10000, 0b1000000)...)
			variant.alter(checks)
			s.VerifyJustifications(checks)
			for _, check := range checks {
				dealer := check.Dealing.Header.Dealer
				isValid := !(variant.invalid | variant.unauthentic).Contains(dealer)
				if (check.Err == nil) != isValid || (check.Ciphertext != nil) != isValid ||
					errors.Is(check.Err, protocol.ErrInvalidJustification) != variant.invalid.Contains(dealer) {
					t.Errorf("%v, %s: dealer %d has the error %v", curve, name, dealer, check.Err)
				}
			}
		}
	}
}

func TestDealerSignsNoReceiptForACorruptedShare(t *testing.T) {
	s := protocoltest.NewCluster(7, 7, 5).NewSession(group.Ed25519)
	_, err := s.Dealers[0].CreateUnsignedJustification(s.CorruptShares(1, 0b1000000, 1), 0b1100000,
		protocoltest.NewRandom("unsigned"))
	requireError(t, err, "share for member 7")
}

// A dealer that alters encrypted shares would like the tags of the true pads, with which no recipient can convict it.
func TestHintedPadCommitmentsMustMatchTheDealing(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(7, 7, 5).NewSession(curve)
		checks, one := newJustificationChecks(s, 0b111, 0b1100000), s.Group.NewScalar().SetUint64(1)
		// The two errors would cancel in an unweighted sum.
		ciphertexts := checks[1].Dealing.Ciphertexts
		ciphertexts[5].Add(ciphertexts[5], one)
		ciphertexts[6].Subtract(ciphertexts[6], one)
		for _, batch := range [][]*protocol.JustificationCheck{checks, checks[1:2]} {
			s.VerifyJustifications(batch)
			if checks[0].Err != nil || checks[2].Err != nil || !errors.Is(checks[1].Err, protocol.ErrInvalidJustification) {
				t.Errorf("%v: the errors are %v, %v and %v, expected only the second", curve, checks[0].Err, checks[1].Err,
					checks[2].Err)
			}
		}
	}
}

func TestHintedPadCommitmentsMustMatchTheTags(t *testing.T) {
	s := protocoltest.NewCluster(7, 7, 5).NewSession(group.Ed25519)
	check, one := newJustificationChecks(s, 0b1, 0b1000000)[0], s.Group.NewScalar().SetUint64(1)
	// The dealer proves and signs the tag of another encrypted share, and sends the dealing's true pad commitment.
	altered := *s.Dealings[0]
	altered.Body = s.Group.NewScalar().Add(check.Dealing.Ciphertexts[6], one).Append(
		slices.Clone(altered.Body[:len(altered.Body)-group.ScalarSize]))
	s.Dealings[0] = &altered
	forged := s.Justify(1, 0b1000000)
	copy(forged.Hints[pve.GetHintSize(1):], check.Justification.Hints[pve.GetHintSize(1):])
	if _, err := s.VerifyJustification(check.Dealing, forged); !errors.Is(err, protocol.ErrInvalidJustification) {
		t.Fatalf("the error is %v, expected ErrInvalidJustification", err)
	}
}

func TestAlteredHintsDoNotInvalidateAJustification(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(7, 7, 5).NewSession(curve)
		checks := newJustificationChecks(s, 0b11, 0b1100000)
		justification, hints := checks[0].Justification, checks[0].Justification.Hints
		for index, variant := range [][]byte{nil, hints[:len(hints)/2], hints[:max(len(hints)-1, 0)],
			checks[1].Justification.Hints} {
			justification.Hints = variant
			if _, err := s.VerifyJustification(checks[0].Dealing, justification); err != nil {
				t.Errorf("%v, hint variant %d: %v", curve, index, err)
			}
		}
	}
}

// BenchmarkVerifyJustifications measures a replica's verification of 21 justifications.
func BenchmarkVerifyJustifications(b *testing.B) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(31, 31, 21).NewSession(curve)
		for _, recipientCount := range []int{1, 2, 3, 4, 10} {
			var recipients protocol.IndexSet
			for i := range recipientCount {
				recipients.Add(protocol.Index(22 + i))
			}
			checks := newJustificationChecks(s, protocol.NewIndexRange(21), recipients)
			for _, batchSize := range []int{1, 3, 7, 21} {
				b.Run(fmt.Sprintf("%v/recipients=%d/batch=%d", curve, recipientCount, batchSize), func(b *testing.B) {
					for b.Loop() {
						session := protocoltest.Require(protocol.NewSession(s.Descriptor)) // It has verified no signature.
						for batch := range slices.Chunk(checks, batchSize) {
							session.VerifyJustifications(batch)
							if batch[0].Err != nil {
								b.Fatal(batch[0].Err)
							}
						}
					}
				})
			}
		}
	}
}
