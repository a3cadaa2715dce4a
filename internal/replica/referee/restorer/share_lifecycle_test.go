package restorer_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

var lifecycleSeedCount = flag.Uint64("lifecycle-seeds", 0, "the number of further seeds of each random lifecycle test")

// listLifecycleSeeds returns regressionSeeds, which have shown bugs, and those of lifecycleSeedCount.
func listLifecycleSeeds(regressionSeeds ...uint64) []uint64 {
	seeds := slices.Clone(regressionSeeds)
	for seed := range *lifecycleSeedCount {
		if !slices.Contains(regressionSeeds, seed) {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// lifecycle is a cluster that prunes at once, and every key and backup of any of its branches.
type lifecycle struct {
	fixture
	random     *rand.Rand
	publicKeys map[string][]byte
	backups    [][]byte
}

func startLifecycle(t *testing.T, seed uint64) *lifecycle {
	return &lifecycle{random: rand.New(rand.NewPCG(seed, 0)), publicKeys: make(map[string][]byte),
		fixture: startFixture(t, refereetest.Options{OperatorCount: 7,
			Settings: machine.Settings{PruneListInterval: time.Second, ClosingDelay: redrawClosingDelay}})}
}

func (l *lifecycle) addKey() {
	vaultID := fmt.Sprint("vault-", len(l.publicKeys))
	l.publicKeys[vaultID] = l.createKey(vaultID)
}

// redrawRandomKey tolerates a key that the ledger lacks, and one whose holders have erased its secrets.
func (l *lifecycle) redrawRandomKey() {
	vaultID := fmt.Sprint("vault-", l.random.IntN(len(l.publicKeys)))
	if _, err := l.Leader.GetView().FindVault(l.GetOwner(vaultID)); err != nil {
		return
	}
	key, tenant := l.GetKey(l.Leader, vaultID), l.Genesis.Tenants[0]
	request := &record.RequestRedraw{PublicKey: key.Record.PublicKey, TenantKey: tenant.Key,
		Generation: key.Session.Generation}
	request.Signature = protocoltest.NewKey(tenant.Name).Sign(request.ComputeDigest(l.Genesis.ClusterID))
	l.Leader.SubmitTenantRecord(request, func(uint64, error) {})
	l.Loop.Advance(time.Second)
	l.StartReshare(l.Leader, vaultID, key.Session.Generation)
	l.Loop.Advance(5 * time.Second)
}

// recordBackup also waits for the prunings and erasures that the backup allows.
func (l *lifecycle) recordBackup() {
	l.backups = append(l.backups, l.TakeBackup())
	l.Loop.Advance(20 * time.Second)
}

func (l *lifecycle) rotatePool() {
	l.Leader.SubmitAdminAction(ledgertest.SignCurrentAction(l.Leader.GetView().GetAuthority(), new(record.RotatePool)),
		func(uint64, error) {})
	l.Loop.Advance(time.Minute)
	l.recordBackup()
}

// runLastResort leaves the operators halted.
func (l *lifecycle) runLastResort(backup []byte) {
	l.RestoreBackup(backup)
	l.AuthorizeRecovery(l.Replicas[0].GetView().ComputeCheckpoint())
	l.WaitForLeader()
	l.Loop.Advance(time.Minute)
	l.AcceptLossAsTenant()
	l.Loop.Advance(20 * time.Second)
}

// resetOperatorsFrom leaves the operators below firstID halted.
func (l *lifecycle) resetOperatorsFrom(firstID int) {
	for _, n := range l.Operators[firstID:] {
		if n.GetStatus().NeedsReset {
			l.RequireSuccess(n.ResetCheckpoint())
		}
	}
	l.Loop.Advance(20 * time.Second)
}

// loseOnlyAnEnrollment runs a last resort that halts every operator, and loses no session.
func (l *lifecycle) loseOnlyAnEnrollment() {
	backup := l.EncodeBackup()
	l.enrollKey(fmt.Sprint("lost-", l.Loop.Now()))
	l.Loop.Advance(5 * time.Second)
	l.runLastResort(backup)
	if !l.Operators[0].GetStatus().NeedsReset {
		l.Fatal("NeedsReset is false after the last resort")
	}
}

func (l *lifecycle) runOrdinaryStep() {
	steps := []func(){l.redrawRandomKey, l.redrawRandomKey, l.redrawRandomKey, l.redrawRandomKey, l.addKey, l.rotatePool,
		l.recordBackup, func() { l.backups = append(l.backups, l.EncodeBackup()) },
		func() { l.RestartOperator(protocol.OperatorID(l.random.IntN(len(l.Operators)))) }}
	steps[l.random.IntN(len(steps))]()
}

// hasThreshold reports whether selected, and missingCount of candidates, yield publicKey.
func hasThreshold(publicKey []byte, selected, candidates []*operator.Share, missingCount int) bool {
	if missingCount == 0 {
		var indices []int
		var values []group.Scalar
		for _, share := range selected {
			indices, values = append(indices, int(share.Index)), append(values, share.Value)
		}
		g := protocoltest.Require(group.Get(selected[0].Curve))
		return bytes.Equal(g.NewPoint().MultiplyBase(vss.Interpolate(g, indices, values)).AppendPublic(nil), publicKey)
	}
	for index, share := range candidates {
		if !slices.ContainsFunc(selected, func(other *operator.Share) bool {
			return other.Index == share.Index || other.Generation != share.Generation
		}) && hasThreshold(publicKey, append(selected, share), candidates[index+1:], missingCount-1) {
			return true
		}
	}
	return false
}

func (l *lifecycle) requireExportableKeys(step string) {
	l.Helper()
	for _, vaultID := range slices.Sorted(maps.Keys(l.publicKeys)) {
		publicKey := l.publicKeys[vaultID]
		if shares := l.exportAllGenerations(publicKey); !hasThreshold(publicKey, nil, shares, int(l.Genesis.Threshold)) {
			l.Errorf("the %d exported shares of %s do not yield its key after %s", len(shares), vaultID, step)
		}
	}
}

func (l *lifecycle) requireNoUnrecordedShares() {
	l.Helper()
	for id, n := range l.Operators {
		if n.GetStatus().HasUnrecordedShares {
			l.Errorf("operator %d has unrecorded shares, expected none", id)
		}
	}
}

// The better backup has reshared the key at a higher ledger index than the branch that has erased its secrets.
func TestSecondLastResortFromABetterBackupKeepsTheOnlyShares(t *testing.T) {
	l := startLifecycle(t, 0)
	l.addKey()
	oldBackup := l.EncodeBackup()
	for range 40 {
		l.TakeBackup()
	}
	l.redrawRandomKey()
	betterBackup, lostIndex := l.EncodeBackup(), l.GetKey(l.Leader, "vault-0").Session.OpenIndex
	l.runLastResort(oldBackup)
	l.resetOperatorsFrom(0)
	l.rotatePool()
	if session := l.GetKey(l.Leader, "vault-0").Session; !l.HasEpochs(2) || session.Generation != 1 ||
		session.OpenIndex >= lostIndex {
		t.Fatalf("epoch 1 remains, or the key's session is %+v, expected generation 1 below index %d", session, lostIndex)
	}
	l.runLastResort(betterBackup)
	l.requireExportableKeys("the second last resort")
	l.resetOperatorsFrom(0)
	l.requireExportableKeys("the reset")
}

func TestResetDropsTheFirstGenerationAfterThePruningOfTheSecond(t *testing.T) {
	l := startLifecycle(t, 0)
	l.addKey()
	l.redrawRandomKey()
	l.redrawRandomKey()
	l.loseOnlyAnEnrollment()
	vault := protocoltest.Require(l.Leader.GetView().FindVault(l.GetOwner("vault-0")))
	if !protocoltest.Require(l.Leader.GetView().IsPruned(vault.Generations[1].IssueIndex)) {
		t.Fatal("generation 1 is not pruned")
	}
	l.resetOperatorsFrom(0)
	l.requireNoUnrecordedShares()
	l.requireExportableKeys("the reset")
}

func TestRandomLastResortsLeaveEveryKeyExportable(t *testing.T) {
	for _, seed := range listLifecycleSeeds(15, 16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			l := startLifecycle(t, seed)
			l.backups = append(l.backups, l.EncodeBackup())
			l.addKey()
			for round := range 3 {
				for step := range 6 {
					l.runOrdinaryStep()
					l.requireExportableKeys(fmt.Sprintf("step %d of round %d", step, round))
				}
				l.backups = append(l.backups, l.EncodeBackup())
				l.runLastResort(l.backups[l.random.IntN(len(l.backups))])
				l.requireExportableKeys(fmt.Sprint("last resort ", round))
				l.resetOperatorsFrom(l.random.IntN(2))
				l.requireExportableKeys(fmt.Sprint("reset ", round))
			}
		})
	}
}

func TestRandomLastResortsWithoutLostSessionsLeaveNoUnrecordedShares(t *testing.T) {
	for _, seed := range listLifecycleSeeds(5, 10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			l := startLifecycle(t, seed)
			l.addKey()
			for range 2 {
				for range 6 {
					l.runOrdinaryStep()
				}
				l.loseOnlyAnEnrollment()
				l.resetOperatorsFrom(1)
				for range l.random.IntN(6) {
					l.runOrdinaryStep()
				}
				l.resetOperatorsFrom(0)
				l.requireNoUnrecordedShares()
				l.requireExportableKeys("the reset")
			}
		})
	}
}

// No secret of a ledger that holds the latest recorded backup is erased, so each of its open keys can be reshared.
func TestRandomLastResortsFromTheRecordedBackupBlockNoErasure(t *testing.T) {
	for _, seed := range listLifecycleSeeds(0) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			l := startLifecycle(t, seed)
			l.addKey()
			closedKey := l.createKey("closed")
			l.requestClosing(closedKey, false)
			for range 3 {
				for range 5 {
					l.runOrdinaryStep()
				}
				l.recordBackup()
				backup := l.EncodeBackup()
				l.redrawRandomKey()
				l.addKey()
				l.runLastResort(backup)
				l.resetOperatorsFrom(l.random.IntN(2))
			}
			l.resetOperatorsFrom(0)
			l.rotatePool()
			l.Loop.Advance(2 * time.Minute)
			l.RequireEqual("the state of the closed vault", int(l.getVaultState("closed")), int(state.VaultClosed))
			for id, n := range l.Operators {
				if status := n.GetStatus(); len(status.StoredEpochs) != 1 {
					t.Errorf("operator %d stores the epochs %v, expected one: %v", id, status.StoredEpochs, status.Warnings)
				}
			}
			l.requireExportableKeys("the erasure")
		})
	}
}
