package recovery_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The operators start for the first time, and the responses with their first positions arrive only until the first
// piece is sent.
func TestNewClusterWitnessesNothingBeforeItCanBeRestored(t *testing.T) {
	c := &cluster{Cluster: refereetest.StartCluster(t,
		refereetest.Options{CommitteeSize: 7, Threshold: 5, StoppedOperatorCount: 7})}
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.LedgerSizeResponse](m) }
	for _, admitted := range c.Genesis.Operators {
		c.StartOperator(admitted.Name)
	}
	c.Loop.Advance(5 * time.Second)
	if len(refereetest.ListSent[*message.LedgerSizeResponse](c.Cluster)) == 0 {
		t.Fatal("no first position was dropped")
	}
	c.RequireEqual("the piece count", len(refereetest.ListSent[*message.SegmentPiece](c.Cluster)), 0)

	hasSentPiece := false
	c.Intercept = func(m *refereetest.Message) {
		hasSentPiece = hasSentPiece || refereetest.HasType[*message.SegmentPiece](m)
		m.IsDropped = hasSentPiece && refereetest.HasType[*message.LedgerSizeResponse](m)
	}
	c.Loop.Advance(5 * time.Second)
	c.CreateKeys(c.Leader, 1)
	c.certifyLedger()
	c.requireMarker(c.restoreBackup())
}
