package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// A reinstated Retire is rejected if the restored ledger lacks the first epoch of one of the remaining operators.
func TestFirstEpochOfAGenesisOperatorIsRetainedOnlyAfterTheFirstKey(t *testing.T) {
	cluster := ledgertest.NewCluster(5, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version4
	operators := cluster.Operators
	cluster.Operators = operators[:4]
	f := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
	f.IssueKey("vault", group.Ed25519)
	requireEqual(t, "the end index after four first epochs", f.GetView().GetRetentionEndIndex(), 0)

	cluster.Operators = operators
	firstIndex := f.CommitBody(f.newRegistration(4, 1)).Index
	requireEqual(t, "the end index after the fifth", f.GetView().GetRetentionEndIndex(), firstIndex+1)
}

func TestOperatorsCopyNoFirstEpochButEachAction(t *testing.T) {
	cluster := ledgertest.NewCluster(5, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.LatestVersion
	operators := cluster.Operators
	cluster.Operators = operators[:4]
	f := fixture{ledgertest.NewFixture(cluster, kvtest.NewMemory())}
	f.IssueKey("vault", group.Ed25519)
	cluster.Operators = operators
	f.CommitBody(f.newRegistration(4, 1))
	requireEqual(t, "the end index after a first epoch", f.GetView().GetRetentionEndIndex(), 0)
	actionIndex := f.CommitBody(f.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})).Index
	requireEqual(t, "the end index after an action", f.GetView().GetRetentionEndIndex(), actionIndex+1)
}
