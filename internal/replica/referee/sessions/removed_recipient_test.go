package sessions_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// forgeReshare returns a reshare of key to a committee with recipient, which three replicas approve.
func forgeReshare(c *refereetest.Cluster, key *ledger.Key, recipient protocol.OperatorID) *protocol.SignedDescriptor {
	view := c.Leader.GetView()
	generation := protocoltest.Require(view.GetVault(key.Session.VaultHash)).GetCurrentGeneration()
	session := *protocoltest.Require(view.GetSession(generation.OpenIndex))
	session.ID, session.OpenIndex = protocol.DeriveSessionID(session.VaultHash, 1, 0), view.Size
	session.Generation, session.Previous = 1, generation
	session.Members = append(slices.Clone(session.Members[1:]), record.EpochID{Operator: recipient, Epoch: 1})
	signed := &protocol.SignedDescriptor{Descriptor: *protocoltest.Require(view.GetDescriptor(&session)),
		Credentials: protocoltest.Require(view.ListCredentials(session.Members))}
	digest := protocol.ComputeApprovalDigest(signed.Descriptor.ComputeContext())
	for index, replica := range c.Genesis.Referees[:protocol.ReshareQuorum] {
		signed.Approvals = append(signed.Approvals,
			protocol.Approval{Signer: uint8(index), Signature: protocoltest.NewKey(replica.Name).Sign(digest)})
	}
	return signed
}

func TestHoldersRefuseAReshareToARemovedOperator(t *testing.T) {
	for _, status := range []ledger.Status{ledger.StatusRetired, ledger.StatusEjected} {
		t.Run(status.String(), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
			key := c.GetKey(c.Leader, "vault")
			var id protocol.OperatorID
			for protocol.FindIndex(key.Descriptor.Members, c.Genesis.Operators[id].SigningKey) != 0 {
				id++
			}
			if removed := c.Genesis.Operators[id]; status == ledger.StatusRetired {
				c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: removed.Name, Immediate: true}))
			} else {
				descriptor := *key.Descriptor
				descriptor.Members = forgeReshare(c, key, id).Descriptor.Members
				session := protocoltest.Require(protocol.NewSession(&descriptor))
				header := protocol.Header{Dealer: protocol.FindIndex(session.Members, removed.SigningKey),
					BodyDigest: protocol.ComputeBodyDigest(nil)}
				header.Signature = protocoltest.NewKey(removed.Name).Sign(session.ComputeHeaderDigest(&header))
				c.SendMessage(key.Descriptor.Members[0].SigningKey, c.Leader.GetIdentityKey(), &message.EvidenceSubmission{
					Culprit: removed.SigningKey, Evidence: *session.NewDealingEvidence(&protocol.Dealing{Header: header})})
			}
			c.Loop.Advance(10 * time.Second)
			c.RequireEqual("the status", int(c.Leader.GetView().Registry.Operators[id].Status), int(status))
			request := &message.DealRequest{Signed: forgeReshare(c, key, id)}
			c.Sent = nil
			for _, holder := range key.Descriptor.Members {
				c.SendMessage(c.Genesis.Coordinators[0].Key, holder.SigningKey, request)
			}
			c.Loop.Advance(time.Second)
			knownissue.Bug{Name: "holders-reshare-to-removed-operators"}.ExpectFailure(t, func() error {
				if count := len(refereetest.ListSent[*message.DealResponse](c)); count >= int(c.Genesis.Threshold) {
					return fmt.Errorf("%d holders dealt to an operator that is %s", count, status)
				}
				return nil
			})
		})
	}
}
