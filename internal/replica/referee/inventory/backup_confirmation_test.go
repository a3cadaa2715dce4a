package inventory_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestErasureWaitsUntilAQuorumHasStoredTheBackupRecord(t *testing.T) {
	const operatorCount = 8
	f := startFixture(t, refereetest.Options{OperatorCount: operatorCount})
	f.createKey("vault")
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(30 * time.Second)
	f.withholdRecords(operatorCount / 2)
	f.TakeBackup()
	f.Loop.Advance(time.Minute)
	if !f.HasEpochs(1, 2) {
		t.Fatal("an operator has erased epoch 1, although only half of the pool has stored the backup record")
	}
	if problems := f.Leader.GetStatus().Problems; !slices.ContainsFunc(problems, func(p status.Problem) bool {
		return strings.Contains(p.Description, "until a quorum of operators")
	}) {
		t.Fatalf("the problems are %+v, expected the missing quorum", problems)
	}
	f.withholdRecords(operatorCount/2 - 1)
	f.WaitUntil("epoch 1 is erased", time.Minute, func() bool { return f.HasEpochs(2) })
}
