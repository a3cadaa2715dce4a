//go:build linux

package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestEachAlertOfAnEventNotifiesAgainWhileItFires(t *testing.T) {
	program := os.Getenv("PROMETHEUS")
	if program == "" {
		t.Skip("set PROMETHEUS to the prometheus program")
	}
	ctx, s := t.Context(), scenario.NewDefault()
	s.Cluster.Operators, s.Adversaries = 33, []scenario.Adversary{{Behavior: cheat.InvalidShare, Operators: 2}}
	c, err := localcluster.Start(ctx, s, newClusterOptions(t))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, c.Stop()) })
	p, lifecycle := startPrometheus(t, program, c.Nodes, "[1h]"), newLifecycle(ctx, t, c)
	waitForNotifications := func(alertName string, expectedCount int, applyLoad func()) {
		lifecycle.waitUntil(func() error {
			if count := p.alertmanager.countNotifiedAlerts(alertName); count < expectedCount {
				applyLoad()
				return fmt.Errorf("%s has notified %d times, expected %d", alertName, count, expectedCount)
			}
			return nil
		})
	}
	createKey := func() *client.Key {
		return protocoltest.Require(c.Administrator.CreateKey(ctx, rand.Text(), client.CreateOptions{}))
	}
	var cheaters []*cluster.Node
	for _, node := range c.ListNodes(cluster.RoleOperator) {
		if c.IsFixedCheater(node.Name) {
			cheaters = append(cheaters, node)
		}
	}
	requireNoError(t, c.KillNodes(cheaters))
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	for index := range cheaters {
		requireNoError(t, c.RestartNodes(cheaters[index:index+1]))
		waitForNotifications("KeyforgeOperatorEjected", index+1, func() { createKey() })

		key := createKey()
		protocoltest.Require(c.Administrator.CloseKey(ctx, key.VaultID, key.PublicKey))
		waitForNotifications("KeyforgeVaultsClosing", index+1, func() {})

		protocoltest.Require(c.Administrator.EnrollCredentials(ctx, client.Enrollment{
			SpendingKey: client.NewPrivateKey(protocoltest.NewKey(fmt.Sprint("credential-", index)).GetSigner()),
			RecoveryKey: protocoltest.NewKey("recovery").GetSigner().Public()}))
		waitForNotifications("KeyforgeSpendingKeyPending", index+1, func() {})
	}
}
