package closing_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
)

func TestForgedReportsDoNotPreventAClosing(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.Intercept = func(m *refereetest.Message) {
		if report, isReport := m.Content.(*message.ClosingReport); isReport && m.From == c.Followers[0].GetIdentityKey() {
			report.Approval.Signature[40] ^= 1
		} else if isReport {
			m.Delay = 500 * time.Millisecond // The forged report arrives first.
		}
	}
	c.waitForState(ledger.VaultClosed, 2*closingDelay)
}
