package closing_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestDelayDoesNotAdvanceBeyondAnUncertifiedStep(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.WaitUntil("the delay runs", time.Second, func() bool { return c.getClosing().NextStep == 1 })
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }
	c.Loop.Advance(2 * closingDelay)
	c.RequireEqual("the next step", int(c.getClosing().NextStep), 1)
	c.Intercept = nil
	c.waitForState(state.VaultClosed, 2*closingDelay)
}
