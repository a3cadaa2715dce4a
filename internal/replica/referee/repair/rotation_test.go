package repair

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestMinorityRotationsCauseALimitedNumberOfDraws(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	var generations []*state.ClosedSession
	for range unrestrictedGenerationCount + 1 {
		generations = append(generations, f.IssueKey("vault", group.Ed25519).ClosedSession)
	}
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	rotateEpoch := func(id protocol.OperatorID) {
		keyring := protocol.NewKeyring(f.Genesis.ClusterID, f.Operators[id].SigningKey, 2, f.Operators[id].Secret)
		f.CommitBody(&record.RegisterEpoch{Operator: id, Keys: keyring.GetEpochKeys()})
	}
	requireDue := func(generation int, openedBefore time.Time, expected bool) {
		t.Helper()
		if isDue := protocoltest.Require(newRotationPolicy(f.GetView(),
			openedBefore.Add(time.Hour), time.Hour).isReshareDue(generations[generation].GetCurrentKey())); isDue != expected {
			t.Fatalf("isReshareDue is %t for generation %d and openedBefore %v, expected %t", isDue, generation, openedBefore,
				expected)
		}
	}
	beforeOpening, afterOpening := ledgertest.Now.Add(-time.Second), ledgertest.Now.Add(time.Second)
	requireDue(0, afterOpening, false)
	rotateEpoch(0)
	rotateEpoch(1)
	requireDue(unrestrictedGenerationCount-1, beforeOpening, true)
	requireDue(unrestrictedGenerationCount, beforeOpening, false)
	requireDue(unrestrictedGenerationCount, afterOpening, true)
	rotateEpoch(2)
	requireDue(unrestrictedGenerationCount, beforeOpening, true)
}

func TestRotationFromEpochZeroIsLimited(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	faulty := cluster.Operators[0]
	firstEpochKeys := faulty.Credential.EpochKeys
	faulty.Keyring = protocol.NewKeyring(cluster.Genesis.ClusterID, faulty.SigningKey, 0, faulty.Secret)
	faulty.Credential.EpochKeys = faulty.Keyring.GetEpochKeys()
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	var closed *state.ClosedSession
	for range unrestrictedGenerationCount + 1 {
		closed = f.IssueKey("vault", group.Ed25519).ClosedSession
	}
	f.CommitBody(&record.RegisterEpoch{Keys: firstEpochKeys})
	policy := newRotationPolicy(f.GetView(), ledgertest.Now, time.Second)
	if protocoltest.Require(policy.isReshareDue(closed.GetCurrentKey())) {
		t.Fatal("a rotation from epoch 0 is exempt from the per-key limit")
	}
}

func TestOpeningTimeInTheFuturePreventsNoReshare(t *testing.T) {
	for offset, expected := range map[time.Duration]bool{-2 * time.Hour: true, time.Minute: false, 2 * time.Hour: true} {
		session := &state.Session{Generation: unrestrictedGenerationCount,
			OpenTime: record.NewTimestamp(ledgertest.Now.Add(offset))}
		if actual := isWithinKeyLimit(session, ledgertest.Now, time.Hour); actual != expected {
			t.Errorf("the result for an opening time offset of %s is %v, expected %v", offset, actual, expected)
		}
	}
}

func TestPoolRotationMovesKeysWhateverTheEpochNumbers(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	rotateEpoch := func(id protocol.OperatorID, epoch uint32) {
		operator := f.Operators[id]
		operator.Keyring = protocol.NewKeyring(f.Genesis.ClusterID, operator.SigningKey, epoch, operator.Secret)
		operator.Credential.EpochKeys = operator.Keyring.GetEpochKeys()
		keys := &operator.Credential.EpochKeys
		f.CommitBody(&record.RegisterEpoch{Operator: id, Keys: *keys, Rotation: record.SignRotationClaim(f.Genesis.ClusterID,
			operator.SigningKey, protocoltest.Require(f.GetView().GetRotationID()), keys)})
	}
	closed := &state.CurrentKey{Members: []record.EpochID{{Operator: 0, Epoch: 1}}}
	for range unrestrictedGenerationCount + 1 {
		closed.OpenIndex = f.IssueKey("vault", group.Ed25519).ClosedSession.OpenIndex
	}
	requireDue := func(expected bool) {
		t.Helper()
		policy := newRotationPolicy(f.GetView(), ledgertest.Now, time.Hour)
		if isDue := protocoltest.Require(policy.isReshareDue(closed)); isDue != expected {
			t.Fatalf("isReshareDue is %t for the members %v, expected %t", isDue, closed.Members, expected)
		}
	}
	for id := range protocol.OperatorID(3) {
		rotateEpoch(id+1, 5)
	}
	f.CommitAction(new(record.RotatePool))
	requireDue(false)
	rotateEpoch(0, 2)
	requireDue(true)
	// The operator's further rotations are its own, and so are limited.
	closed.Members[0].Epoch = 2
	rotateEpoch(0, 3)
	requireDue(false)
}
