package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestReplacingTheVRFKeyFailsNoRequestInAnyPhase(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for round := range 12 {
		vaultIDs := []string{fmt.Sprint("direct-", round), fmt.Sprint("relayed-", round)}
		var calls []*refereetest.Call
		// The requests start before, during and after the change.
		c.Loop.Schedule(time.Duration(round)*time.Millisecond, func() {
			calls = append(calls, c.StartCreate(c.Leader, vaultIDs[0]), c.StartCreate(c.Followers[0], vaultIDs[1]))
			if round > 0 {
				calls = append(calls, c.StartReshare(c.Followers[1], fmt.Sprint("direct-", round-1), 0))
			}
		})
		c.Loop.Advance(8 * time.Millisecond)
		change := ledgertest.NewVRFKeyChange(c.Leader.GetView().GetAuthority(), fmt.Sprint("vrf-", round))
		c.RequireSuccess(c.SubmitAction(change))
		c.Loop.Advance(4 * time.Millisecond)
		for _, call := range calls {
			c.RequireSuccess(c.WaitForCall(call, time.Second))
		}
		for _, vaultID := range vaultIDs {
			key, view := c.GetKey(c.Leader, vaultID), c.Leader.GetView()
			authority := view.GetAuthorityAt(key.Descriptor.OpenIndex)
			open := protocoltest.Require(view.GetRecord(key.Descriptor.OpenIndex)).Body.(*record.Open)
			session := protocoltest.Require(protocol.NewSession(key.Descriptor))
			c.RequireSuccess(errors.Join(open.VerifyDraw(authority), session.VerifyKeyRecord(key.Record, authority.VRFKey)))
		}
	}
	c.RequireEqual("the number of aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 0)
	c.Loop.Advance(time.Second)
	for name, tracker := range c.Authorities {
		c.RequireEqual("the authority number of "+name, int(tracker.GetAuthority().Number), 12)
	}
}

func TestLeaderCommitsChangesThatItsLedgerLacks(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	authority := c.Genesis.GetAuthority()
	for _, name := range []string{"dana", "erin"} {
		signed := ledgertest.SignCurrentAction(authority, ledgertest.NewAdministratorChange(authority, name))
		authority = protocoltest.Require(validity.ExtendAuthority(authority, wire.Encode(signed)))
	}
	for _, tracker := range c.Authorities {
		tracker.AdvanceTo(authority)
	}
	c.RestartReplica(c.Leader)
	c.WaitUntil("the ledger has both changes", 10*time.Second, func() bool {
		return c.Followers[0].GetView().GetAuthority().Extends(authority)
	})
}

// A replaced replica may have approved a running reshare, or verified a key whose record is not committed yet.
func TestReplacingAReplicaKeyStallsNoOpenSession(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		// Members then learn the change before they receive the descriptor.
		if _, isAssignment := m.Content.(*message.Assignment); isAssignment {
			m.Delay = 10 * time.Millisecond
		}
	}
	for round := range 48 {
		vaultID, keyName := fmt.Sprint("vault-", round), fmt.Sprint("key-", round)
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), time.Second))
		calls := []*refereetest.Call{c.StartReshare(c.Leader, vaultID, 0), c.StartCreate(c.Leader, keyName)}
		c.Loop.Advance(time.Duration(round/2) * time.Millisecond)
		replica := c.Followers[round%2]
		node := c.Genesis.Referees[slices.Index(c.Replicas, replica)]
		node.Key = ledgertest.NewParty(keyName).Key
		c.RequireSuccess(c.SubmitAction(ledgertest.NewVRFKeyChange(c.Leader.GetView().GetAuthority(), "vrf-"+keyName, node)))
		for _, call := range calls {
			c.RequireSuccess(c.WaitForCall(call, 2*time.Second))
		}
		c.KeyFiles[node.Name].SigningKey = protocoltest.NewKey(keyName)
		c.RestartReplica(replica)
		c.Loop.Advance(3 * time.Second)
		c.WaitForLeader()
	}
}

func signVRFKeyChange(c *refereetest.Cluster, name string) *message.AuthorityChanges {
	authority := c.Genesis.GetAuthority()
	signed := ledgertest.SignCurrentAction(authority, ledgertest.NewVRFKeyChange(authority, name))
	return &message.AuthorityChanges{Changes: [][]byte{wire.Encode(signed)}}
}

func requireAuthorityEverywhere(c *refereetest.Cluster, number int) {
	c.Helper()
	c.RequireEqual("the ledger's authority number", int(c.Leader.GetView().GetAuthority().Number), number)
	for name, tracker := range c.Authorities {
		if !tracker.GetAuthority().Extends(c.Leader.GetView().GetAuthority()) {
			c.Errorf("%s does not follow the ledger's authority", name)
		}
	}
}

func TestChangeThatOneOperatorReceivesReachesTheLedger(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SendMessage(c.Followers[0].GetIdentityKey(), c.Genesis.Operators[0].SigningKey, signVRFKeyChange(c, "withheld"))
	c.Loop.Advance(time.Second)
	c.RequireSuccess(c.SubmitAction(ledgertest.NewAdministratorChange(c.Leader.GetView().GetAuthority(), "dana")))
	c.Loop.Advance(time.Second)
	requireAuthorityEverywhere(c, 2)
}

