package adversary

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// interceptedCluster runs every replica and operator behind its interceptor. It is their Coalition.
type interceptedCluster struct {
	*refereetest.Cluster
	plan         cheat.Plan
	events       []cheat.Event
	isForwarding bool
	// rewrite is nil, or returns the messages that a node sends in place of one.
	rewrite func(*refereetest.Message) []message.Message
}

func (c *interceptedCluster) GetPlan() *cheat.Plan          { return &c.plan }
func (c *interceptedCluster) GetTime() time.Time            { return c.ReadWallClock() }
func (c *interceptedCluster) ReportEvent(event cheat.Event) { c.events = append(c.events, event) }

func (c *interceptedCluster) LoadKeys(name string) (*identity.KeyFile, error) {
	return c.KeyFiles[name], nil
}

// clusterPort connects an interceptor to the node behind it and to the other interceptors.
type clusterPort struct {
	message.Handler
	cluster  *interceptedCluster
	key      signature.PublicKey
	handlers map[signature.PublicKey]message.Handler
}

func (p clusterPort) Send(to signature.PublicKey, m message.Message) {
	if handler := p.handlers[to]; handler != nil {
		p.cluster.Loop.Schedule(refereetest.NetworkDelay, func() { handler.HandleMessage(p.key, m) })
	}
}

func (p clusterPort) HandleMessage(from signature.PublicKey, m message.Message) {
	p.cluster.isForwarding = true
	p.cluster.SendMessage(from, p.key, m)
	p.cluster.isForwarding = false
}

// startWithCheatingRunners gives the runners of all followers behavior, and the cheaters of cheaterNames
// dealerBehavior, unless that is empty.
func startWithCheatingRunners(t *testing.T, seed uint64, behavior, dealerBehavior cheat.Behavior) *interceptedCluster {
	c := &interceptedCluster{Cluster: refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})}
	runners := cheat.Group{Behavior: behavior, Probability: 1}
	senders, handlers := make(map[signature.PublicKey]Interceptor), make(map[signature.PublicKey]message.Handler)
	addNode := func(name string, key signature.PublicKey, newInterceptor func(Options) Interceptor) {
		port := clusterPort{cluster: c, key: key, handlers: handlers}
		senders[key] = newInterceptor(Options{Name: name, Genesis: c.Genesis, Loop: &c.Loop, Network: port, Coalition: c,
			Logger: slog.New(slog.DiscardHandler)})
		handlers[key] = senders[key].WrapHandler(port)
	}
	for _, party := range c.Genesis.Referees {
		addNode(party.Name, party.Key, NewRunner)
		if party.Key != c.Leader.GetIdentityKey() {
			runners.Runners = append(runners.Runners, party.Name)
		}
	}
	for _, admitted := range c.Genesis.Operators {
		addNode(admitted.Name, admitted.SigningKey, NewOperator)
	}
	c.plan = cheat.Plan{Seed: seed, Groups: []cheat.Group{runners}, StartTime: c.GetTime()}
	if dealerBehavior != "" {
		c.plan.Groups = append(c.plan.Groups, cheat.Group{Behavior: dealerBehavior, Nodes: cheaterNames, Probability: 1})
	}
	c.Intercept = func(m *refereetest.Message) {
		if c.isForwarding {
			m.Delay = 0
		} else if senders[m.From] != nil && senders[m.To] != nil {
			m.IsDropped = true
			contents := []message.Message{m.Content}
			if c.rewrite != nil {
				contents = c.rewrite(m)
			}
			for _, content := range contents {
				senders[m.From].Send(m.To, content)
			}
		}
	}
	return c
}

// issueWithCheatingRunners creates a key in the cluster of startWithCheatingRunners, and returns the excluded dealers.
func issueWithCheatingRunners(
	t *testing.T, seed uint64, behavior, dealerBehavior cheat.Behavior,
) (*interceptedCluster, protocol.IndexSet) {
	c := startWithCheatingRunners(t, seed, behavior, dealerBehavior)
	c.CreateKeyOnce("vault", 30*time.Second)
	c.Loop.Advance(5 * time.Second)
	key := c.GetKey(c.Leader, "vault")
	if !slices.ContainsFunc(c.events, func(event cheat.Event) bool { return event.Behavior == behavior }) {
		t.Fatalf("the events are %v, expected %s", c.events, behavior)
	}
	for _, event := range c.events {
		c.RequireSuccess(event.CheckFailure())
	}
	session := protocoltest.Require(protocol.NewSession(key.Descriptor))
	c.RequireSuccess(session.VerifyKeyRecord(key.Record, c.Genesis.VRFKey))
	var excluded protocol.IndexSet // By operator ID + 1, like cheaterIndices.
	for index, member := range key.Descriptor.Members {
		if !key.Record.GetQualified().Contains(protocol.Index(index + 1)) {
			excluded.Add(protocol.Index(member.Operator + 1))
		}
	}
	return c, excluded
}

