package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestProofsLinkEveryEntryAndCheckpoint(t *testing.T) {
	f := newFixture(4, 4, 3)
	checkpoints := []*record.Checkpoint{protocoltest.Require(ledger.Load(kvtest.NewMemory(),
		f.Genesis)).GetView().ComputeCheckpoint()}
	var views []*ledger.View
	for number := range 30 {
		f.commitOpen(fmt.Sprint(number))
		checkpoints, views = append(checkpoints, f.SignCheckpoint()), append(views, f.GetView())
	}
	for sliceIndex, view := range views {
		checkpoint := checkpoints[sliceIndex+1]
		requireEqual(t, "signature error", verifyCheckpoint(f.Genesis, checkpoint), nil)
		for index := range view.Size {
			entry := protocoltest.Require(view.GetEntry(index))
			proof := protocoltest.Require(view.ProvePrefixInclusion(view.Size, index))
			requireEqual(t, "inclusion error", checkpoint.VerifyInclusion(index, entry, proof), nil)
			requireEqual(t, "refusal of another index", checkpoint.VerifyInclusion(index+1, entry, proof) != nil, true)
		}
		for _, older := range checkpoints[:sliceIndex+2] {
			proof, forked := protocoltest.Require(view.ProveConsistency(older.Size)), *older
			forked.Root[0] ^= 1
			requireEqual(t, "consistency error", checkpoint.VerifyConsistency(older, proof), nil)
			requireEqual(t, "refusal of a fork", checkpoint.VerifyConsistency(&forked, proof) != nil, true)
		}
		requireEqual(t, "ErrNotFound for a longer ledger", isNotFound(view.ProveConsistency(view.Size+1)), true)
		checkpoint.Size++
		requireEqual(t, "refusal of another size", verifyCheckpoint(f.Genesis, checkpoint) != nil, true)
		checkpoint.Size--
	}
}

// drawCommand returns a command that is often, but not always, acceptable.
func (f fixture) drawCommand(t *rapid.T) *state.Command {
	vaultID := fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "vault"))
	operator := protocol.OperatorID(rapid.IntRange(0, len(f.Operators)-1).Draw(t, "operator"))
	epoch := rapid.Uint32Range(1, 3).Draw(t, "epoch")
	var body record.Body
	switch kind, vault := rapid.IntRange(0, 9).Draw(t, "kind"), f.GetVault(vaultID); {
	case kind == 6:
		body = f.newRegistration(operator, epoch)
	case kind == 7:
		body = &record.RetireEpoch{EpochID: record.EpochID{Operator: operator, Epoch: epoch}}
	case kind == 8:
		body = &record.SetAvailability{Transitions: []record.Transition{{Operator: operator,
			Availability: record.Availability(epoch - 1)}}}
	case kind == 9:
		body = f.SignAction(&record.Retire{Operator: f.Genesis.Operators[operator].Name, Immediate: epoch == 3})
	case !vault.HasOpenSession:
		return f.NewOpenCommand(vaultID, group.Ed25519)
	case kind == 5:
		body = &record.Abort{SessionID: vault.PlanOpen(vault.GetKeyType()).DeriveSessionID()}
	default:
		body = f.newUnsignedIssue(protocoltest.Require(f.GetView().GetSession(vault.LastOpenIndex)))
	}
	return state.NewCommand(ledgertest.Now, body)
}

