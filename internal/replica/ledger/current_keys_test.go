package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) selectVersion(version protocol.Version) {
	f.CommitAction(&record.SetProtocolVersion{Version: version})
}

// requireCurrentKeys compares a paged scan with the closed sessions, and returns the number of current keys.
func requireCurrentKeys(t reporter, view *ledger.View) int {
	t.Helper()
	var expected, actual []string
	protocoltest.Require(view.ScanClosedSessions(0, math.MaxInt, func(closed *state.ClosedSession) bool {
		if closed.IsCurrent() {
			expected = append(expected, fmt.Sprint(*closed.GetCurrentKey()))
		}
		return true
	}))
	for index := uint64(0); index < view.Size; {
		index = protocoltest.Require(view.ScanCurrentKeys(index, math.MaxUint64, 7, func(key *state.CurrentKey) bool {
			actual = append(actual, fmt.Sprint(*key))
			return true
		}))
	}
	requireEqual(t, "the current keys", fmt.Sprint(actual), fmt.Sprint(expected))
	return len(actual)
}

func (f fixture) countRows(rowTable table.Table) (rowCount int) {
	protocoltest.Require(0, f.Store.Scan(rowTable.NewKey(nil), (rowTable+1).NewKey(nil), func(_, _ []byte) (bool, error) {
		rowCount++
		return true, nil
	}))
	return rowCount
}

// advanceClosing requests the closing of a vault, and commits its first stepCount steps.
func (f fixture) advanceClosing(vaultID string, stepCount uint32) {
	vault := f.GetVault(vaultID)
	publicKey := protocoltest.Require(f.GetView().GetKeyRecord(vault.Generations[0].IssueIndex)).PublicKey
	request := ledgertest.NewClosingRequest(f.GetView(), publicKey, ledgertest.Tenant, false, ledgertest.Now)
	command := state.NewCommand(ledgertest.Now, request)
	command.Owner = &vault.Owner
	f.CommitCommand(command)
	for number := range stepCount {
		f.CommitBody(ledgertest.NewClosingStep(f.GetView(), request.ClosingID, number))
	}
}

func (f fixture) closeVault(vaultID string) { f.advanceClosing(vaultID, record.LastClosingStep+1) }

func TestVersion6IndexesTheCurrentStateOfEarlierVersions(t *testing.T) {
	const keyCount = 600 // The migration takes several records.
	f := newFixture(10, 4, 3)
	for number := range keyCount {
		f.commitUnsignedKey(fmt.Sprint(number))
	}
	f.selectVersion(protocol.Version5)
	f.commitUnsignedKey("1")
	f.closeVault("2")
	f.advanceClosing("3", 1)
	requireState := func(closedCount, pendingCount int) {
		t.Helper()
		requireEqual(t, "error of the reload", f.Reload(), nil)
		view := f.GetView()
		requireEqual(t, "the count of current keys", requireCurrentKeys(t, view), keyCount-closedCount)
		requireEqual(t, "the unpinned keys", int(protocoltest.Require(view.CountUnpinnedKeys())), keyCount-closedCount)
		requireEqual(t, "the pending closings", len(protocoltest.Require(view.ListPendingClosings())), pendingCount)
	}
	requireState(1, 1)
	f.selectVersion(protocol.Version6)
	requireState(1, 1)
	requireEqual(t, "the rows after the selection", f.countRows(table.CurrentKeys)+f.countRows(table.PendingClosings), 0)
	for _, vaultID := range []string{"0", "599", "0"} { // Within the indexed prefix, beyond it, and both.
		f.commitUnsignedKey(vaultID)
		requireState(1, 1)
	}
	f.closeVault("4")
	f.advanceClosing("5", 0)
	requireState(2, 2)
	requireEqual(t, "the rows of current keys", f.countRows(table.CurrentKeys), keyCount-2)
	requireEqual(t, "the rows of pending closings", f.countRows(table.PendingClosings), 2)
}

func TestRetirementCompletesWhileVaultsClose(t *testing.T) {
	for version, expected := range map[protocol.Version]error{protocol.Version5: state.ErrStale, protocol.Version6: nil} {
		f := newVersion3Fixture(ledgertest.NewCluster(10, 4, 3))
		f.selectVersion(version)
		operator := f.commitUnsignedKey("moving").Members[0].Operator
		f.retireOperator(operator, false)
		f.commitUnsignedKey("closing")
		f.commitUnsignedKey("moving")
		retirement := protocoltest.Require(f.GetView().ListDueRetirements())[0]
		f.closeVault("closing")
		if expected != nil {
			f.requireRejection(t, retirement, expected)
			continue
		}
		f.CommitBody(retirement)
		departure := protocoltest.Require(f.GetView().GetDeparture(operator))
		requireEqual(t, "the keys at the departure", departure.KeyCount, 1)
	}
}

