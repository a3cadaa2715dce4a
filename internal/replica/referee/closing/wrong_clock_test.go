package closing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestLeaderWithAFastClockReopensButStartsNoClosing(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.ReplicaClockOffsets[slices.Index(c.Replicas, c.Leader)] = 2 * time.Hour
	submitRequest := func(isReopening bool) (result error) {
		isFinished := false
		request := ledgertest.NewClosingRequest(c.Leader.GetView(), c.key.Record.PublicKey, c.Genesis.Tenants[0].Name,
			isReopening, c.ReadWallClock().Add(time.Minute))
		c.Leader.SubmitTenantRecord(request, func(_ uint64, err error) { isFinished, result = true, err })
		c.WaitUntil("the request finishes", time.Second, func() bool { return isFinished })
		return result
	}
	c.RequireSuccess(submitRequest(true))
	c.RequireRefusal(submitRequest(false), refusal.InProgress)
}

func TestLeaderWithAFastClockDatesNoClosingStep(t *testing.T) {
	c := startClosing(t, time.Minute)
	index := slices.Index(c.Replicas, c.Leader)
	c.Intercept = func(m *refereetest.Message) {
		if report, isReport := m.Content.(*message.ClosingReport); isReport && report.Step.Number > 0 {
			c.ReplicaClockOffsets[index] = 2 * time.Hour
		}
	}
	var misdated error
	c.WaitUntil("the vault is closed", 2*closingDelay, func() bool {
		closing := c.getClosing()
		if closing.ChangeTime.ToTime().After(c.ReadWallClock()) {
			misdated = fmt.Errorf("ChangeTime is %s at %s", closing.ChangeTime, c.ReadWallClock())
		}
		return closing.State == state.VaultClosed
	})
	c.RequireSuccess(misdated)
}

func TestLeaderWithoutClockSamplesRecordsNoClosingStep(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.ClockSample](m) }
	c.Loop.Advance(4 * time.Second) // The samples expire.
	nextStep := c.getClosing().NextStep
	c.Loop.Advance(closingDelay)
	c.RequireEqual("the next step", int(c.getClosing().NextStep), int(nextStep))
	c.Intercept = nil
	c.waitForState(state.VaultClosed, 2*closingDelay)
}
