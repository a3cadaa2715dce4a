package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/validity"
	"github.com/fuller-keyforge/keyforge/internal/wire"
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
