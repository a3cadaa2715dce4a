package machine

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// Config is a replica's identity and settings, and its sources of randomness and wall-clock time.
type Config struct {
	Genesis *protocol.Genesis
	// Authority may be ahead of the ledger's, because the replica also learns changes from its peers.
	Authority *protocol.AuthorityTracker
	Settings  Settings
	// ReplicaIndex is this replica's index in Genesis.Referees.
	ReplicaIndex int
	SigningKey   *signature.PrivateKey
	VRFKeys      *identity.VRFKeyring
	VaultHashKey protocol.Secret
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
func (c *Config) NewCommand(body record.Body) *ledger.Command {
	return ledger.NewCommand(c.WallClock(), body)
}

// Host is the read-only state of the replica.
type Host interface {
	// Now returns monotonic time.
	Now() time.Duration
	GetView() *ledger.View
	// GetLeader returns the leader's index in Genesis.Referees, if the replica knows a leader.
	GetLeader() (index int, isKnown bool)
	IsConnected(peer signature.PublicKey) bool
	// IsQuorumRejoining reports whether the referee is stopped, rather than out of this replica's reach.
	IsQuorumRejoining() bool
	// IsDiskLow reports whether free disk space is below Settings.MinFreeDiskBytes.
	IsDiskLow() bool
	// IsReplicaImpaired reports whether the replica at index serves worse than its peers, and should get no work.
	IsReplicaImpaired(index int) bool
	// IsReplicaDistant reports whether the replica at index is much farther away than a quorum.
	IsReplicaDistant(index int) bool
}

// Context gives state machines their inputs and collects their effects. It implements eventloop.Loop and
// message.Sender. Unless stated otherwise, a continuation is dropped if the machine has stopped.
type Context struct {
	*Config
	Host
	router       *Router
	isStopped    bool
	stopHandlers []func()
}

// Emit appends an effect to those of the running step. Its continuation runs even if the machine has stopped.
func (c *Context) Emit(effect Effect) { c.router.effects = append(c.router.effects, effect) }

func (c *Context) bindToLifetime(continuation func()) func() {
	return func() {
		if !c.isStopped {
			continuation()
		}
	}
}

// IsLeader reports whether the replica at index in Genesis.Referees is known to lead.
func (c *Context) IsLeader(index int) bool {
	leader, isKnown := c.GetLeader()
	return isKnown && leader == index
}

// ComputeVaultHash returns the name of owner's vault in the ledger.
func (c *Context) ComputeVaultHash(owner ledger.Owner) protocol.Digest {
	hash, _ := c.GetView().ComputeVaultHash(owner) // The caller's read of that vault fails in the same way.
	return hash
}

// Send implements message.Sender.
func (c *Context) Send(to signature.PublicKey, m message.Message) { c.Emit(Send{to, m}) }

// Publish emits an event.
func (c *Context) Publish(event any) { c.Emit(Publish{event}) }

// Defer runs continuation after the step's earlier effects, even if the machine has stopped.
// It is the only way to call the callback in a request event.
func (c *Context) Defer(continuation func()) { c.Emit(Resume{continuation}) }

// Respond defers done(err).
func (c *Context) Respond(done func(error), err error) { c.Defer(func() { done(err) }) }

// Schedule implements eventloop.Loop.
func (c *Context) Schedule(delay time.Duration, callback func()) eventloop.Timer {
	timer := &StartTimer{Delay: delay, Done: c.bindToLifetime(callback)}
	c.Emit(timer)
	return timer
}

// Offload implements eventloop.Loop.
func (c *Context) Offload(work, done func()) { c.Emit(Offload{work, c.bindToLifetime(done)}) }

// RecordMetric emits the effect of that name.
func (c *Context) RecordMetric(metric *Metric, value int) {
	c.Emit(RecordMetric{metric, uint64(value)})
}

// StopOnError emits Fail.
func (c *Context) StopOnError(err error) { c.Emit(Fail{err}) }

// ProposeCommand emits Propose.
func (c *Context) ProposeCommand(command *ledger.Command, done func(index uint64, err error)) {
	c.Emit(Propose{command, func(index uint64, err error) {
		if !c.isStopped {
			done(index, err)
		}
	}})
}

// ProposeRecord is ProposeCommand for a record without private data.
func (c *Context) ProposeRecord(body record.Body, done func(error)) {
	c.ProposeCommand(c.NewCommand(body), func(_ uint64, err error) { done(err) })
}

// CheckAndPropose is ProposeCommand for input from outside the referee. The ledger's checks, which
// include signatures, run first and outside the loop.
func (c *Context) CheckAndPropose(command *ledger.Command, done func(index uint64, err error)) {
	view := c.GetView()
	var err error
	c.Offload(func() { err = view.CheckCommand(command) }, func() {
		if err != nil {
			done(0, err)
		} else {
			c.ProposeCommand(command, done)
		}
	})
}

// ConvertRejection turns a *ledger.Rejection into a refusal, and returns any other err unchanged.
func ConvertRejection(err error) error {
	rejection, isRejection := errors.AsType[*ledger.Rejection](err)
	switch {
	case !isRejection:
		return err
	case errors.Is(err, ledger.ErrInvalid): // Users would read "invalid command" as an error in their command line.
		return refusal.New(refusal.Rejected, "%s", rejection.Detail)
	default:
		return refusal.New(refusal.Rejected, "%v", err)
	}
}

// RequestReadBarrier emits the effect of that name.
func (c *Context) RequestReadBarrier(done func(error)) {
	c.Emit(RequestReadBarrier{func(err error) {
		if !c.isStopped {
			done(err)
		}
	}})
}

// OffloadRead runs read outside the loop, on the current view, and then done. An error of read stops the process.
func (c *Context) OffloadRead(read func(*ledger.View) error, done func()) {
	view := c.GetView()
	var err error
	c.Offload(func() { err = read(view) }, func() {
		if err != nil {
			c.StopOnError(err)
		} else {
			done()
		}
	})
}

// ServeLinearizableRead runs read outside the loop after a read barrier, and sends its result, unless
// that is nil, to peer. It sends nothing without a quorum: the peer retries.
func (c *Context) ServeLinearizableRead(peer signature.PublicKey, read func(*ledger.View) (message.Message, error)) {
	c.RequestReadBarrier(func(err error) {
		if err != nil {
			return
		}
		var response message.Message
		c.OffloadRead(func(view *ledger.View) (err error) {
			response, err = read(view)
			return err
		}, func() {
			if response != nil {
				c.Send(peer, response)
			}
		})
	})
}
