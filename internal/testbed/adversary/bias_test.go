package adversary

import (
	"flag"
	"math"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

var biasSessionCount = flag.Int("bias-sessions", 600, "number of complete sessions that the bias-key behavior attacks")

// biasCounter counts the keys with the target bit, as issued and with the offset removed.
type biasCounter struct{ keyCount, withOffset, withoutOffset int }

func (c *biasCounter) addKey(s *protocol.Session, record *protocol.KeyRecord) {
	key := protocoltest.Require(s.Group.DecodePoint(record.Commitments[:s.Group.GetPointSize()]))
	key.Subtract(key, s.Group.NewPoint().MultiplyBase(protocoltest.Require(s.DeriveOffset(record))))
	c.keyCount++
	if HasTargetBit(record.PublicKey) {
		c.withOffset++
	}
	if HasTargetBit(key.AppendPublic(nil)) {
		c.withoutOffset++
	}
}

// requireNoBias allows five standard deviations. Every input is seeded, but each change of a format draws new samples,
// of which under 1 in 100,000 fails by chance.
func (c *biasCounter) requireNoBias(t *testing.T, cheaterCount int) {
	t.Helper()
	requireFraction := func(description string, count int, expected float64) {
		actual, tolerance := float64(count)/float64(c.keyCount), 5*math.Sqrt(expected*(1-expected)/float64(c.keyCount))
		t.Logf("%s: %d of %d keys have the target bit", description, count, c.keyCount)
		if math.Abs(actual-expected) > tolerance {
			t.Errorf("%s: the fraction is %.4f, expected %.4f ± %.4f", description, actual, expected, tolerance)
		}
	}
	// The cheaters choose among 2^cheaterCount qualified sets.
	requireFraction("without the offset", c.withoutOffset, 1-math.Pow(0.5, math.Exp2(float64(cheaterCount))))
	requireFraction("as issued", c.withOffset, 0.5)
}

// This test runs the state machines, so it shows that the cheaters do control the qualified set.
func TestOffsetRemovesBiasInCompleteSessions(t *testing.T) {
	t.Parallel()
	cluster := protocoltest.NewCluster(7, 7, 5)
	h := newHarness(t, cluster, 1, cheat.Group{Behavior: cheat.BiasKey, Nodes: cheaterNames, Probability: 1})
	var counter biasCounter
	for range *biasSessionCount {
		s := cluster.NewSession(group.Ed25519)
		counter.addKey(s.Session, h.runSession(s))
	}
	counter.requireNoBias(t, len(cheaterNames))
}

// This test skips the messages and the checks of shares, which do not affect the key, to afford 30,000 keys.
func TestOffsetRemovesBiasOver10000Keys(t *testing.T) {
	t.Parallel()
	const lastDealer protocol.IndexSet = 1 << 2
	cluster := protocoltest.NewCluster(3, 3, 3)
	var counter biasCounter
	for range 30_000 {
		s := cluster.NewSession(group.Ed25519)
		var dealings []*protocol.ParsedDealing
		var constants constantTerms
		for index, dealing := range s.Dealings {
			dealings = append(dealings, protocoltest.Require(s.ParseDealing(dealing)))
			constants[index] = dealings[index].Commitments[0]
		}
		qualified := dealings[:len(dealings)-selectDropouts(s.Session, &constants, lastDealer).Count()]
		counter.addKey(s.Session,
			protocoltest.Require(s.NewKeyRecord(&protocol.Certificate{Transcript: s.CombineDealings(qualified)}, nil,
				cluster.VRFKey)))
	}
	counter.requireNoBias(t, lastDealer.Count())
}

// selectValidShares returns the members whose shares match the dealing's commitments.
func selectValidShares(s *protocoltest.Session, honest, altered *protocol.ParsedDealing) (members protocol.IndexSet) {
	for member := range s.GetAllIndices().All() {
		difference := s.Group.NewScalar().Subtract(altered.Ciphertexts[member-1], honest.Ciphertexts[member-1])
		expected := honest.Commitments.Evaluate(s.Group, int(member))
		if expected.Add(expected, s.Group.NewPoint().MultiplyBase(difference)).Equal(altered.Commitments.Evaluate(s.Group,
			int(member))) {
			members.Add(member)
		}
	}
	return members
}

func requireMalformed(t *testing.T, s *protocoltest.Session, dealing *protocol.Dealing, reason string) {
	t.Helper()
	_, evidence := s.Receivers[0].CheckDealing(s.SignDealing(dealing.Header.Dealer, dealing.Header.Constant, dealing.Body),
		s.Signed.ExchangeProofs)
	if evidence == nil {
		t.Fatal("member 1 accepted the dealing")
	}
	if verdict, err := evidence.Judge(); err != nil || verdict.Offense != protocol.OffenseMalformedDealing ||
		!strings.Contains(verdict.Explanation, reason) {
		t.Fatalf("verdict is %q with error %v, expected a malformed dealing because of %q", verdict.Explanation, err, reason)
	}
}

func TestRogueKeyFailsOnlyOnItsProofOfPossession(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(31, 31, 21).NewSession(curve)
		var constants constantTerms
		for _, dealing := range s.Dealings[:30] {
			constants.recordHeaders(s.Session, []protocol.Header{dealing.Header})
		}
		honest, rogue := protocoltest.Require(s.ParseDealing(s.Dealings[30])),
			protocoltest.Require(s.ParseDealing(s.Dealings[30]))
		others, _ := constants.computeSum(s.Group, s.GetAllIndices())
		cancelConstants(s.Session, rogue, others, s.GetAllIndices())
		if !others.Add(others, rogue.Commitments[0]).Equal(honest.Commitments[0]) {
			t.Fatal("the joint key is not the rogue dealer's own")
		}
		requireEqual(t, "members with a valid share", selectValidShares(s, honest, rogue), protocol.NewIndexRange(20))
		requireMalformed(t, s, encodeDealing(s.Session, rogue), "proof of possession")
	}
}

func TestRaisedThresholdFailsOnlyOnItsLength(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(31, 31, 21).NewSession(curve)
		honest, raised := protocoltest.Require(s.ParseDealing(s.Dealings[30])),
			protocoltest.Require(s.ParseDealing(s.Dealings[30]))
		dealing := createMalformedDealing(s.Session, raised, malformedRaisedThreshold)
		requireEqual(t, "commitment count", len(raised.Commitments), 22)
		requireEqual(t, "members with a valid share", selectValidShares(s, honest, raised), s.GetAllIndices())
		requireMalformed(t, s, dealing, "the body has")
	}
}

func TestEveryMalformedVariantConvicts(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		cluster := protocoltest.NewCluster(7, 7, 5)
		s := cluster.NewSession(curve)
		reshare := cluster.NewReshare(s, s.IssueUnanimous(), 0)
		requireVariant := func(s *protocoltest.Session, variant int, reason string) {
			requireMalformed(t, s, createMalformedDealing(s.Session, protocoltest.Require(s.ParseDealing(s.Dealings[3])),
				variant), reason)
		}
		requireVariant(s, malformedTruncatedBody, "the body has")
		requireVariant(s, malformedPoint, "commitment 1")
		requireVariant(s, malformedScalar, "encrypted share 7")
		requireVariant(s, malformedPossession, "proof of possession")
		requireVariant(reshare, malformedPossession, "not its public share")
	}
}
