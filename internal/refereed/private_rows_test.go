package refereed_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replication"
)

func TestHonestBackupPassesBeforeAndAfterTheReleaseOfRecoveryData(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == c.Genesis.Operators[0].SigningKey }
	c.CreateKeys(c.Leader, 1)
	for _, recoveryCount := range []int{1, 0} {
		c.WaitUntil("the ledger holds the expected recovery data", time.Minute, func() bool {
			return len(protocoltest.Require(c.Leader.GetView().ListRecoveryIndices(0, 2))) == recoveryCount
		})
		checker := ledger.NewPrivateRowChecker(c.Genesis)
		c.RequireSuccess(replication.ScanBackup(bytes.NewReader(c.TakeBackup()), c.Genesis.ComputeDigest(), checker.AddRow))
		var salts []byte
		c.RequireSuccess(c.Leader.GetView().ScanVaultSalts(func(pairs []byte) error {
			salts = append(salts, pairs...)
			return nil
		}))
		c.RequireSuccess(checker.CheckRows(salts))
		c.Intercept = nil
	}
}
