package referee

import (
	"slices"
	"sync/atomic"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

var errStateTransfer = error(newRefusal(keyforgev1.Reason_REASON_NO_QUORUM, 0, "the replica is copying its state from a peer"))

// ledgerStore is the state store as the ledger reads it. A read that overlaps a state transfer,
// during which the store is inconsistent, fails with errStateTransfer. It is safe for concurrent use.
type ledgerStore struct {
	current atomic.Pointer[kv.Reader]
}

func (s *ledgerStore) attachReader(reader kv.Reader) { s.current.Store(&reader) }

func (s *ledgerStore) runRead(read func(kv.Reader) error) error {
	reader := s.current.Load()
	if reader == nil {
		return errStateTransfer
	}
	if err := read(*reader); s.current.Load() == reader {
		return err
	}
	return errStateTransfer
}

// Get implements kv.Reader.
func (s *ledgerStore) Get(key []byte) (value []byte, err error) {
	err = s.runRead(func(reader kv.Reader) (err error) {
		value, err = reader.Get(key)
		return err
	})
	return value, err
}

// Scan implements kv.Reader.
func (s *ledgerStore) Scan(start, end []byte, visit kv.Visitor) error {
	return s.runRead(func(reader kv.Reader) error { return reader.Scan(start, end, visit) })
}

// openLedger loads the stored state or, if the disk holds no complete one, the genesis state.
// The registry can then authorize peers, but reads fail until the replica calls Load.
func (n *Node) openLedger() (err error) {
	if n.replica.GetStatus().AppliedIndex > 0 {
		n.store.attachReader(n.options.Storage.State)
	} else {
		n.store.attachReader(emptyReader{})
	}
	n.ledger, err = ledger.Load(&n.store, n.genesis)
	n.store.current.Store(nil)
	return err
}

// stateMachine is the Node as the replication layer sees it.
type stateMachine Node

// Load implements replication.StateMachine.
func (m *stateMachine) Load() error {
	n := (*Node)(m)
	n.store.attachReader(n.options.Storage.State)
	if err := n.ledger.Reload(); err != nil {
		return err
	}
	n.outcomes.resetStreams(n.getView().Size)
	n.publishAddresses()
	n.verdictWaiters.notifyWaiters(nil)
	return nil
}

// Unload implements replication.StateMachine.
func (m *stateMachine) Unload() {
	m.store.current.Store(nil)
	m.outcomes.resetStreams(0)
}

// Apply implements replication.StateMachine.
func (m *stateMachine) Apply(batch kv.ReadWriter, command []byte) (any, error) {
	result, err := m.ledger.Apply(batch, command)
	if err == nil && result.Rejection == nil {
		m.applied = append(m.applied, result)
	}
	return result, err
}

// HandleCommit implements replication.StateMachine.
func (m *stateMachine) HandleCommit() {
	n := (*Node)(m)
	results := n.applied
	n.applied = nil
	n.ledger.Publish()
	n.publishAddresses()
	n.outcomes.handleCommit(results)
	n.relay.finishAppliedRequests()
	if n.leader != nil {
		n.leader.handleCommit(results)
	}
	if slices.ContainsFunc(results, func(result ledger.Result) bool { return result.Verdict != nil }) {
		n.verdictWaiters.notifyWaiters(nil)
	}
}

// emptyReader is a kv.Reader without keys.
type emptyReader struct{}

func (emptyReader) Get([]byte) ([]byte, error) { return nil, kv.ErrNotFound }

func (emptyReader) Scan(_, _ []byte, _ kv.Visitor) error { return nil }