// requireDerivedState compares reference counts, open sessions and outcome streams with the latest state of every
// session.
func requireDerivedState(t reporter, view *ledger.View, sessions []*state.Session) {
	keyCounts, sessionCounts, streams := map[record.EpochID]int64{}, map[record.EpochID]int64{},
		map[protocol.OperatorID][]uint64{}
	current, openCount := map[protocol.Digest][]record.EpochID{}, 0
	for _, session := range sessions {
		if session.State == state.SessionOpen {
			openCount++
			for _, member := range session.Members {
				sessionCounts[member]++
			}
			continue
		}
		for _, participant := range slices.Concat(session.Members, current[session.VaultHash]) {
			streams[participant.Operator] = append(streams[participant.Operator], session.CloseIndex)
		}
		if session.State.IsIssued() {
			current[session.VaultHash] = session.Members
		}
	}
	for _, committee := range current {
		for _, member := range committee {
			keyCounts[member]++
		}
	}
	requireEqual(t, "open session count", len(protocoltest.Require(view.ListOpenSessions())), openCount)
	for _, operator := range view.Registry.Operators {
		for _, epoch := range operator.Epochs {
			id := record.EpochID{Operator: operator.ID, Epoch: epoch.Keys.Epoch}
			requireEqual(t, "reference counts", [2]int64{epoch.GetKeyCount(), epoch.GetSessionCount()},
				[2]int64{keyCounts[id], sessionCounts[id]})
			delete(keyCounts, id)
			delete(sessionCounts, id)
		}
		var stream []uint64
		for page := (query.Page{}); page.NextIndex < view.Size; {
			page = protocoltest.Require(view.ListOperatorClosedSessions(operator.ID, page.NextIndex, 2))
			for _, closed := range page.ClosedSessions {
				stream = append(stream, closed.CloseIndex)
			}
		}
		requireEqual(t, "outcome stream", fmt.Sprint(stream),
			fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(streams[operator.ID])))))
	}
	requireEqual(t, "references to retired epochs", len(keyCounts)+len(sessionCounts), 0)
}

func TestBatchingAndRestartsDoNotChangeTheState(t *testing.T) {
	base := newFixture(8, 4, 3)
	// The random commands cross index 1024, where the ledger stores a summary.
	for number := 1; base.GetView().Size < 1010; number++ {
		base.setAvailability(record.Availability(number%2), 0)
	}
	rapid.Check(t, func(t *rapid.T) {
		copied := *base.Fixture
		f, replicaStore := fixture{&copied}, base.Store.(*kvtest.Memory).Clone()
		f.Store = replicaStore.Clone()
		f.Ledger = protocoltest.Require(ledger.Load(f.Store, f.Genesis))
		replica, batch := protocoltest.Require(ledger.Load(replicaStore, f.Genesis)), replicaStore.NewBatch()
		var sessions []*state.Session
		for range 60 {
			command := f.drawCommand(t)
			expected, actual := f.SubmitCommand(command), protocoltest.Require(replica.Apply(batch, wire.Encode(command)))
			requireEqual(t, "rejection", fmt.Sprint(actual.Rejection), fmt.Sprint(expected.Rejection))
			if session := expected.Session; session != nil && session.State == state.SessionOpen {
				sessions = append(sessions, session)
			} else if session != nil {
				sessions[slices.IndexFunc(sessions, func(s *state.Session) bool { return s.ID == session.ID })] = session
			}
			if rapid.IntRange(0, 7).Draw(t, "restart") == 7 {
				requireEqual(t, "restart error", errors.Join(batch.Commit(kv.NoSync), replica.Reload()), nil)
				batch = replicaStore.NewBatch()
				requireDerivedState(t, replica.GetView(), sessions)
			}
		}
		requireEqual(t, "commit error", batch.Commit(kv.NoSync), nil)
		replica.Publish()
		requireDerivedState(t, f.GetView(), sessions)
		requireEqual(t, "root", replica.GetView().ComputeCheckpoint().Root, f.GetView().ComputeCheckpoint().Root)
		requireEqual(t, "equality of the stores", slices.Equal(listRows(replicaStore), listRows(f.Store)), true)
	})
}

// countingReader counts the rows that are read through it.
type countingReader struct {
	kv.Reader
	rowCount int
}

func (r *countingReader) Get(key []byte) ([]byte, error) {
	r.rowCount++
	return r.Reader.Get(key)
}

func (r *countingReader) Scan(start, end []byte, visit kv.Visitor) error {
	return r.Reader.Scan(start, end, func(key, value []byte) (bool, error) {
		r.rowCount++
		return visit(key, value)
	})
}

