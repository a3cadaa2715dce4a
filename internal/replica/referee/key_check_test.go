package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// startKeyCheck starts a check of vault "0", and returns a function that waits for its result.
func startKeyCheck(c *refereetest.Cluster) (waitForResult func() machine.CheckResult) {
	var result *machine.CheckResult
	c.Leader.CheckKey(c.GetOwner("0"), nil, func(received machine.CheckResult, err error) {
		c.RequireSuccess(err)
		result = &received
	})
	return func() machine.CheckResult {
		c.WaitUntil("the check ends", 10*time.Second, func() bool { return result != nil })
		return *result
	}
}

func TestKeyCheckFollowsAReshareThatCompletesDuringIt(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	createGenerations(c, 1, 1)
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.PossessionChallenge](m) {
			m.Delay = 2500 * time.Millisecond
		}
	}
	waitForResult := startKeyCheck(c)
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "0", 0), time.Second))
	c.Intercept = nil
	result := waitForResult()
	if !slices.ContainsFunc(refereetest.ListSent[*message.PossessionProof](c), func(proof *message.PossessionProof) bool {
		return slices.Equal(message.Append(nil, proof), message.Append(nil, &message.PossessionProof{Nonce: proof.Nonce}))
	}) {
		t.Fatal("no holder sent an empty proof for generation 0")
	}
	if result.Generation != 1 || result.Proved.Count() != 4 || result.Failed != 0 {
		t.Fatalf("the result is %+v, expected 4 proofs of generation 1", result)
	}
}

func TestKeyCheckChallengesHoldersThatConnectDuringIt(t *testing.T) {
	for name, isReturning := range map[string]bool{"returning": true, "absent": false} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			createGenerations(c, 1, 1)
			c.WaitUntil("the key is certified", time.Second, func() bool { return c.Leader.GetStatus().UncertifiedCount == 0 })
			c.Intercept = func(m *refereetest.Message) {
				for _, operator := range c.Genesis.Operators[:2] {
					m.IsDropped = m.IsDropped || m.From == operator.SigningKey || m.To == operator.SigningKey
				}
			}
			c.WaitUntil("two holders are offline", 10*time.Second, func() bool {
				return hasLeaderProblem(c, "2 operators are offline")
			})
			waitForResult, expectedCount := startKeyCheck(c), 2
			c.Loop.Advance(500 * time.Millisecond)
			if isReturning {
				c.Intercept, expectedCount = nil, 3
			}
			if result := waitForResult(); result.Proved.Count() < expectedCount || result.Failed != 0 {
				t.Fatalf("the result is %+v, expected at least %d proofs", result, expectedCount)
			}
		})
	}
}

func TestForgedRelayedProofsNeitherBlameNorHideAHolder(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	createGenerations(c, 1, 1)
	leader, honest, forgedCount := c.Leader.GetIdentityKey(), c.Followers[0].GetIdentityKey(), 0
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == leader && m.To == c.Genesis.Operators[0].SigningKey
		if relayed, isRelayed := m.Content.(*message.RelayedProof); isRelayed && m.From == honest {
			m.Delay = time.Second
		} else if isRelayed {
			relayed.Proof.Proof = nil
			forgedCount++
		}
	}
	if result := startKeyCheck(c)(); result.Proved.Count() != 4 || result.Failed != 0 || forgedCount != 3 {
		t.Fatalf("the result is %+v after %d forged proofs, expected 4 proofs after 3", result, forgedCount)
	}
}

func TestFollowerRelaysNoChallengeWithTheNonceOfItsOwnCheck(t *testing.T) {
	c := startRepairCluster(t, 7)
	createGenerations(c, 4, 1)
	follower := c.Followers[0]
	var ownChallenge *message.PossessionChallenge
	c.Intercept = func(m *refereetest.Message) {
		if sent, isChallenge := m.Content.(*message.PossessionChallenge); isChallenge && m.From == follower.GetIdentityKey() {
			ownChallenge, m.IsDropped = sent, true
		} else if proof, isProof := m.Content.(*message.PossessionProof); isProof &&
			m.From == c.Genesis.Operators[0].SigningKey {
			proof.Proof = nil
		}
	}
	c.WaitUntil("the follower checks the failing operator", 5*time.Minute, func() bool { return ownChallenge != nil })
	for nonce, expectedCount := range map[protocol.Digest]int{ownChallenge.Nonce: 0, {1}: 1} {
		c.Sent = nil
		follower.HandleMessage(c.Leader.GetIdentityKey(), &message.RelayedChallenge{Nonce: nonce,
			VaultHash: c.GetKey(c.Leader, "0").Session.VaultHash, Members: 1})
		c.RequireEqual("the relayed challenges", len(refereetest.ListSent[*message.PossessionChallenge](c)), expectedCount)
	}
}
