package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// retireAfterExemption retires one holder of a key with an exemption, and then starts the retirement of the second.
func retireAfterExemption(version protocol.Version) (f fixture, issueIndex uint64, second protocol.OperatorID) {
	f = newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	key := f.commitUnsignedKey("vault")
	f.CommitAction(&record.SetProtocolVersion{Version: version})
	f.retireOperator(key.Members[0].Operator, false)
	f.CommitAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
	f.CommitBody(f.scanForRepairs(6).Retirements[0])
	f.retireOperator(key.Members[1].Operator, false)
	return f, key.CloseIndex, key.Members[1].Operator
}

func TestExemptionDoesNotCoverALaterRetirement(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		f, issueIndex, operator := retireAfterExemption(version)
		if version < protocol.Version5 {
			f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
		}
		f.requireRejection(t, &record.CompleteRetirement{Operator: operator, ScanSize: f.GetView().Size},
			state.ErrEpochInUse)
		report := f.scanForRepairs(6)
		requireEqual(t, "the proposed retirements", len(report.Retirements), 0)
		requireEqual(t, "the blocking keys", report.BlockingRetirement.Count, 1)
		for _, isRedundant := range []bool{false, true} {
			exemption := f.SignAction(ledgertest.NewExemption(f.GetView(), issueIndex))
			command := &state.Command{Record: record.Record{Time: exemption.Expiry, Body: exemption}}
			requireEqual(t, "IsRedundantAction", protocoltest.Require(f.GetView().IsRedundantAction(command)), isRedundant)
			f.CommitBody(exemption)
		}
		f.CommitBody(f.scanForRepairs(6).Retirements[0])
	}
}

// A stored ledger replays by the rules of its own version.
func TestExemptionCoversALaterRetirementOnlyAtVersion4(t *testing.T) {
	f, _, _ := retireAfterExemption(protocol.Version4)
	f.CommitBody(f.scanForRepairs(6).Retirements[0])
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version6} {
		f, _, operator := retireAfterExemption(version)
		if version != protocol.Version6 {
			f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
		}
		f.requireRejection(t, &record.CompleteRetirement{Operator: operator, ScanSize: f.GetView().Size},
			state.ErrEpochInUse)
	}
}

// The selection of version 5 limits the first exemption, so a recovery needs the record of the second.
func TestExemptionOfALaterRetirementIsNotRedundantAtVersion4(t *testing.T) {
	f, issueIndex, _ := retireAfterExemption(protocol.Version4)
	for _, isRedundant := range []bool{false, true} {
		exemption := f.SignAction(ledgertest.NewExemption(f.GetView(), issueIndex))
		command := state.NewCommand(ledgertest.Now, exemption)
		requireEqual(t, "IsRedundantAction", protocoltest.Require(f.GetView().IsRedundantAction(command)), isRedundant)
		f.CommitBody(exemption)
	}
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	requireEqual(t, "the count of proposed retirements", len(f.scanForRepairs(6).Retirements), 1)
}

// commitLateExemption signs an exemption during the retirement of one holder, and commits it during that of a second.
func commitLateExemption(t *testing.T, hasEarlierExemption bool) {
	f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	key := f.commitUnsignedKey("vault")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	first, second := key.Members[0].Operator, key.Members[1].Operator
	f.retireOperator(first, false)
	if hasEarlierExemption {
		f.CommitAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
	}
	late := f.SignAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
	f.retireOperator(second, false)
	f.CommitBody(f.signRedraw(ledgertest.Tenant, key, 0)) // It has a row among the actions.
	requireEqual(t, "IsRedundantAction",
		protocoltest.Require(f.GetView().IsRedundantAction(state.NewCommand(ledgertest.Now, late))), hasEarlierExemption)
	f.CommitBody(late)
	f.requireRejection(t, &record.CompleteRetirement{Operator: second, ScanSize: f.GetView().Size}, state.ErrEpochInUse)
	retirements := f.scanForRepairs(6).Retirements
	requireEqual(t, "the count of proposed retirements", len(retirements), 1)
	requireEqual(t, "the operator of the proposed retirement", retirements[0].Operator, first)
	f.CommitBody(retirements[0])
}

func TestExemptionDoesNotCoverARetirementAfterItsCheckpoint(t *testing.T) {
	t.Run("late", func(t *testing.T) { commitLateExemption(t, false) })
	t.Run("repeated", func(t *testing.T) { commitLateExemption(t, true) })
}

func TestLateExemptionDoesNotNarrowAnother(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	key := f.commitUnsignedKey("vault")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	f.retireOperator(key.Members[0].Operator, false)
	late := ledgertest.NewExemption(f.GetView(), key.CloseIndex)
	f.retireOperator(key.Members[1].Operator, false)
	f.CommitAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
	f.CommitAction(late)
	requireEqual(t, "the count of proposed retirements", len(f.scanForRepairs(6).Retirements), 2)
}

func TestExemptionStillCoversItsRetirementAfterTheSelectionOfVersion5(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version3, protocol.Version4} {
		f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
		key := f.commitUnsignedKey("vault")
		f.CommitAction(&record.SetProtocolVersion{Version: version})
		f.retireOperator(key.Members[0].Operator, false)
		f.CommitAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
		f.retireOperator(key.Members[1].Operator, false)
		f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
		retirements := f.scanForRepairs(6).Retirements
		requireEqual(t, "the count of proposed retirements", len(retirements), 1)
		requireEqual(t, "the operator of the proposed retirement", retirements[0].Operator, key.Members[0].Operator)
		f.CommitBody(retirements[0])
	}
}

func TestExemptionThatCoversNoHolderIsRefused(t *testing.T) {
	f := newVersion3Fixture(ledgertest.NewCluster(10, 7, 5))
	superseded, key := f.commitUnsignedKey("vault"), f.commitUnsignedKey("vault")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	requireCheckResult := func(exemption record.Action, expected error) {
		t.Helper()
		err := f.GetView().CheckCommand(state.NewCommand(ledgertest.Now, f.SignAction(exemption)))
		if !errors.Is(err, expected) {
			t.Fatalf("CheckCommand returns %v, expected %v", err, expected)
		}
	}
	early := ledgertest.NewExemption(f.GetView(), key.CloseIndex)
	requireCheckResult(early, state.ErrInvalid)
	requireCheckResult(ledgertest.NewExemption(f.GetView(), superseded.CloseIndex), nil)
	f.retireOperator(key.Members[0].Operator, false)
	requireCheckResult(early, state.ErrInvalid)
	f.CommitAction(ledgertest.NewExemption(f.GetView(), key.CloseIndex))
	f.CommitBody(f.scanForRepairs(6).Retirements[0])
	requireCheckResult(ledgertest.NewExemption(f.GetView(), key.CloseIndex), nil)
}
