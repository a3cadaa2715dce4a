package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// repairResult is that of a complete scan.
type repairResult struct {
	plan.RepairReport
	keys        []plan.RepairCandidate
	Retirements []*record.CompleteRetirement
}

// readPages reads until the scan needs no further page.
func readPages(scan *plan.RepairScan) {
	for page := scan.PlanPage(); page != nil; page = scan.PlanPage() {
		protocoltest.Require(page, page.ReadKeys())
		scan.AddPage(page)
	}
}

func takeAllKeys(scan *plan.RepairScan) (keys []plan.RepairCandidate) {
	for readPages(scan); !scan.IsExhausted(); readPages(scan) {
		key, _ := scan.TakeKey()
		keys = append(keys, key)
	}
	return keys
}

func runRepairScan(view *ledger.View, minLiveHolderCount, queueLength int) *repairResult {
	scan := protocoltest.Require(plan.NewRepairScan(view, plan.ScanOptions{MinLiveHolderCount: minLiveHolderCount,
		PageRowCount: queueLength, QueueLength: queueLength}))
	keys := takeAllKeys(scan)
	return &repairResult{scan.Report, keys, protocoltest.Require(view.ListDueRetirements())}
}

func TestRepairRanksKeysByLiveHolders(t *testing.T) {
	const keyCount, queueLength = 300, 8 // Each queue is refilled many times.
	f := newFixture(14, 7, 5)
	var sessions []*state.Session
	for number := range keyCount {
		sessions = append(sessions, f.commitUnsignedKey(fmt.Sprint(number)))
	}
	f.setAvailability(record.AvailabilityLost, 0, 1, 2)
	f.setAvailability(record.AvailabilityOffline, 3)
	var keysByLiveHolders [8][]plan.RepairCandidate
	for _, session := range sessions {
		liveCount := len(slices.DeleteFunc(session.Members, func(member record.EpochID) bool { return member.Operator < 3 }))
		key := plan.RepairCandidate{Generation: state.Generation{OpenIndex: session.OpenIndex,
			IssueIndex: session.CloseIndex}, LiveHolderCount: liveCount}
		keysByLiveHolders[liveCount] = append(keysByLiveHolders[liveCount], key)
	}
	repairable, report := slices.Concat(keysByLiveHolders[5:7]...), runRepairScan(f.GetView(), 7, queueLength)
	requireEqual(t, "repairable keys match", slices.Equal(report.keys, repairable), true)
	requireEqual(t, "repairable count", int(report.Repairable.Count), len(repairable))
	requireEqual(t, "count below the threshold", int(report.BelowThreshold.Count), len(keysByLiveHolders[4]))
}

func TestRetirementWaitsUntilNoMarginDependsOnTheOperator(t *testing.T) {
	f := newFixture(5, 4, 3)
	session := f.commitOpen("vault")
	operator := f.GetView().Registry.Operators[session.Members[0].Operator]
	f.requireRejection(t, &record.CompleteRetirement{Operator: operator.ID, ScanSize: f.GetView().Size}, state.ErrStale)
	f.CommitBody(f.SignAction(&record.Retire{Operator: operator.Name}))
	f.requireRejection(t, f.SignAction(&record.Retire{Operator: f.Genesis.Operators[session.Members[1].Operator].Name}),
		state.ErrNoCommittee)
	requireEqual(t, "retirements during the session", len(runRepairScan(f.GetView(), 3, 10).Retirements), 0)
	f.CommitBody(f.newUnsignedIssue(session))
	requireEqual(t, "retirements below the margin", len(runRepairScan(f.GetView(), 4, 10).Retirements), 0)

	// Before protocol version 3 the key need not move, unless it loses another holder before the record applies.
	retirement := &record.CompleteRetirement{Operator: operator.ID, ScanSize: f.GetView().Size}
	requireEqual(t, "rejection", f.GetView().CheckCommand(state.NewCommand(ledgertest.Now, retirement)), nil)
	f.setAvailability(record.AvailabilityLost, session.Members[1].Operator)
	f.requireRejection(t, retirement, state.ErrStale)
	f.setAvailability(record.AvailabilityOnline, session.Members[1].Operator)

	f.commitUnsignedKey("vault")
	report := runRepairScan(f.GetView(), 4, 10)
	requireEqual(t, "repairable count", report.Repairable.Count, 0)
	f.CommitBody(report.Retirements[0])
	requireEqual(t, "status", f.GetView().Registry.Operators[operator.ID].Status, state.StatusRetired)
}

func TestRepairOmitsKeysThatNoDrawImproves(t *testing.T) {
	f := newFixture(7, 7, 5)
	f.commitUnsignedKey("vault")
	f.setAvailability(record.AvailabilityLost, 0, 1)
	report := runRepairScan(f.GetView(), 6, 10)
	requireEqual(t, "repairable count", report.Repairable.Count, 1)
	requireEqual(t, "listed key count", len(report.keys), 0)
}

func TestFindNextVaultWrapsAroundAndSkipsUnissuedVaults(t *testing.T) {
	f := newFixture(4, 4, 3)
	unissued := f.commitOpen("unissued").VaultHash
	requireEqual(t, "vault of a ledger without keys", protocoltest.Require(f.GetView().FindNextVault(unissued)), nil)
	issued := f.commitUnsignedKey("issued").VaultHash
	for _, start := range []protocol.Digest{{}, unissued, issued, {0xff, 0xff, 0xff, 0xff}} {
		requireEqual(t, "vault hash", protocoltest.Require(f.GetView().FindNextVault(start)).Hash, issued)
	}
}
