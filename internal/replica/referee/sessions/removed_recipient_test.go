package sessions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// forgeReshare returns a reshare of key to a committee with recipient, which three replicas approve.
func forgeReshare(
	c *refereetest.Cluster, key *query.Key, recipient protocol.OperatorID, openIndex uint64,
) *protocol.SignedDescriptor {
	view := c.Leader.GetView()
	generation := protocoltest.Require(view.GetVault(key.Session.VaultHash)).GetCurrentGeneration()
	session := *protocoltest.Require(view.GetSession(generation.OpenIndex))
	session.ID, session.OpenIndex = protocol.DeriveSessionID(session.VaultHash, 1, uint32(openIndex)), openIndex
	session.Generation, session.Previous, session.Branch = 1, generation, view.GetLatestRecovery().GetBranchID()
	session.Members = append(slices.Clone(session.Members[1:]), record.EpochID{Operator: recipient, Epoch: 1})
	signed := &protocol.SignedDescriptor{Descriptor: *protocoltest.Require(view.GetDescriptor(&session)),
		Credentials: protocol.EncodeCredentials(protocoltest.Require(view.ListCredentials(session.Members)))}
	digest := protocol.ComputeApprovalDigest(signed.Descriptor.ComputeContext())
	for index, replica := range c.Genesis.Referees[:protocol.ReshareQuorum] {
		signed.Approvals = append(signed.Approvals,
			protocol.Approval{Signer: uint8(index), Signature: protocoltest.NewKey(replica.Name).Sign(digest)})
	}
	return signed
}

func countDealings(c *refereetest.Cluster, key *query.Key, reshare *protocol.SignedDescriptor) int {
	c.Sent = nil
	for _, holder := range key.Descriptor.Members {
		c.SendMessage(c.Leader.GetIdentityKey(), holder.SigningKey, &message.DealRequest{Signed: reshare})
	}
	c.Loop.Advance(time.Second)
	return len(refereetest.ListSent[*message.DealResponse](c))
}

func TestHoldersRefuseAReshareToARemovedOperator(t *testing.T) {
	for _, status := range []state.Status{state.StatusRetired, state.StatusEjected} {
		t.Run(status.String(), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
			key := c.GetKey(c.Leader, "vault")
			earlyIndex := c.Leader.GetView().Size - 1
			id := findNonMember(key)
			if removed := c.Genesis.Operators[id]; status == state.StatusRetired {
				c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: removed.Name, Immediate: true}))
			} else {
				descriptor := *key.Descriptor
				descriptor.Members = forgeReshare(c, key, id, earlyIndex).Descriptor.Members
				session := protocoltest.Require(protocol.NewSession(&descriptor))
				header := protocol.Header{Dealer: protocol.FindIndex(session.Members, removed.SigningKey),
					BodyDigest: protocol.ComputeBodyDigest(nil)}
				header.Signature = protocoltest.NewKey(removed.Name).Sign(session.ComputeHeaderDigest(&header))
				c.SendMessage(key.Descriptor.Members[0].SigningKey, c.Leader.GetIdentityKey(), &message.EvidenceSubmission{
					Culprit: removed.SigningKey, Evidence: *session.NewDealingEvidence(&protocol.Dealing{Header: header})})
			}
			c.Loop.Advance(10 * time.Second)
			c.RequireEqual("the status", int(c.Leader.GetView().Registry.Operators[id].Status), int(status))
			c.RequireEqual("the dealing count", countDealings(c, key, forgeReshare(c, key, id, c.Leader.GetView().Size)), 0)
			c.RequireEqual("the dealing count of an earlier reshare",
				countDealings(c, key, forgeReshare(c, key, id, earlyIndex)), len(key.Descriptor.Members))
			c.Loop.Advance(10 * time.Minute)
			backdated := forgeReshare(c, key, id, earlyIndex-1)
			c.RequireEqual("the dealing count after the grace period", countDealings(c, key, backdated), 0)
			for _, holder := range key.Session.Members {
				c.RestartOperator(holder.Operator)
			}
			c.Loop.Advance(10 * time.Second)
			c.RequireEqual("the dealing count after a restart", countDealings(c, key, backdated), 0)
			for _, holder := range key.Session.Members {
				c.DeleteOperatorRow(holder.Operator, "Retention/removals")
				c.RestartOperator(holder.Operator)
			}
			c.Loop.Advance(10 * time.Second)
			c.RequireEqual("the dealing count after an upgrade",
				countDealings(c, key, forgeReshare(c, key, id, c.Leader.GetView().Size)), 0)
			c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 10*time.Second))
		})
	}
}

