// Package machine connects the referee's state machines, which share no mutable memory and never import each other.
//
// A state machine is a start function that subscribes handlers to events and messages. A step is one call of a
// handler or of a continuation. It changes only its own machine's state, and emits effects as data. The router
// executes them in order once the step has returned, so no machine is entered during a step.
package machine

import (
	"reflect"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Role is that of a message's sender.
type Role uint8

// The roles of peers.
const (
	roleNone Role = iota // Marks events.
	RoleReplica
	RoleCoordinator
	RoleOperator
	// RoleWorker is that of a separate worker of any replica.
	RoleWorker
)

// Peer is an authenticated node.
type Peer struct {
	Key  signature.PublicKey
	Role Role
	// Index is that of a replica, a worker's replica or a coordinator in the genesis.
	Index int
	// Operator is set with RoleOperator.
	Operator *state.Operator
}

type topic struct {
	role      Role
	valueType reflect.Type
}

type subscription struct {
	owner  *Scope
	handle func(Peer, any)
}

// Router delivers events and messages to their subscribers, in order of subscription.
// Its methods must be called inside the loop and outside any step.
type Router struct {
	executeEffect func(Effect)
	getView       func() *ledger.View
	subscriptions map[topic][]subscription
	// effects holds those of the running step.
	effects     []Effect
	revocations []*proposedRevocation
	queries     queryQueue
}

// NewRouter returns a router without subscriptions. executeEffect may call the router.
func NewRouter(executeEffect func(Effect), getView func() *ledger.View) *Router {
	return &Router{executeEffect: executeEffect, getView: getView, subscriptions: make(map[topic][]subscription)}
}

// RunStep calls step and then executes its effects. The effects that one of them causes precede the next one.
func (r *Router) RunStep(step func()) {
	step()
	effects := r.effects
	r.effects = nil
	for _, effect := range effects {
		r.executeEffect(effect)
	}
}

// DeliverEvent runs one step for each subscriber of event's type.
func (r *Router) DeliverEvent(event any) { r.deliverValue(Peer{}, event) }

// DeliverMessage runs one step for each subscriber of the message's type and its sender's role.
func (r *Router) DeliverMessage(from Peer, received message.Message) { r.deliverValue(from, received) }

func (r *Router) deliverValue(from Peer, value any) {
	for _, s := range r.subscriptions[topic{from.Role, reflect.TypeOf(value)}] {
		if !s.owner.isStopped {
			r.RunStep(func() { s.handle(from, value) })
		}
	}
}

// StartMachines starts state machines with a common lifetime, which StopMachines ends.
func (r *Router) StartMachines(config *Config, host Host, start func(*Scope)) *Scope {
	c := &Scope{Config: config, Host: host, router: r}
	r.RunStep(func() { start(c) })
	return c
}

// StopMachines drops the subscriptions, timers and continuations of c, and runs its stop handlers.
func (r *Router) StopMachines(c *Scope) {
	c.isStopped = true
	for key, subscriptions := range r.subscriptions {
		// A delivery may be iterating over the original.
		r.subscriptions[key] = slices.DeleteFunc(slices.Clone(subscriptions), func(s subscription) bool {
			return s.owner == c
		})
	}
	for _, handle := range c.stopHandlers {
		r.RunStep(handle)
	}
}

func (c *Scope) addSubscription(key topic, handle func(Peer, any)) {
	c.router.subscriptions[key] = append(c.router.subscriptions[key], subscription{c, handle})
}

// HandleEvent subscribes handle to the events of type E.
func HandleEvent[E any](owner Scoped, handle func(E)) {
	c := owner.getScope()
	c.addSubscription(topic{roleNone, reflect.TypeFor[E]()}, func(_ Peer, event any) { handle(event.(E)) })
}

// HandleMessage subscribes handle to the messages of type M from peers with role.
func HandleMessage[M message.Message](owner Scoped, role Role, handle func(Peer, M)) {
	c := owner.getScope()
	c.addSubscription(topic{role, reflect.TypeFor[M]()}, func(from Peer, received any) { handle(from, received.(M)) })
}

// HandleStop registers the machine's last step, in which it fails the requests that it holds.
func HandleStop(owner Scoped, handle func()) {
	c := owner.getScope()
	c.stopHandlers = append(c.stopHandlers, handle)
}
