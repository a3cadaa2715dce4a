package referee_test

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestReplicaThatOmitsOrStallsOutcomesCostsNoShare(t *testing.T) {
	for name, isStalled := range map[string]bool{"omission": false, "stall": true} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			var liar signature.PublicKey
			c.Intercept = func(m *refereetest.Message) {
				batch, isBatch := m.Content.(*message.CertifiedOutcomeBatch)
				if !isBatch || m.To != c.Genesis.Operators[0].SigningKey {
					return
				}
				liar = cmp.Or(liar, m.From)
				if m.From == liar {
					batch.Claims = nil
					if isStalled {
						batch.Through = batch.Request.After
					}
				}
			}
			c.CreateKeys(c.Leader, 3)
			c.Loop.Advance(2 * time.Second)
			c.RequireEqual("the share count before the audit", int(c.Operators[0].GetStatus().ShareCount), 0)
			c.WaitUntil("the operator has every share", 20*time.Second, func() bool {
				return c.Operators[0].GetStatus().ShareCount == 3
			})
		})
	}
}

func TestAuditOfHonestReplicasRepeatsNoOutcome(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 70)
	c.Loop.Advance(25 * time.Second)
	fullCount, abbreviatedCount := countOutcomes(c, 70)
	c.RequireEqual("the count of sent outcomes", fullCount+abbreviatedCount, 70*len(c.Operators))
}

func TestLeaderCannotEjectAnOperatorOrRetireItsEpoch(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	victim := c.Genesis.Operators[0]
	forged := message.Registration{Membership: message.MembershipEjected, RetiredEpoch: math.MaxUint32}
	c.SendMessage(c.Leader.GetIdentityKey(), victim.SigningKey, &forged)
	c.Loop.Advance(50 * time.Millisecond)
	if status := c.Operators[0].GetStatus(); status.Membership != "active" || len(c.KeyFiles[victim.Name].Epochs) != 1 {
		t.Fatalf("status is %+v", status)
	}
}

func TestReplicasConfirmOnlyTrueSettlements(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	key := c.GetKey(c.Leader, "vault")
	other := key.Record.Headers[0]
	other.BodyDigest[0]++
	for statement, expectedCount := range map[message.Message]int{
		&message.LateHeader{SessionID: key.Session.ID, Header: key.Record.Headers[0]}: 1,
		&message.LateHeader{SessionID: key.Session.ID, Header: other}:                 0,
		&message.LateHeader{SessionID: key.Session.ID}:                                0,
		&message.EvidenceSettled{Culprit: c.Genesis.Operators[1].SigningKey}:          0,
	} {
		c.Sent = nil
		c.SendMessage(c.Genesis.Operators[0].SigningKey, c.Followers[0].GetIdentityKey(),
			&message.StatementQuery{Statement: message.Append(nil, statement)})
		c.Loop.Advance(100 * time.Millisecond)
		c.RequireEqual("the confirmation count", len(refereetest.ListSent[*message.StatementConfirmation](c)), expectedCount)
	}
}

func TestVaultKeepsItsKeyAndGetsOwnerApprovalsAfterTheUpgrade(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionJointCheck})
	owner := c.GetOwner("old")
	open := &record.Open{VaultHash: protocoltest.Require(c.Leader.GetView().ComputeVaultHash(owner)), Curve: group.Ed25519}
	// The ledger does not verify a key record of protocol version 2.
	for _, body := range []record.Body{open, &record.Issue{SessionID: open.DeriveSessionID(),
		Key: *protocoltest.NewCluster(4, 4, 3).NewSession(group.Ed25519).IssueUnanimous()}} {
		command := state.NewCommand(c.ReadWallClock(), body)
		command.Owner = &owner
		c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	}
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
	c.Loop.Advance(time.Second)
	for _, vaultID := range []string{"old", "new", "new"} {
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Followers[0], vaultID), time.Second))
	}
	c.RequireEqual("the key count", int(c.Leader.GetView().Counters.Keys), 2)

	tenant, liar := c.Genesis.Tenants[0], c.Genesis.Referees[0]
	c.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.OwnerResponse); isResponse && m.From == liar.Key {
			response.Signatures[0][0]++
		}
	}
	var approvals [][]protocol.Approval
	c.Replicas[2].ApproveOwners(tenant.Key, []string{"old"}, func(result [][]protocol.Approval, _ error) {
		approvals = result
	})
	c.WaitUntil("the owner is approved", time.Second, func() bool { return approvals != nil })
	claim := protocol.OwnerClaim{TenantKey: tenant.Key, Tenant: tenant.Name, VaultID: "old",
		Salt: protocol.DeriveVaultSalt(c.KeyFiles[liar.Name].DeriveVaultHashKey(), tenant.Name, "old")}
	c.RequireSuccess(protocol.VerifyApprovals(c.Genesis.Referees, protocol.OwnerQuorum,
		claim.ComputeDigest(c.Genesis.ClusterID), approvals[0]))
}

func TestRestartedReplicaSendsTheCertifiedAddress(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RequireSuccess(c.SubmitAction(&record.SetAddress{Node: c.Genesis.Coordinators[0].Name, Address: "127.0.0.1:1"}))
	c.Loop.Advance(time.Second)
	restarted := c.RestartReplica(c.Followers[0])
	restarted.HandleConnect(c.Genesis.Operators[0].SigningKey)
	c.Sent = nil
	c.Loop.Advance(5 * time.Second)
	if !slices.ContainsFunc(c.Sent, func(m *refereetest.Message) bool {
		return m.From == restarted.GetIdentityKey() && refereetest.HasType[*message.CertifiedAction](m)
	}) {
		t.Fatal("the replica sent no certified action")
	}
}

// An operator that has missed the record of a recovery would otherwise stop for a fork until the next broadcast.
func TestEachNewOutcomeStreamGetsTheCertifiedActionsOnce(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RequireSuccess(c.SubmitAction(&record.SetAddress{Node: c.Genesis.Coordinators[0].Name, Address: "127.0.0.1:1"}))
	c.Loop.Advance(time.Second)
	c.Sent = nil
	for _, streamID := range []uint64{1, 1, 3} {
		c.Followers[0].HandleMessage(c.Genesis.Operators[0].SigningKey,
			&message.CertifiedOutcomeRequest{OutcomeRequest: message.OutcomeRequest{StreamID: streamID}})
	}
	c.Loop.Advance(refereetest.NetworkDelay)
	c.RequireEqual("the number of certified actions", len(slices.DeleteFunc(c.Sent, func(m *refereetest.Message) bool {
		return !refereetest.HasType[*message.CertifiedAction](m)
	})), 2)
}
