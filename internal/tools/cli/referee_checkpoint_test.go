package cli

import (
	"fmt"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestRecoveryChoosesOnlyALedgerThatExtendsAllOthers(t *testing.T) {
	newView := func(auditors ...string) *ledger.View {
		f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
		for _, name := range auditors {
			f.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty(name)})
		}
		return f.GetView()
	}
	backup, extension, fork := newView("a"), newView("a", "b"), newView("c", "d", "e")
	for _, test := range []struct {
		views            []*ledger.View
		source, expected string
	}{
		{[]*ledger.View{backup, extension, newView()}, "", "name:referee-1 "},
		{[]*ledger.View{backup, extension, fork}, "", "referee-2 does not extend that of referee-1"},
		{[]*ledger.View{backup, extension, fork}, "referee-0", "name:referee-0 "},
		{[]*ledger.View{backup}, "unknown", "expected the name of a replica"},
	} {
		statuses := make(map[int]*keyforgev1.GetStatusResponse)
		for endpoint, view := range test.views {
			statuses[endpoint] = &keyforgev1.GetStatusResponse{Replica: fmt.Sprint("referee-", endpoint),
				LedgerSize: view.Size, LedgerRoot: view.ComputeCheckpoint().Root.String()}
		}
		chosen, err := selectLedger(statuses, test.source, func(endpoint int, prefixSize uint64) ([]byte, error) {
			return test.views[endpoint].ProveConsistency(prefixSize)
		})
		if actual := fmt.Sprintf("%+v %v", chosen, err); !strings.Contains(actual, test.expected) {
			t.Errorf("the result is %s, expected %q", actual, test.expected)
		}
	}
}