func TestLoadReadsABoundedNumberOfRows(t *testing.T) {
	const keyCount = 2100
	f := newFixture(4, 4, 3)
	oldest := f.commitOpen("oldest")
	for number := range keyCount {
		f.commitUnsignedKey(fmt.Sprint(number))
	}
	reader := &countingReader{Reader: f.Store}
	view := protocoltest.Require(ledger.Load(reader, f.Genesis)).GetView()
	if reader.rowCount > 200 {
		t.Errorf("Load read %d rows, %d entries after a summary", reader.rowCount, view.Size%1024)
	}
	requireEqual(t, "key count of an epoch", view.Registry.Operators[0].GetCurrentEpoch().GetKeyCount(), keyCount)
	requireEqual(t, "open session", protocoltest.Require(view.ListOpenSessions())[0].ID, oldest.ID)
}

func FuzzApply(f *testing.F) {
	base := newFixture(5, 4, 3)
	closed := base.OpenSession("closed", group.Ed25519)
	base.CommitBody(&record.Abort{SessionID: closed.SessionID})
	session := base.OpenSession("open", group.Ed25519)
	keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	f.Add(wire.Encode(ledgertest.NewIssueCommand(session, keyRecord, recoveryData)))
	f.Add(wire.Encode(base.NewOpenCommand("new", group.Secp256k1)))
	for _, body := range []record.Body{
		&record.Admit{Admission: ledgertest.NewAdmission(base.Genesis, "joiner", "rack")},
		base.SignAction(&record.Retire{Operator: "operator-1"}),
		base.newRegistration(0, 2), &record.RetireEpoch{}, &record.CompleteRetirement{},
		&record.ReleaseRecoveryData{IssueIndices: []uint64{1}},
		&record.SetAvailability{Transitions: []record.Transition{{Availability: record.AvailabilityLost}}},
		&record.Abort{SessionID: session.SessionID},
		&record.LateHeader{SessionID: closed.SessionID, Header: closed.Dealings[0].Header},
		ledgertest.NewEquivocation(session, 1),
	} {
		f.Add(wire.Encode(state.NewCommand(ledgertest.Now, body)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		store := base.Store.(*kvtest.Memory).Clone()
		replica, batch := protocoltest.Require(ledger.Load(store, base.Genesis)), store.NewBatch()
		result, err := replica.Apply(batch, input)
		requireEqual(t, "error", err, nil)
		if result.Rejection != nil {
			return
		}
		requireEqual(t, "restart error", errors.Join(batch.Commit(kv.NoSync), replica.Reload()), nil)
		entry := protocoltest.Require(replica.GetView().GetEntry(result.Index))
		requireEqual(t, "entry is a prefix of the command", bytes.HasPrefix(input, entry) &&
			len(entry) <= record.MaxRecordSize, true)
	})
}

func FuzzCheckpoint(f *testing.F) {
	base := newFixture(4, 4, 3)
	older := base.SignCheckpoint()
	base.commitUnsignedKey("vault")
	expected := base.SignCheckpoint()
	expectedProof := protocoltest.Require(base.GetView().ProveConsistency(older.Size))
	f.Add(wire.Encode(expected), []byte(expectedProof))
	f.Fuzz(func(t *testing.T, encoded, proof []byte) {
		var checkpoint record.Checkpoint
		if wire.Decode(encoded, &checkpoint) == nil && verifyCheckpoint(base.Genesis, &checkpoint) == nil &&
			checkpoint.VerifyConsistency(older, proof) == nil {
			requireEqual(t, "authenticity", checkpoint.Root == expected.Root && bytes.Equal(proof, expectedProof), true)
		}
	})
}

func verifyCheckpoint(genesis *protocol.Genesis, checkpoint *record.Checkpoint) error {
	_, err := validity.VerifyCheckpoint(genesis, checkpoint)
	return err
}
