package referee_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestStatusNamesARetiringOperatorWhileItIsOffline(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5, Settings: machine.Settings{RepairRate: 1}})
	createGenerations(c, 40, 1)
	operator := c.Genesis.Operators[0]
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: operator.Name}))
	isNamed := func() bool {
		return strings.Contains(fmt.Sprint(c.Leader.GetStatus().Problems), "1 retiring operator is offline: "+operator.Name)
	}
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == operator.SigningKey || m.To == operator.SigningKey
	}
	c.WaitUntil("the status names the operator", 10*time.Second, isNamed)
	c.Intercept = nil
	c.WaitUntil("the problem has ended", time.Minute, func() bool { return !isNamed() })
}

func TestStalledRepairIsNotReportedAsRunning(t *testing.T) {
	c := retireBesideAbsentOperators(t, 7, 8, 9)
	hasProblem := func(text string) bool { return strings.Contains(fmt.Sprint(c.Leader.GetStatus().Problems), text) }
	c.WaitUntil("the repair is running", 10*time.Second, func() bool { return hasProblem("repair is running") })
	c.Loop.Advance(2 * time.Minute)
	if hasProblem("repair is running") || !hasProblem("repair has stalled") {
		t.Errorf("the problems are %v, expected a stalled repair", c.Leader.GetStatus().Problems)
	}
	disconnectOperators(c, record.AvailabilityOffline, 1, 2)
	waitForMovedKeys(c)
	c.WaitUntil("the problem has ended", time.Minute, func() bool { return !hasProblem("repair has stalled") })
}
