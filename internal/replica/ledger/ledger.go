// Package ledger is the referee's replicated state. It publishes views to concurrent readers, and rebuilds a ledger
// from entries. Each of its subpackages imports only the previous ones:
//
//   - log holds the entries, their Merkle proofs and the format of segments.
//   - state holds the deterministic transition function, and the rules of each protocol version.
//   - query holds the reads that no transition needs.
//
// The ledger has no clock, and the outside checker replays the same function. docs/formats.md is its specification.
// Memory holds only the registry. Load reads the registry and a bounded number of recent rows,
// so neither depends on the number of keys.
package ledger

import (
	"fmt"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// KeyPrefix is the first byte of every key that the ledger stores.
const KeyPrefix = table.KeyPrefix

// Reader is the part of kv.Reader that the ledger uses.
type Reader = table.Reader

// The errors of reads. Package table documents them.
var (
	ErrNotFound = table.ErrNotFound
	ErrPruned   = table.ErrPruned
	ErrStorage  = table.ErrStorage
	ErrRow      = table.ErrRow
)

// View is the ledger at one size: its log, its state and the queries on both. See state.View for its guarantees.
type View struct{ query.View }

func newView(current state.View) *View { return &View{query.View{View: current}} }

// Ledger is a state.Machine whose state other goroutines read. Only GetView is safe from any goroutine.
type Ledger struct {
	*state.Machine
	store     Reader
	published atomic.Pointer[View]
}

// Load returns the ledger in store, which it does not write. A store without ledger rows holds the genesis state.
func Load(store Reader, genesis *protocol.Genesis) (*Ledger, error) {
	l := &Ledger{Machine: state.NewMachine(genesis), store: store}
	if err := l.Reload(); err != nil {
		return nil, err
	}
	return l, nil
}

// LoadHistory returns a view that supports only reads of the log, the witness sets and the recoveries.
func LoadHistory(store Reader, genesis *protocol.Genesis) (*View, error) {
	history, err := state.LoadHistory(store, genesis)
	if err != nil {
		return nil, fmt.Errorf("load the ledger: %w", err)
	}
	return newView(*history), nil
}

// Reload discards the in-memory state and publishes the store's. Call it after a state transfer.
func (l *Ledger) Reload() error {
	if err := l.LoadState(l.store); err != nil {
		return fmt.Errorf("load the ledger: %w", err)
	}
	l.Publish()
	return nil
}

// SetVaultHashKey sets the secret from which Apply and ComputeVaultHash derive salts. It precedes the first Apply.
func (l *Ledger) SetVaultHashKey(key protocol.Secret) {
	l.Machine.SetVaultHashKey(key)
	l.Publish()
}

// AnnounceCommands is that of state.Machine, with the published view.
func (l *Ledger) AnnounceCommands(commands [][]byte) (tasks []func()) {
	return l.Machine.AnnounceCommands(&l.GetView().View.View, commands)
}

// Publish makes the applied commands visible to GetView. Call it after committing their batch.
func (l *Ledger) Publish() {
	view := newView(*l.GetAppliedView())
	view.Rows.Reader = l.store
	l.published.Store(view)
}

// GetView returns the state as of the last Publish.
func (l *Ledger) GetView() *View { return l.published.Load() }
