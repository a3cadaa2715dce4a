package ledger_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// commitRandomSession aborts or issues a generation of the vault, and may add a late header and a confirmation.
func (f fixture) commitRandomSession(random *rand.Rand, vaultID string) {
	session := f.OpenSession(vaultID, group.Ed25519)
	var issued *state.Session
	switch random.IntN(4) {
	case 0:
		f.CommitBody(&record.Abort{SessionID: session.SessionID, Headers: []protocol.Header{session.Dealings[0].Header}})
	case 1:
		keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
		issued = f.CommitIssue(session, keyRecord, recoveryData).Session
	default:
		issued = f.CommitIssue(session, session.IssueUnanimous(), nil).Session
	}
	f.submitBody(&record.LateHeader{SessionID: session.SessionID, Header: session.Dealings[3].Header})
	if issued != nil && issued.Generation > 0 && f.GetView().Rules.ErasesEpochs && random.IntN(4) > 0 {
		f.ConfirmGeneration(issued)
	}
}

// submitBody accepts a rejection.
func (f fixture) submitBody(body record.Body) {
	f.SubmitCommand(state.NewCommand(ledgertest.Now, body))
}

// requireReferenceCounts compares the counts of view with the current generations.
func requireReferenceCounts(t *testing.T, view *ledger.View) {
	t.Helper()
	requireCurrentKeys(t, view)
	expected := make(map[protocol.OperatorID]int64)
	protocoltest.Require(view.ScanClosedSessions(0, math.MaxInt, func(closed *state.ClosedSession) bool {
		for _, member := range closed.Members {
			if closed.IsCurrent() {
				expected[member.Operator]++
			}
		}
		return true
	}))
	for _, operator := range view.Registry.Operators {
		requireEqual(t, "the key count of "+operator.Name, operator.CountKeys(), expected[operator.ID])
		if operator.Status == state.StatusRetired {
			requireEqual(t, "the key count of retired "+operator.Name, expected[operator.ID], 0)
		}
	}
}

func TestRandomPrunedHistoriesKeepTheirReferencesAndRestore(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireRandomHistory(t, rand.New(rand.NewPCG(seed, 0)), protocol.VersionJointCheck+protocol.Version(seed%5))
		})
	}
}

func requireRandomHistory(t *testing.T, random *rand.Rand, firstVersion protocol.Version) {
	cluster := ledgertest.NewCluster(8, 4, 3)
	cluster.Genesis.ProtocolVersion = firstVersion
	f := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
	vaultIDs := []string{"a", "b", "c"}
	archives := []*archivetest.Memory{archivetest.NewMemory(f.Genesis)}
	copyLog := func(copied *archivetest.Memory) {
		requireEqual(t, "the copy's error", copied.CopyLog(ledgertest.CertifyView(f.GetView(), 3), 3000), nil)
	}
	for step := range 80 {
		if step == 20 && firstVersion < protocol.Version6 {
			f.selectVersion(protocol.Version6)
		}
		position := random.IntN(len(vaultIDs))
		switch choice := random.IntN(20); {
		case choice < 12 || step <= 20:
			f.commitRandomSession(random, vaultIDs[position])
		case choice == 12 && f.GetVault(vaultIDs[position]).IsIssued():
			f.closeVault(vaultIDs[position])
			vaultIDs[position] += "+"
		case choice == 13:
			f.submitBody(f.SignAction(record.NewRetirement([]string{f.Genesis.Operators[random.IntN(4)].Name,
				f.Genesis.Operators[4+random.IntN(4)].Name}, false)))
		case choice == 14:
			f.ListEntries()
		case choice == 15:
			archives = append(archives, archivetest.NewMemory(f.Genesis))
		case choice < 18:
			f.PruneEntries()
		default:
			copyLog(archives[random.IntN(len(archives))])
		}
		f.submitBody(&record.CompleteRetirement{Operator: protocol.OperatorID(random.IntN(8))})
		requireReferenceCounts(t, f.GetView())
		requireReferenceCounts(t, protocoltest.Require(ledger.Load(f.Store, f.Genesis)).GetView())
	}
	f.PruneEntries()
	for _, copied := range append(archives, archivetest.NewMemory(f.Genesis)) {
		copyLog(copied)
		restored := kvtest.NewMemory()
		restoreErr := archivetest.RestoreFile(copied.EncodeFile(), restored, f.Genesis, nil)
		requireEqual(t, "the restore's error", errors.Join(restoreErr, copied.GetView().CheckStubs()), nil)
		f.requireSameRows(t, restored)
	}
}
