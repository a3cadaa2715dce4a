package dkg_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// prepareReshare issues a key in previous, and returns its reshare to the operators from firstOperator.
func (h *harness) prepareReshare(previous *protocoltest.Session, firstOperator int) *protocoltest.Session {
	record := previous.IssueUnanimous()
	h.previousShares = previous.DeriveShares(record)
	return h.cluster.NewReshare(previous, record, firstOperator)
}

// runReshareVariants runs test on a reshare from operators 0 to 6 to operators 3 to 9, and checks that the public key
// stays.
func runReshareVariants(t *testing.T, test func(*testing.T, *harness, *protocoltest.Session)) {
	t.Helper()
	runVariants(t, func(t *testing.T, h *harness, previous *protocoltest.Session) {
		s := h.prepareReshare(previous, 3)
		test(t, h, s)
		if !slices.Equal(h.outcomes[s.SessionID].Record.PublicKey, previous.IssueUnanimous().PublicKey) {
			t.Fatal("the reshare changed the public key")
		}
	})
}

func TestReshare(t *testing.T) {
	for name, variant := range map[string]struct {
		silentOperators []int
		qualified       protocol.IndexSet
		isDisputed      bool
	}{
		"everyone answers":           {nil, allSeven, false},
		"two old holders are gone":   {[]int{0, 1}, 0b1111100, false},
		"two new members are silent": {[]int{8, 9}, 0b1111100, true},
	} {
		t.Run(name, func(t *testing.T) {
			runReshareVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
				h.filter = func(e *envelope) {
					if slices.ContainsFunc(variant.silentOperators, func(id int) bool {
						return h.cluster.Operators[id].SigningKey.GetPublicKey() == e.From
					}) {
						e.Message = nil
					}
				}
				if record := h.requireKey(s, variant.qualified); (record.Dispute != nil) != variant.isDisputed {
					t.Fatalf("disputed is %t, expected %t", record.Dispute != nil, variant.isDisputed)
				}
			})
		})
	}
}

// shiftCiphertexts adds difference to each of the concatenated scalars.
func shiftCiphertexts(g group.Group, encoded []byte, difference group.Scalar) (shifted []byte) {
	for field := range slices.Chunk(encoded, group.ScalarSize) {
		ciphertext := protocoltest.Require(g.DecodeScalar(field))
		shifted = ciphertext.Add(ciphertext, difference).Append(shifted)
	}
	return shifted
}

// shiftDealing makes dealer share its previous share plus difference, with valid shares and a valid proof of
// possession.
func (h *harness) shiftDealing(s *protocoltest.Session, dealer protocol.Index, difference group.Scalar) {
	g, body := s.Group, s.Dealings[dealer-1].Body
	secret := g.NewScalar().Add(h.previousShares[dealer-1], difference)
	constant := g.NewPoint().MultiplyBase(secret).Append(nil)
	s.Dealings[dealer-1] = s.SignDealing(dealer, constant, slices.Concat(body[:int(s.Threshold-1)*g.GetPointSize()],
		vss.ProvePossession(g, s.ComputePossessionLabel(dealer), secret, constant),
		shiftCiphertexts(g, body[len(body)-len(s.Members)*group.ScalarSize:], difference)))
}

func TestReshareDealersWhoseErrorsCancelAreEjected(t *testing.T) {
	// Among all seven dealers, 1 and 2 have the Lagrange weights 7 and -21, so errors of 3 and 1 cancel.
	for offense, cheat := range map[protocol.Offense]func(*harness, *protocoltest.Session){
		protocol.OffenseInvalidShare: func(_ *harness, s *protocoltest.Session) {
			s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b10000, 3), s.CorruptShares(2, 0b10000, 1)
		},
		protocol.OffenseMalformedDealing: func(h *harness, s *protocoltest.Session) {
			h.shiftDealing(s, 1, s.Group.NewScalar().SetUint64(3))
			h.shiftDealing(s, 2, s.Group.NewScalar().SetUint64(1))
		},
	} {
		t.Run(offense.String(), func(t *testing.T) {
			runReshareVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
				cheat(h, s)
				s.NewCertificate() // Panics unless every joint share is valid.
				h.filter = func(e *envelope) { substituteDealings(s, e) }
				h.requireKey(s, 0b1111100)
				h.requireEjected(s, 0b11, offense)
			})
		})
	}
}

func TestReshareRunnerRefusesASharingOfAnotherKey(t *testing.T) {
	runReshareVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.shiftDealing(s, 1, s.Group.NewScalar().SetUint64(1))
		h.filter = func(e *envelope) {
			if update, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && update.Held.Contains(1) {
				t.Error("the runner served a sharing of another key")
			}
			substituteDealings(s, e)
		}
		h.requireKey(s, 0b1111110)
		h.requireEjected(s, 0b1, protocol.OffenseMalformedDealing)
	})
}

func TestOldMemberDealsOnlyToAdmittedOperators(t *testing.T) {
	cluster := protocoltest.NewCluster(10, 7, 5)
	h := newHarness(t, cluster)
	s := h.prepareReshare(cluster.NewSession(group.Ed25519), 3) // Its member 1 is also a dealer.
	unadmitted := *s.Signed
	unadmitted.Credentials = slices.Clone(unadmitted.Credentials)
	unadmitted.Credentials[6] = protocoltest.ChangeCredential(unadmitted.Credentials[6],
		func(c *protocol.Credential) { c.Admission.Approvals = nil })
	if h.answersDealRequest(0, &unadmitted) || !h.answersDealRequest(0, s.Signed) {
		t.Fatal("expected a dealing only with every admission")
	}
}

// BenchmarkReshare measures the computation of all roles for one 21-of-31 reshare between disjoint committees.
func BenchmarkReshare(b *testing.B) {
	for _, curve := range protocoltest.Curves {
		b.Run(curve.String(), func(b *testing.B) {
			h := newHarness(b, protocoltest.NewCluster(62, 31, 21))
			runReshare := func(s *protocoltest.Session) {
				h.startSession(s)
				h.loop.Advance(time.Second)
				if h.outcomes[s.SessionID].Record == nil {
					b.Fatal("the session was aborted")
				}
			}
			runReshare(h.prepareReshare(h.cluster.NewSession(curve), 31)) // Fills the credential caches.
			for b.Loop() {
				b.StopTimer()
				s := h.prepareReshare(h.cluster.NewSession(curve), 31)
				b.StartTimer()
				runReshare(s)
			}
		})
	}
}
