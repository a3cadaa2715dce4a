package closing_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestForgedReportsDoNotPreventAClosing(t *testing.T) {
	c := startClosing(t, time.Minute)
	forger := c.Followers[0].GetIdentityKey()
	// A forged copy follows each report, before the next replica's arrives.
	c.Intercept = func(m *refereetest.Message) {
		if report, isReport := m.Content.(*message.ClosingReport); isReport {
			m.Delay += time.Duration(report.Approval.Signer) * 10 * time.Millisecond
			if m.From == forger {
				report.Approval.Signature[40] ^= 1
				m.Delay++
			} else {
				c.SendMessage(forger, m.To, report)
			}
		}
	}
	c.waitForState(state.VaultClosed, 2*closingDelay)
}