func TestHoldersRefuseAReshareToEachOperatorOfAJointRetirement(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 6})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	key := c.GetKey(c.Leader, "vault")
	var ids []protocol.OperatorID
	var names []string
	for _, operator := range c.Leader.GetView().Registry.Operators {
		if state.FindMember(key.Session.Members, operator.ID) == 0 {
			ids, names = append(ids, operator.ID), append(names, operator.Name)
		}
	}
	c.RequireEqual("the count of other operators", len(ids), 2)
	c.RequireSuccess(c.SubmitAction(record.NewRetirement(names, true)))
	c.Loop.Advance(10 * time.Second)
	for _, id := range ids {
		c.RequireEqual("the dealing count", countDealings(c, key, forgeReshare(c, key, id, c.Leader.GetView().Size)), 0)
	}
}

func TestLostRetirementDoesNotBlockReshares(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	backup, id := c.TakeBackup(), c.GetKey(c.Leader, "vault").Session.Members[0].Operator
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[id].Name}))
	c.Loop.Advance(time.Second)
	c.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage && protocol.ContainsParty(c.Genesis.Referees, m.To) {
			page.Entries = nil
		}
	}
	c.RestoreBackup(backup)
	c.AcceptLoss()
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 10*time.Second))
	c.RequireEqual("the first member", int(c.GetKey(c.Leader, "vault").Session.Members[0].Operator), int(id))
}

// The restart ends the holders' grace period while the reshare is open.
func TestRefusedReshareIsRepeatedWithoutTheRemovedMember(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	members := c.GetKey(c.Leader, "vault").Session.Members
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
	call := c.StartReshare(c.Leader, "vault", 0)
	c.Loop.Advance(50 * time.Millisecond)
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[members[0].Operator].Name}))
	c.Loop.Advance(200 * time.Millisecond)
	for _, holder := range members {
		c.RestartOperator(holder.Operator)
	}
	c.Intercept = nil
	c.RequireSuccess(c.WaitForCall(call, 2*time.Minute))
	if session := c.GetKey(c.Leader, "vault").Session; session.Attempt == 0 || session.Members[0] == members[0] {
		t.Errorf("attempt %d has the members %v, expected a later one without %v", session.Attempt, session.Members,
			members[0])
	}
}

// That takes three compromised replicas, and is a limit in docs/security.md.
func TestHoldersDealToARemovedOperatorOnlyWhileItsRemovalIsWithheld(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	key := c.GetKey(c.Leader, "vault")
	id := findNonMember(key)
	c.Intercept = func(m *refereetest.Message) {
		if page, isPage := m.Content.(*message.RetainedRecords); isPage {
			page.Entries = nil
		}
	}
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[id].Name, Immediate: true}))
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the dealing count while the removal is withheld",
		countDealings(c, key, forgeReshare(c, key, id, c.Leader.GetView().Size)), len(key.Session.Members))
	c.Intercept = nil
	for _, holder := range key.Session.Members {
		c.RestartOperator(holder.Operator)
	}
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the dealing count afterwards",
		countDealings(c, key, forgeReshare(c, key, id, c.Leader.GetView().Size)), 0)
}

func findNonMember(key *query.Key) (id protocol.OperatorID) {
	for state.FindMember(key.Session.Members, id) != 0 {
		id++
	}
	return id
}

func TestHoldersRefuseAReshareToAnOperatorThatALastResortRetired(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	key := c.GetKey(c.Leader, "vault")
	id := findNonMember(key)
	c.RestoreBackup(c.TakeBackup())
	checkpoint := c.Replicas[0].GetView().ComputeCheckpoint()
	authorization := ledgertest.SignCurrentAction(c.Replicas[0].GetView().GetAuthority(), &record.RecoverLedger{
		RestartTerm: uint64(c.ReadWallClock().Unix()), Size: checkpoint.Size, Root: checkpoint.Root, AcceptsLoss: true,
		SelectsVersion7: true, RetiredOperators: []string{c.Genesis.Operators[id].Name}})
	for _, replica := range c.Replicas {
		c.RequireSuccess(replica.Recover(authorization))
	}
	c.WaitForLeader()
	c.Loop.Advance(time.Minute)
	c.ResetOperators()
	c.RequireEqual("the status", int(c.Leader.GetView().Registry.Operators[id].Status), int(state.StatusRetired))

	countNewDealings := func(recipient protocol.OperatorID, openIndex uint64) int {
		return countDealings(c, key, forgeReshare(c, key, recipient, openIndex))
	}
	size := c.Leader.GetView().Size
	c.RequireEqual("the dealing count", countNewDealings(id, size), 0)
	c.RequireEqual("the dealing count of a backdated reshare", countNewDealings(id, checkpoint.Size-1), 0)
	c.RequireEqual("the dealing count for an active recipient", countNewDealings(key.Session.Members[0].Operator, size+1),
		len(key.Session.Members))
}
