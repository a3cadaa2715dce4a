package referee

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/outcomes"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

var errStateTransfer = error(refusal.New(refusal.NoQuorum, "the replica is copying its state from a peer"))

// ledgerStore is the state store as the ledger reads it. A read that overlaps a state transfer,
// during which the store is inconsistent, fails with errStateTransfer. It is safe for concurrent use.
type ledgerStore struct {
	current atomic.Pointer[kv.Reader]
}

// ledgerSnapshot is a snapshot of a ledgerStore.
type ledgerSnapshot struct {
	ledgerStore
	closeSource func()
}

// Close implements kv.Snapshot.
func (s *ledgerSnapshot) Close() { s.closeSource() }

// NewSnapshot implements ledger.SnapshotStore. If it overlaps a state transfer, every read of the snapshot fails.
func (s *ledgerStore) NewSnapshot() kv.Snapshot {
	snapshot := &ledgerSnapshot{closeSource: func() {}}
	if reader := s.current.Load(); reader != nil {
		source := (*reader).(kv.Store).NewSnapshot()
		snapshot.closeSource = source.Close
		if s.current.Load() == reader {
			snapshot.attachReader(source)
		}
	}
	return snapshot
}

func (s *ledgerStore) attachReader(reader kv.Reader) { s.current.Store(&reader) }

func (s *ledgerStore) runRead(read func(kv.Reader) error) error {
	reader := s.current.Load()
	if reader == nil {
		return errStateTransfer
	}
	switch err := read(*reader); {
	case s.current.Load() != reader:
		return errStateTransfer
	case err == nil || errors.Is(err, kv.ErrNotFound):
		return err
	default:
		return fmt.Errorf("%w: %w", ledger.ErrStorage, err)
	}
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
	var visitErr error // It is no failure of the store.
	err := s.runRead(func(reader kv.Reader) error {
		return reader.Scan(start, end, func(key, value []byte) (more bool, _ error) {
			more, visitErr = visit(key, value)
			return more && visitErr == nil, nil
		})
	})
	return cmp.Or(err, visitErr)
}

// openLedger loads the stored state or, if the disk holds no complete one, the genesis state.
// The registry can then authorize peers, but reads fail until the replica calls Load.
func (n *Node) openLedger() (err error) {
	if n.replica.GetStatus().AppliedIndex > 0 {
		n.store.attachReader(n.options.Storage.State)
	} else {
		n.store.attachReader(emptyReader{})
	}
	n.ledger, err = ledger.Load(&n.store, n.config.Genesis)
	n.store.current.Store(nil)
	return err
}

// replicatedLedger is the Node as the replication layer sees it.
type replicatedLedger Node

// Load implements replication.StateMachine.
func (m *replicatedLedger) Load() error {
	n := (*Node)(m)
	n.store.attachReader(n.options.Storage.State)
	if err := n.ledger.Reload(); err != nil {
		return err
	}
	n.router.DeliverEvent(machine.LedgerReplaced{Size: n.GetView().Size})
	n.loadAddresses()
	n.notifyVerdictWaiters()
	return nil
}

// Unload implements replication.StateMachine.
func (m *replicatedLedger) Unload() {
	m.store.current.Store(nil)
	m.router.DeliverEvent(machine.LedgerReplaced{})
}

// CheckSuccessor implements replication.StateMachine.
func (m *replicatedLedger) CheckSuccessor(state kv.Reader) error {
	copied, err := ledger.Load(state, m.config.Genesis)
	if err != nil {
		return err
	}
	own, view := m.ledger.GetView().ComputeCheckpoint(), copied.GetView()
	proof, err := view.ProveConsistency(own.Size)
	if err == nil {
		err = view.ComputeCheckpoint().VerifyConsistency(own, proof)
	}
	if err != nil {
		return fmt.Errorf("its ledger does not extend the %d entries of this replica: %w", own.Size, err)
	}
	return nil
}

// NewRebuild implements replication.StateMachine.
func (m *replicatedLedger) NewRebuild(checkpoint replication.Checkpoint) (replication.Rebuild, error) {
	return ledger.NewPeerRebuild(m.options.Storage.State, m.ledger.GetView(),
		&record.Checkpoint{Size: checkpoint.Size, Root: checkpoint.Root})
}

// ServeRebuild implements replication.StateMachine.
func (m *replicatedLedger) ServeRebuild(request []byte, maxBytes int) []byte {
	response, err := ledger.ServePeerRebuild(m.options.Storage.State, request, maxBytes)
	if err != nil {
		m.config.Logger.Debug("cannot serve the rebuild of a peer", "error", err)
	}
	return response
}

// precomputeCommands uses other cores while Raft replicates commands.
func (n *Node) precomputeCommands(commands [][]byte) {
	const commandsPerGoroutine = 8
	for tasks := range slices.Chunk(n.ledger.AnnounceCommands(commands), commandsPerGoroutine) {
		n.options.Loop.Offload(func() {
			for _, task := range tasks {
				task()
			}
		}, func() {})
	}
}

// Apply implements replication.StateMachine.
func (m *replicatedLedger) Apply(batch kv.ReadWriter, command []byte) (any, error) {
	result, err := m.ledger.Apply(batch, command)
	if errors.Is(err, state.ErrUnchanged) {
		(*Node)(m).RecordRowError()
		return nil, fmt.Errorf("%w: %w", replication.ErrCommandFailed, err)
	}
	if err == nil && result.Rejection == nil {
		m.applied = append(m.applied, result)
	}
	return result, err
}

// HandleCommit implements replication.StateMachine.
func (m *replicatedLedger) HandleCommit() {
	n := (*Node)(m)
	results := n.applied
	n.applied = nil
	n.ledger.Publish()
	n.sessionRate.recordResults(results, n.options.Loop.Now(),
		func(result *state.Result) bool { return result.ClosedSession != nil })
	n.newKeyRate.recordResults(results, n.options.Loop.Now(), outcomes.IsNewKey)
	if len(results) > 0 {
		synced := machine.LedgerSynced{Size: n.GetView().Size}
		n.replica.SyncState(func() { n.router.DeliverEvent(synced) })
	}
	if slices.ContainsFunc(results, affectsAddresses) {
		n.loadAddresses()
	}
	n.router.DeliverEvent(machine.Committed{Results: results})
	n.expediteCertification(results)
	if slices.ContainsFunc(results, func(result state.Result) bool { return result.Verdict != nil }) {
		n.notifyVerdictWaiters()
	}
}

// emptyReader is a kv.Reader without keys.
type emptyReader struct{}

func (emptyReader) Get([]byte) ([]byte, error) { return nil, kv.ErrNotFound }

func (emptyReader) Scan(_, _ []byte, _ kv.Visitor) error { return nil }

func (n *Node) notifyVerdictWaiters() {
	n.router.RunStep(func() { n.verdictWaiters.NotifyWaiters(n.process, nil) })
}
