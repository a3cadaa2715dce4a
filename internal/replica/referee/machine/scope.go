package machine

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// Config is a replica's settings, and its sources of randomness and wall-clock time. It holds no secret.
type Config struct {
	Genesis  *protocol.Genesis
	Settings Settings
	// ReplicaIndex is this replica's index in Genesis.Referees.
	ReplicaIndex int
	Logger       *slog.Logger
	Random       io.Reader
	WallClock    func() time.Time
}

// ReadRandom fills buffer.
func (c *Config) ReadRandom(buffer []byte) error {
	if _, err := io.ReadFull(c.Random, buffer); err != nil {
		return fmt.Errorf("read the random source: %w", err)
	}
	return nil
}

// NewCommand returns a command for body, with the current time.
func (c *Config) NewCommand(body record.Body) *state.Command {
	return state.NewCommand(c.WallClock(), body)
}

// Host is the read-only state of the replica.
type Host interface {
	// Now returns monotonic time.
	Now() time.Duration
	// GetLeader returns the leader's index in Genesis.Referees, if the replica knows a leader.
	GetLeader() (index int, isKnown bool)
	IsConnected(peer signature.PublicKey) bool
	// GetRoundTrip returns the round trip of the link to an operator, or 0 if it is unknown.
	GetRoundTrip(operator signature.PublicKey) time.Duration
	// GetQueueSize returns the unsent bytes on the link to an operator or a worker.
	GetQueueSize(peer signature.PublicKey) int
	GetWitnessCondition() WitnessCondition
	// IsDiskLow reports whether free disk space is below Settings.MinFreeDiskBytes.
	IsDiskLow() bool
	// IsSaturatedByOwnWork reports whether this replica limits the cluster's rate, so that larger batches raise it.
	IsSaturatedByOwnWork() bool
	// GetSessionRate returns the number of sessions that have closed in about the last second.
	GetSessionRate() int
	// GetNewKeyRate is GetSessionRate for the sessions that have issued a new key.
	GetNewKeyRate() int
	scheduler.Load
	// GetReplicaLink and GetCoordinatorLink take an index in the genesis. Only the leader knows coordinators' round trips.
	GetReplicaLink(index int) scheduler.Link
	GetCoordinatorLink(index int) scheduler.Link
	// FindReplica returns the index in the genesis of the replica that peer is, or that has delegated to peer, or -1.
	FindReplica(peer signature.PublicKey) int
	// ListWorkers returns the separate workers of the replica at index that take work.
	ListWorkers(index int) []signature.PublicKey
	// FindWorker returns the separate worker to which the replica at index has given duty.
	FindWorker(index int, duty message.Duty) (worker signature.PublicKey, found bool)
}

// Scope is the common lifetime of some state machines, and collects their effects. It implements eventloop.Loop and
// message.Sender. A machine's package embeds it in a Context, with the keys and ledger queries that it needs.
// Unless stated otherwise, a continuation is dropped if the machine has stopped.
type Scope struct {
	*Config
	Host
	router       *Router
	isStopped    bool
	stopHandlers []func()
}

// Scoped is a *Scope, or a type that embeds one.
type Scoped interface{ getScope() *Scope }

func (c *Scope) getScope() *Scope { return c }

// Emit appends an effect to those of the running step. Its continuation runs even if the machine has stopped.
func (c *Scope) Emit(effect Effect) { c.router.effects = append(c.router.effects, effect) }

func (c *Scope) bindToLifetime(continuation func()) func() {
	return func() {
		if !c.isStopped {
			continuation()
		}
	}
}

// IsLeader reports whether the replica at index in Genesis.Referees is known to lead.
func (c *Scope) IsLeader(index int) bool {
	leader, isKnown := c.GetLeader()
	return isKnown && leader == index
}

// Publish emits an event.
func (c *Scope) Publish(event any) { c.Emit(Publish{event}) }

// Defer runs continuation after the step's earlier effects, even if the machine has stopped.
// It is the only way to call the callback in a request event.
func (c *Scope) Defer(continuation func()) { c.Emit(Resume{continuation}) }

// Respond defers done(err).
func (c *Scope) Respond(done func(error), err error) { c.Defer(func() { done(err) }) }

// Schedule implements eventloop.Loop.
func (c *Scope) Schedule(delay time.Duration, callback func()) eventloop.Timer {
	timer := &StartTimer{Delay: delay, Done: c.bindToLifetime(callback)}
	c.Emit(timer)
	return timer
}

// Offload implements eventloop.Loop.
func (c *Scope) Offload(work, done func()) { c.Emit(Offload{work, c.bindToLifetime(done)}) }

// RecordMetric emits the effect of that name.
func (c *Scope) RecordMetric(metric *Metric, value int) {
	c.Emit(RecordMetric{metric, uint64(value)})
}

// ReportFailure emits Fail, which stops the replica after a storage error and otherwise logs err.
func (c *Scope) ReportFailure(err error) { c.Emit(Fail{err}) }

// ProposeCommand emits Propose, unless command.CallerKey is revoked before the command would apply.
func (c *Scope) ProposeCommand(command *state.Command, done func(index uint64, err error)) {
	if err := CheckCertificate(c.router.getView().Registry, command.CallerKey); err != nil {
		c.Defer(c.bindToLifetime(func() { done(0, err) }))
		return
	}
	if revocation := c.router.findRevocation(command.CallerKey); revocation != nil {
		revocation.continuations = append(revocation.continuations,
			c.bindToLifetime(func() { c.ProposeCommand(command, done) }))
		return
	}
	finishRevocation := c.trackRevocation(command.Body)
	c.Emit(Propose{command, func(index uint64, err error) {
		finishRevocation()
		if !c.isStopped {
			done(index, err)
		}
	}})
}

// ProposeRecord is ProposeCommand for a record without private data.
func (c *Scope) ProposeRecord(body record.Body, done func(error)) {
	c.ProposeCommand(c.NewCommand(body), func(_ uint64, err error) { done(err) })
}

// CheckAndPropose is ProposeCommand for input from outside the referee. The ledger's checks, which
// include signatures, run first and outside the loop.
func (c *Scope) CheckAndPropose(command *state.Command, done func(index uint64, err error)) {
	view := c.router.getView()
	var err error
	c.Offload(func() { err = view.CheckCommand(command) }, func() {
		if err != nil {
			done(0, err)
		} else {
			c.ProposeCommand(command, done)
		}
	})
}

// ConvertRejection turns a *state.Rejection into a refusal, and returns any other err unchanged.
func ConvertRejection(err error) error {
	rejection, isRejection := errors.AsType[*state.Rejection](err)
	switch {
	case !isRejection:
		return err
	case errors.Is(err, state.ErrInvalid): // Users would read "invalid command" as an error in their command line.
		return refusal.New(refusal.Rejected, "%s", rejection.Detail)
	case errors.Is(err, state.ErrLossNotAccepted):
		return refusal.New(refusal.CreatesSuspended, "%v", err)
	default:
		return refusal.New(refusal.Rejected, "%v", err)
	}
}

// RequestReadBarrier emits the effect of that name.
func (c *Scope) RequestReadBarrier(done func(error)) {
	c.Emit(RequestReadBarrier{func(err error) {
		if !c.isStopped {
			done(err)
		}
	}})
}
