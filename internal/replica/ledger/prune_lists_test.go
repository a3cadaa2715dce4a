package ledger_test

import (
	"math"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) commitDisputedSession(vaultID string) *state.Session {
	session := f.OpenSession(vaultID, group.Ed25519)
	keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	return f.CommitIssue(session, keyRecord, recoveryData).Session
}

func (f fixture) commitAbortedSession(vaultID string) *state.Session {
	return f.CommitBody(&record.Abort{SessionID: f.OpenSession(vaultID, group.Ed25519).SessionID}).Session
}

// commitListPage commits the lists of one page, for which only laggard has not checked every outcome.
func (f fixture) commitListPage(startIndex uint64, laggard protocol.OperatorID, checkedIndex uint64) query.ListPlan {
	plan := protocoltest.Require(f.GetView().PlanPruneLists(query.ListRequest{StartIndex: startIndex, ListCount: 1,
		IncludesPartial: true, GetCheckedIndex: func(id protocol.OperatorID) uint64 {
			if id == laggard {
				return checkedIndex
			}
			return math.MaxUint64
		}}))
	for _, list := range plan.Lists {
		f.CommitBody(list)
	}
	return plan
}

func (f fixture) countListedGenerations(vaultID string) (count int) {
	for _, generation := range f.GetVault(vaultID).Generations {
		if protocoltest.Require(f.GetView().IsListed(generation.IssueIndex)) {
			count++
		}
	}
	return count
}

func TestGenerationsAreWithheldUntilTheMembersHaveCheckedThem(t *testing.T) {
	for name, test := range map[string]struct {
		// earlierCount unanimous generations precede commitSession, and expectedCount are listed before its check.
		earlierCount, expectedCount int
		commitSession               func(fixture, string) *state.Session
	}{
		"disputed generation 0": {0, 0, fixture.commitDisputedSession},
		"disputed generation 2": {2, 1, fixture.commitDisputedSession},
		"aborted generation 2":  {2, 1, fixture.commitAbortedSession},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureAtVersion(protocol.Version6)
			for range test.earlierCount {
				f.IssueKey("a", group.Ed25519)
			}
			session := test.commitSession(f, "a")
			f.ReshareKey("a", 3)
			f.IssueKey("b", group.Ed25519)
			f.ReshareKey("b", 3)
			laggard := session.Members[3].Operator
			f.commitListPage(0, laggard, session.CloseIndex-1)
			requireEqual(t, "the listed generations of a", f.countListedGenerations("a"), test.expectedCount)
			requireEqual(t, "the listed generations of b", f.countListedGenerations("b"), 2)
			f.commitListPage(0, laggard, session.CloseIndex)
			requireEqual(t, "the listed generations of a", f.countListedGenerations("a"), len(f.GetVault("a").Generations)-2)
		})
	}
}

func TestEjectedMemberWithholdsNoGeneration(t *testing.T) {
	f := newFixtureAtVersion(protocol.Version6)
	session := f.commitDisputedSession("a")
	f.ReshareKey("a", 2)
	descriptor := protocoltest.Require(f.GetView().GetDescriptor(session))
	f.CommitBody(ledgertest.NewEquivocation(f.LoadSession(descriptor, nil), 4))
	f.commitListPage(0, session.Members[3].Operator, 0)
	requireEqual(t, "the listed generations", f.countListedGenerations("a"), 1)
}

// The member completes its check between two pages of one key, whose generations the ledger accepts only in order.
func TestPassContinuesAfterAPageOfWithheldEntries(t *testing.T) {
	f := newFixtureAtVersion(protocol.Version6)
	laggard := f.commitDisputedSession("a").Members[3].Operator
	const reshareCount = record.MaxStubCount / 2
	f.ReshareKey("a", reshareCount)
	f.IssueKey("b", group.Ed25519)
	f.ReshareKey("b", 2)
	first := f.commitListPage(0, laggard, 0)
	if first.NextIndex == 0 || first.WithheldCount == 0 {
		t.Fatalf("NextIndex is %d and WithheldCount %d, expected neither to be 0", first.NextIndex, first.WithheldCount)
	}
	requireEqual(t, "NextIndex", f.commitListPage(first.NextIndex, laggard, math.MaxUint64).NextIndex, 0)
	requireEqual(t, "the listed generations of a", f.countListedGenerations("a"), 0)
	requireEqual(t, "the listed generations of b", f.countListedGenerations("b"), 1)
	f.commitListPage(0, laggard, math.MaxUint64)
	requireEqual(t, "the listed generations of a", f.countListedGenerations("a"), reshareCount-1)
}
