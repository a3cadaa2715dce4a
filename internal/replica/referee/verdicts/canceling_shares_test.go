package verdicts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// corruptShare adds difference to victim's encrypted share in dealing, and signs the result with key.
func corruptShare(
	s *protocol.Session, dealing *protocol.Dealing, victim protocol.Index, isNegative bool, key *signature.PrivateKey,
) {
	parsed, difference := protocoltest.Require(s.ParseDealing(dealing)), s.Group.NewScalar().SetUint64(1)
	if isNegative {
		difference.Negate(difference)
	}
	encoded := difference.Add(difference, parsed.Ciphertexts[victim-1]).Append(nil)
	copy(dealing.Body[len(dealing.Body)-(len(s.Members)-int(victim)+1)*len(encoded):], encoded)
	dealing.Header.BodyDigest = protocol.ComputeBodyDigest(dealing.Body)
	dealing.Header.Signature = key.Sign(s.ComputeHeaderDigest(&dealing.Header))
}

// Dealers 1 and 2 add 1 and -1 to member 3's shares, so its joint share is valid.
func TestCancelingSharesEjectBothDealers(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	var s *protocol.Session
	c.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.Assignment:
			s = protocoltest.Require(protocol.NewSession(&sent.Signed.Descriptor))
		case *message.DealResponse:
			dealer := sent.Dealing.Header.Dealer
			if dealer <= 2 {
				name := c.Genesis.Operators[s.GetDealer(dealer).Operator].Name
				corruptShare(s, &sent.Dealing, 3, dealer == 2, protocoltest.NewKey(name))
			}
		}
	}
	c.CreateKeyOnce("vault", 10*time.Second)
	qualified := c.GetKey(c.Leader, "vault").Record.GetQualified().ListIndices()
	if !slices.Equal(qualified, []int{3, 4, 5, 6, 7}) {
		t.Fatalf("the qualified dealers are %v, expected 3 to 7", qualified)
	}
	for dealer := range s.GetAllIndices().All() {
		if isEjected := c.Leader.GetView().Registry.IsEjected(s.GetDealer(dealer).SigningKey); isEjected != (dealer <= 2) {
			t.Errorf("isEjected is %t for dealer %d", isEjected, dealer)
		}
	}
}
