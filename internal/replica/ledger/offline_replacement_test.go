package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A stored ledger of version 6 must replay with the same committees.
func TestOfflineReplacementIsSkippedOnlyAtTheThresholdOfVersion7(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version6, protocol.Version7} {
		for _, offlineHolderCount := range []int{1, 2} {
			f := newVersion3Fixture(ledgertest.NewCluster(15, 7, 5))
			f.selectVersion(version)
			members := f.commitUnsignedKey("vault").Members
			f.retireOperator(members[0].Operator, false)
			first := protocoltest.Require(f.GetView().PlanRepair(f.GetVault("vault"), members))[0]
			for _, absent := range append(slices.Clone(members[1:1+offlineHolderCount]), first) {
				f.CommitBody(f.newObservedTransition(absent.Operator, record.AvailabilityOffline))
			}
			opened := f.commitOpen("vault").Members
			requireMembers(t, opened[1:], members[1:])
			requireEqual(t, fmt.Sprintf("the skip at version %d with %d offline holders", version, offlineHolderCount),
				opened[0] != first, version == protocol.Version7 && offlineHolderCount == 2)
		}
	}
}
