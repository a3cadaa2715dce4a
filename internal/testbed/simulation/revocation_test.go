package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// returnMachinesOfRemovedAdministrator replaces an administrator after a recovery, and then has the lost machines
// commit an action of the removed one. With rollsBackPool, every operator first returns to its disk from before the
// fence, which is outside the fault model. It returns the first violation.
func returnMachinesOfRemovedAdministrator(t *testing.T, rollsBackPool bool) (violation error) {
	s := newHonestSimulation(t)
	s.requirePromises(t)
	defer func() {
		if cause := recover(); cause != nil && s.result.Violation == nil {
			panic(cause)
		}
		violation = s.result.Violation
	}()
	r := &recoveryRun{simulation: s}
	var poolDisks []disk
	for _, n := range s.operators {
		poolDisks = append(poolDisks, n.disk.cloneStores())
	}
	s.isSimple, s.isRecovering, r.machines = true, true, s.saveMachines()
	s.destroyReplicas(0)
	r.recoverWithoutFaults()
	r.finishRecovery()
	s.replaceAdministrator()
	s.advanceBy(misuseDuration)
	if len(s.revoked.quorums) != 1 {
		t.Fatalf("%d quorums are replaced, expected 1", len(s.revoked.quorums))
	}

	for _, n := range s.nodes { // Any node that knows of the replacement would tell the lost machines.
		s.crashNode(n)
		n.authority = protocol.NewAuthorityTracker(s.genesis)
	}
	for index, n := range s.operators {
		if rollsBackPool {
			n.disk = poolDisks[index]
		}
		s.startNode(n)
	}
	for index, n := range s.referees {
		n.machineState = machineState{disk: r.machines[index].disk, hasOtherLedger: true}
		s.startNode(n)
	}
	hasCommitted := func(n *node) bool {
		return n.process != nil &&
			n.process.getView().Registry.HasRole(ledgertest.NewParty("intruder").Key, state.RoleAuditor)
	}
	for range 20 {
		s.outputs = nil // Their conflict would be reported first.
		for _, n := range s.referees {
			if p := n.process; p != nil && p.referee.IsLeading() {
				p.Schedule(0, func() { s.presentRevokedCredentials(p) })
			}
		}
		s.advanceBy(time.Second)
	}
	if !slices.ContainsFunc(s.referees, hasCommitted) {
		t.Fatal("no lost machine has committed the action")
	}
	return nil
}

func TestCheckAllowsALostMachineToCommitAnActionWithoutAResponse(t *testing.T) {
	if err := returnMachinesOfRemovedAdministrator(t, false); err != nil {
		t.Error(err)
	}
}

func TestCheckDetectsALostMachineThatRespondsToARemovedAdministrator(t *testing.T) {
	const expectedError = "accepted an action of the removed"
	if err := returnMachinesOfRemovedAdministrator(t, true); err == nil || !strings.Contains(err.Error(), expectedError) {
		t.Errorf("violation is %v, expected %q", err, expectedError)
	}
}