func hasProblem(n *referee.Node, text string) bool {
	return slices.ContainsFunc(n.GetStatus().Problems, func(problem status.Problem) bool {
		return strings.Contains(problem.Description, text)
	})
}

// The API adds a change to the tracker of the replica that an administrator calls.
func TestChangeThatTheLeaderIgnoresReachesEveryNode(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	leader := c.Leader
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == leader.GetIdentityKey() && refereetest.HasType[*message.AuthorityChanges](m)
	}
	validity.LearnAuthority(c.Authorities[c.Followers[0].GetStatus().Name], signVRFKeyChange(c, "vrf").Changes)
	c.Loop.Advance(6 * time.Second)
	c.RequireEqual("an operator's authority number",
		int(c.Authorities[c.Genesis.Operators[0].Name].GetAuthority().Number), 1)
	if !hasProblem(c.Followers[1], "lacks authority change 1") {
		t.Errorf("the problems are %v, expected the uncommitted change", c.Followers[1].GetStatus().Problems)
	}
	leader.Stop()
	c.WaitForLeader()
	c.Loop.Advance(time.Second)
	c.RequireEqual("the ledger's authority number", int(c.Leader.GetView().GetAuthority().Number), 1)
}

func TestConflictingChangeIsAProblem(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	operatorKey, withheld := c.Genesis.Operators[0].SigningKey, signVRFKeyChange(c, "first-attempt")
	c.Intercept = func(m *refereetest.Message) {
		if m.From == operatorKey && refereetest.HasType[*message.AuthorityChanges](m) {
			m.Delay = time.Second
		}
	}
	c.SendMessage(c.Followers[0].GetIdentityKey(), operatorKey, withheld)
	c.RequireSuccess(c.SubmitAction(ledgertest.NewVRFKeyChange(c.Genesis.GetAuthority(), "second-attempt")))

	forged := &record.SignedAction{Action: ledgertest.NewVRFKeyChange(c.Genesis.GetAuthority(), "unsigned")}
	c.SendMessage(c.Followers[0].GetIdentityKey(), c.Leader.GetIdentityKey(),
		&message.AuthorityChanges{Changes: [][]byte{wire.Encode(forged)}})
	c.Loop.Advance(100 * time.Millisecond)
	const description = "two different authority changes with number 1"
	if hasProblem(c.Leader, description) {
		t.Fatal("an unsigned change counts as a conflict")
	}
	c.Loop.Advance(time.Second)
	if warnings := c.Operators[0].GetStatus().Warnings; !hasProblem(c.Leader, description) ||
		!strings.Contains(strings.Join(warnings, " "), description) {
		t.Fatalf("the problems are %v and the warnings %v, expected the conflict", c.Leader.GetStatus().Problems, warnings)
	}
}

func TestOperatorLearnsAChangeWhoseAnnouncementsWereDropped(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	operator := c.Genesis.Operators[0]
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == operator.SigningKey && refereetest.HasType[*message.AuthorityChanges](m)
	}
	c.RequireSuccess(c.SubmitAction(ledgertest.NewAdministratorChange(c.Genesis.GetAuthority(), "dana")))
	c.Loop.Advance(10 * time.Second)
	c.Intercept = nil
	c.WaitUntil("the operator knows the change", 10*time.Second, func() bool {
		return c.Authorities[operator.Name].GetAuthority().Number == 1
	})
}

func TestWorkerLearnsAChangeWhoseAnnouncementsWereDropped(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	worker, droppedCount := c.AddWorker(0, "worker"), 0
	c.Loop.Advance(3 * time.Second)
	c.Intercept = func(m *refereetest.Message) {
		if m.IsDropped = m.To == worker && refereetest.HasType[*message.AuthorityChanges](m); m.IsDropped {
			droppedCount++
		}
	}
	c.RequireSuccess(c.SubmitAction(ledgertest.NewAdministratorChange(c.Genesis.GetAuthority(), "dana")))
	c.Loop.Advance(10 * time.Second)
	if number := c.Authorities["worker"].GetAuthority().Number; droppedCount == 0 || number != 0 {
		t.Fatalf("the worker knows change %d after %d dropped messages, expected none after some", number, droppedCount)
	}
	c.Intercept = nil
	c.WaitUntil("the worker knows the change", 10*time.Second, func() bool {
		return c.Authorities["worker"].GetAuthority().Number == 1
	})
}

func TestOperatorsThatCopyAChangeFollowItWithoutItsAnnouncement(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.AuthorityChanges](m) }
	c.RequireSuccess(c.SubmitAction(ledgertest.NewVRFKeyChange(c.Leader.GetView().GetAuthority(), "vrf")))
	c.Loop.Advance(2 * time.Second)
	for _, operator := range c.Genesis.Operators {
		c.RequireEqual("the authority number of "+operator.Name, int(c.Authorities[operator.Name].GetAuthority().Number), 1)
	}
}
