package ledger_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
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
			ledger.ErrEpochInUse)
		report := f.scanForRepairs(6)
		requireEqual(t, "the proposed retirements", len(report.Retirements), 0)
		requireEqual(t, "the blocking keys", report.BlockingRetirement.Count, 1)
		for _, isRedundant := range []bool{false, true} {
			exemption := f.SignAction(ledgertest.NewExemption(f.GetView(), issueIndex))
			command := &ledger.Command{Record: record.Record{Time: exemption.Expiry, Body: exemption}}
			requireEqual(t, "IsRedundantAction", protocoltest.Require(f.GetView().IsRedundantAction(command)), isRedundant)
			f.CommitBody(exemption)
		}
		f.CommitBody(f.scanForRepairs(6).Retirements[0])
	}
}

func TestExemptionDoesNotCoverALaterRetirementAtVersion4(t *testing.T) {
	f, _, _ := retireAfterExemption(protocol.Version4)
	knownissue.Bug{Name: "exemption-skips-later-retirements"}.ExpectFailure(t, func() error {
		if retirements := f.scanForRepairs(6).Retirements; len(retirements) > 0 {
			f.CommitBody(retirements[0])
			return fmt.Errorf("operator %d is retired, although it holds a key", retirements[0].Operator)
		}
		return nil
	})
}
