package recovery_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The reader waits its whole timeout for three absent witnesses, and requests the first piece only then.
func TestWaitForAbsentWitnessesLeavesTimeForThePieces(t *testing.T) {
	c := startCluster(t)
	c.Intercept = func(m *refereetest.Message) {
		if index := c.findOperator(m.From); index >= 0 && index < 3 {
			m.IsDropped = true
		} else if refereetest.HasType[*message.PieceChunk](m) {
			m.Delay = time.Second
		}
	}
	marker, err := c.restoreBackup()
	c.requireRefusal(marker, err, "4 of 7 witnesses can show")
	if marker.Ledger.Size < c.certified.Size {
		t.Fatalf("the refused ledger has %d entries, expected all %d certified ones", marker.Ledger.Size, c.certified.Size)
	}
}