// Only censorship excludes honest dealers, which is a limit in docs/security.md.
func TestCheatingRunnersEjectNobodyAndDenyNoShare(t *testing.T) {
	for _, behavior := range append(cheat.ListRunnerBehaviors(), cheat.DropRelay) {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%s/seed %d", behavior, seed), func(t *testing.T) {
				c, excluded := issueWithCheatingRunners(t, seed, behavior, "")
				c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 0)
				if behavior != cheat.Censor {
					requireEqual(t, "excluded dealers", excluded, 0)
				}
				publicKey := c.GetKey(c.Leader, "vault").Record.PublicKey
				c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, len(c.Operators))
			})
		}
	}
}

// A runner that withholds the bodies can let the cheaters qualify. Their victims' audits still convict them.
func TestCheatingRunnersCannotHideInvalidShares(t *testing.T) {
	for _, behavior := range append(cheat.ListRunnerBehaviors(), cheat.ForgeCheck, cheat.WithholdDealings) {
		for seed, dealerBehavior := range []cheat.Behavior{cheat.InvalidShare, cheat.CancelingShares} {
			t.Run(fmt.Sprint(behavior, "/", dealerBehavior), func(t *testing.T) {
				c, excluded := issueWithCheatingRunners(t, uint64(seed), behavior, dealerBehavior)
				var ejected protocol.IndexSet
				for _, verdict := range c.Leader.GetView().Registry.Verdicts {
					ejected.Add(protocol.Index(verdict.Operator + 1))
				}
				requireEqual(t, "ejected operators", ejected, cheaterIndices)
				if behavior != cheat.WithholdDealings {
					requireEqual(t, "excluded dealers", excluded, cheaterIndices)
				}
			})
		}
	}
}

func (c *interceptedCluster) hasEvent(behavior cheat.Behavior, stage cheat.Stage) bool {
	return slices.ContainsFunc(c.events, func(e cheat.Event) bool { return e.Behavior == behavior && e.Stage == stage })
}

func TestForgeCheckSucceedsOnlyWithAnHonestReplicasSignature(t *testing.T) {
	for _, isLying := range []bool{false, true} {
		t.Run(fmt.Sprint("isLying=", isLying), func(t *testing.T) {
			c := startWithCheatingRunners(t, 0, cheat.ForgeCheck, cheat.CancelingShares)
			// The plan lists a lying replica in both cases.
			signer, liar := c.Leader.GetIdentityKey(), c.plan.Groups[0].Runners[0]
			for _, party := range c.Genesis.Referees {
				if isLying && party.Key == signer {
					liar = party.Name
				}
			}
			c.plan.Groups = append(c.plan.Groups, cheat.Group{Behavior: cheat.LyingReplica, Nodes: []string{liar}})
			replacedCount := 0
			c.rewrite = func(m *refereetest.Message) []message.Message {
				response, isResponse := m.Content.(*message.KeyVerification)
				if !isResponse || m.From != signer || response.Signature != (signature.Signature{}) {
					return []message.Message{m.Content}
				}
				replacedCount++
				signed := *response
				signed.Signature[0] = 1
				return []message.Message{&signed}
			}
			c.CreateKeyOnce("vault", 30*time.Second)
			requireEqual(t, "whether a refusal was replaced", replacedCount > 0, true)
			requireEqual(t, "whether the attack succeeded", c.hasEvent(cheat.ForgeCheck, cheat.StageSucceeded), !isLying)
		})
	}
}

// A draft's digest covers neither dealings nor bases. With a mutated copy of either, the forged draft would have the
// digest of the valid one.
func TestForgeCheckIgnoresMutatedCopies(t *testing.T) {
	for name, mutate := range map[string]func(message.Message) message.Message{
		"body": func(original message.Message) message.Message {
			if response, isResponse := original.(*message.DealResponse); isResponse {
				mutated := *response
				mutated.Dealing.Body = mutated.Dealing.Body[1:]
				return &mutated
			}
			return nil
		},
		"basis": func(original message.Message) message.Message {
			if submission, isSubmission := original.(*message.AcknowledgementSubmission); isSubmission {
				mutated := *submission
				mutated.Acknowledgement.Basis.Combined ^= 1
				return &mutated
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startWithCheatingRunners(t, 0, cheat.ForgeCheck, cheat.CancelingShares)
			c.plan.Groups[1].Probability = 0 // Every share is valid.
			cheater, mutatedCount := c.KeyFiles[cheaterNames[0]].SigningKey.GetPublicKey(), 0
			c.rewrite = func(m *refereetest.Message) []message.Message {
				if mutated := mutate(m.Content); mutated != nil && m.From == cheater {
					mutatedCount++
					return []message.Message{mutated, m.Content}
				}
				return []message.Message{m.Content}
			}
			c.CreateKeyOnce("vault", 30*time.Second)
			requireEqual(t, "whether a copy was mutated", mutatedCount > 0, true)
			requireEqual(t, "whether a draft was forged", c.hasEvent(cheat.ForgeCheck, cheat.StageInjected), false)
			publicKey := c.GetKey(c.Leader, "vault").Record.PublicKey
			c.Loop.Advance(5 * time.Second)
			c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, len(c.Operators))
		})
	}
}
