// Package adversary turns an honest node into a cheater by
// intercepting its messages. The interceptors are deterministic: they use only
// their event loop and the plan's seed, so real processes and the simulator
// share them. Cheaters exchange no messages. Each derives the same decisions
// from the seed and the session ID.
package adversary

import (
	"log/slog"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// maxTrackedSessions bounds the sessions that an interceptor remembers.
const maxTrackedSessions = 2048

// Coalition is what all cheaters of one run share. It is called inside the loop.
type Coalition interface {
	// GetPlan returns the current plan, which the caller does not modify.
	GetPlan() *cheat.Plan
	// GetTime returns the time on the clock of Plan.StartTime.
	GetTime() time.Time
	// LoadKeys returns the current key file of a cheating node.
	LoadKeys(name string) (*identity.KeyFile, error)
	// ReportEvent records a cheat.
	ReportEvent(cheat.Event)
}

// Options are the ports of an interceptor.
type Options struct {
	// Name is the node's name in the genesis and the plan.
	Name      string
	Genesis   *protocol.Genesis
	Loop      eventloop.Loop
	Network   message.Sender
	Coalition Coalition
	Logger    *slog.Logger
}

// Interceptor stands between a node and the network, in both directions.
type Interceptor interface {
	// Sender is the one that the node must use instead of Options.Network.
	message.Sender
	// WrapHandler returns the handler that the network must call instead of node.
	// It is called once, inside the loop.
	WrapHandler(node message.Handler) message.Handler
}

// cheater holds what all interceptors have in common.
// Link events that they do not override reach the embedded node unchanged.
type cheater struct {
	message.Handler
	Options
	// names covers the nodes of the genesis, and the node itself. Operators admitted later are honest.
	names map[signature.PublicKey]string
	key   signature.PublicKey
}

func newCheater(options Options) cheater {
	c := cheater{Options: options, names: make(map[signature.PublicKey]string)}
	addName := func(name string, key signature.PublicKey) {
		c.names[key] = name
		if name == options.Name {
			c.key = key
		}
	}
	for _, admission := range options.Genesis.Operators {
		addName(admission.Name, admission.SigningKey)
	}
	for _, party := range slices.Concat(options.Genesis.Referees, options.Genesis.Coordinators) {
		addName(party.Name, party.Key)
	}
	c.names[c.key] = options.Name // A separate worker has the zero key.
	return c
}

// isGroupActive reports whether the time is between the group's start and its end.
func (c *cheater) isGroupActive(plan *cheat.Plan, group *cheat.Group) bool {
	elapsed := c.Coalition.GetTime().Sub(plan.StartTime).Seconds()
	hasEnded := group.EndSeconds > 0 && elapsed >= group.EndSeconds
	return !plan.StartTime.IsZero() && elapsed >= group.StartSeconds && !hasEnded
}

// loadSigningKey returns nil, after logging the cause, if the named node's key file is unreadable.
func (c *cheater) loadSigningKey(name string) *signature.PrivateKey {
	keys, err := c.Coalition.LoadKeys(name)
	if c.logFailure(err) {
		return nil
	}
	return keys.SigningKey
}

// logFailure logs err and reports whether it is not nil.
func (c *cheater) logFailure(err error) bool {
	if err != nil {
		c.Logger.Error("cannot cheat", "error", err)
	}
	return err != nil
}

// reportCheat records the stages of node's cheat up to stage, each once per session.
func (c *cheater) reportCheat(s *sessionPlan, node signature.PublicKey, stage cheat.Stage, victims protocol.IndexSet) {
	if stage == cheat.StageDelivered {
		c.reportCheat(s, node, cheat.StageInjected, victims)
	}
	if s.reported[reportKey{node, stage}] {
		return
	}
	s.reported[reportKey{node, stage}] = true
	event := cheat.Event{Time: c.Coalition.GetTime(), Stage: stage, Node: c.names[node], Behavior: s.groups[node].Behavior,
		SessionID: s.SessionID.String(), Context: s.Context.String()}
	for victim := range victims.All() {
		event.Victims = append(event.Victims, c.names[s.GetMember(victim).SigningKey])
	}
	c.Coalition.ReportEvent(event)
}