func TestJointRetirementAppliesCompletelyOrNotAtAll(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(8, 4, 3))
	signRetirement := func(isImmediate bool, ids ...int) *record.SignedAction {
		action := &record.RetireOperators{Immediate: isImmediate}
		for _, id := range ids {
			action.Operators = append(action.Operators, fmt.Sprint("operator-", id+1))
		}
		return f.SignAction(action)
	}
	requireStatuses := func(expected string) {
		t.Helper()
		var statuses []state.Status
		for _, operator := range f.GetView().Registry.Operators[:4] {
			statuses = append(statuses, operator.Status)
		}
		requireEqual(t, "the statuses", fmt.Sprintf("%v", statuses), expected)
	}
	f.requireRejection(t, signRetirement(false, 0, 1), state.ErrInvalid)
	f.selectVersion(protocol.Version6)
	f.requireRejection(t, signRetirement(false), state.ErrInvalid)
	f.requireRejection(t, signRetirement(false, 0, 8), state.ErrUnknownTarget)
	f.requireRejection(t, signRetirement(false, 0, 1, 2, 3, 4), state.ErrNoCommittee)
	f.CommitBody(signRetirement(false, 0, 1, 0))
	f.requireRejection(t, signRetirement(false, 1, 0), state.ErrAlreadyApplied)
	f.CommitBody(signRetirement(false, 1, 2))
	requireStatuses("[retiring retiring retiring active]")
	f.CommitBody(signRetirement(true, 2, 3))
	f.requireRejection(t, signRetirement(true, 3, 2), state.ErrAlreadyApplied)
	requireStatuses("[retiring retiring retired retired]")
}

func TestJointRetirementKeepsTheExemptionOfAnOperatorThatItSkips(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	f.selectVersion(protocol.Version6)
	key := f.commitUnsignedKey("vault")
	first, second := f.Genesis.Operators[key.Members[0].Operator].Name, f.Genesis.Operators[key.Members[1].Operator].Name
	f.CommitAction(&record.Retire{Operator: first})
	f.CommitAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
	f.CommitAction(record.NewRetirement([]string{first, second}, false))
	retirements := protocoltest.Require(f.GetView().ListDueRetirements())
	requireEqual(t, "the count of due retirements", len(retirements), 1)
	requireEqual(t, "the operator of the due retirement", retirements[0].Operator, key.Members[0].Operator)
	f.CommitAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
	requireEqual(t, "the count after a second exemption", len(protocoltest.Require(f.GetView().ListDueRetirements())), 2)
}

// Reshares commit before, during and after the reads of a scan. Its counts must equal those of a new scan, and it must
// return each remaining key once.
func TestRepairScanFollowsConcurrentReshares(t *testing.T) {
	const keyCount = 24
	rapid.Check(t, func(t *rapid.T) {
		f := newVersion3Fixture(ledgertest.NewCluster(8, 4, 3))
		if rapid.Bool().Draw(t, "isIndexed") {
			f.selectVersion(protocol.Version6)
		}
		for number := range keyCount {
			f.commitUnsignedKey(fmt.Sprint(number))
		}
		late := f.commitOpen("late")
		f.retireOperator(late.Members[0].Operator, false)
		f.retireOperator(late.Members[1].Operator, false)
		scan := protocoltest.Require(plan.NewRepairScan(f.GetView(), plan.ScanOptions{MinLiveHolderCount: 3,
			StartIndex: rapid.Uint64Range(0, 100).Draw(t, "startIndex"), PageRowCount: 3, QueueLength: 2}))
		f.CommitBody(f.newUnsignedIssue(late))
		var taken []plan.RepairCandidate
		interleave := func() {
			switch rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				opened := f.commitOpen(fmt.Sprint(rapid.IntRange(0, keyCount-1).Draw(t, "vault")))
				superseded := f.CommitBody(f.newUnsignedIssue(opened)).Superseded
				scan.RemoveKey(superseded.CloseIndex, superseded.Members)
			case 1:
				if key, isFound := scan.TakeKey(); isFound {
					taken = append(taken, key)
				}
			case 2:
				scan.ExtendTo(f.GetView())
			}
		}
		for page := scan.PlanPage(); page != nil; page = scan.PlanPage() {
			interleave()
			requireEqual(t, "error of the read", page.ReadKeys(), nil)
			interleave()
			scan.AddPage(page)
			interleave()
		}
		scan.ExtendTo(f.GetView())
		taken = append(taken, takeAllKeys(scan)...)
		expected := f.scanForRepairs(3)
		requireEqual(t, "the repairable keys", scan.Report.Repairable.Count, expected.Repairable.Count)
		requireEqual(t, "the keys below the margin", scan.Report.BelowMargin.Count, expected.BelowMargin.Count)
		for _, key := range expected.keys {
			others := slices.DeleteFunc(slices.Clone(taken), func(other plan.RepairCandidate) bool { return other == key })
			requireEqual(t, fmt.Sprint("the occurrences of key ", key), len(taken)-len(others), 1)
		}
	})
}
