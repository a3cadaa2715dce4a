package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// convictFirstDealer commits the evidence that dealer 1 of the vault's session has signed two headers.
func convictFirstDealer(c *refereetest.Cluster, vaultID string) {
	session := protocoltest.Require(protocol.NewSession(c.GetKey(c.Leader, vaultID).Descriptor))
	dealer := session.GetDealer(1)
	headers := [2]protocol.Header{{Dealer: 1, Constant: []byte{1}}, {Dealer: 1, Constant: []byte{2}}}
	for index := range headers {
		headers[index].Signature = protocoltest.NewKey(c.Genesis.Operators[dealer.Operator].Name).Sign(
			session.ComputeHeaderDigest(&headers[index]))
	}
	c.SendMessage(session.GetMember(2).SigningKey, c.Leader.GetIdentityKey(),
		&message.EvidenceSubmission{Evidence: *session.NewEquivocationEvidence(headers[0], headers[1])})
}

func hasMember(c *refereetest.Cluster, vaultID string, id protocol.OperatorID) bool {
	return slices.ContainsFunc(c.GetKey(c.Leader, vaultID).Session.Members,
		func(member record.EpochID) bool { return member.Operator == id })
}

func TestDepartureOfALostOperatorRepairsItsKeys(t *testing.T) {
	for _, departure := range []string{"retirement", "immediate retirement", "verdict"} {
		t.Run(departure, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5,
				Settings: machine.Settings{LostAfter: 20 * time.Second}})
			createGenerations(c, 12, 1)
			lost := c.GetKey(c.Leader, "0").Session.Members[0].Operator
			// With a second lost holder, the leader scans the keys before the departure.
			otherLost := protocol.OperatorID(0)
			for hasMember(c, "0", otherLost) {
				otherLost++
			}
			loseOperators(c, lost, otherLost)
			c.Loop.Advance(time.Minute)
			c.RequireEqual("the generation of the key with its margin", int(c.GetKey(c.Leader, "0").Session.Generation), 0)

			if departure == "verdict" {
				convictFirstDealer(c, "0")
			} else {
				c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[lost].Name,
					Immediate: departure == "immediate retirement"}))
			}
			c.WaitUntil("the key no longer names the operator", 15*time.Second, func() bool { return !hasMember(c, "0", lost) })
			c.RequireEqual("the live holders", countLiveHolders(c, "0"), 7)
		})
	}
}
