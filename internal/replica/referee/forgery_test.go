package referee_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestBudgetLimitsOperatorsAndUnknownKeysGetNone(t *testing.T) {
	const messageCount, burst = 25, 10
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Loop.Advance(burst * time.Second) // Refills the buckets.
	for name, expectedCount := range map[string]int{"operator-1": messageCount - burst, "unknown": 0} {
		previousCount := c.GetMetric(c.Leader, "referee_dropped_messages_total")
		for range messageCount {
			c.Leader.HandleMessage(protocoltest.NewKey(name).GetPublicKey(), new(message.EpochRegistration))
		}
		c.RequireEqual("the number of messages beyond the budget of "+name,
			c.GetMetric(c.Leader, "referee_dropped_messages_total")-previousCount, expectedCount)
	}
}

func TestQueriesBeyondTheBudgetAreNotAnswered(t *testing.T) {
	const burst = 1000
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Sent = nil
	for range burst + 1 {
		c.Leader.HandleMessage(c.Genesis.Operators[0].SigningKey, new(message.ExportQuery))
	}
	c.Loop.Advance(time.Second)
	c.RequireEqual("the number of responses", len(refereetest.ListSent[*message.ExportResponse](c)), burst)
}

func TestInvalidApprovalDoesNotPreventAReshare(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.Intercept = func(m *refereetest.Message) {
		response, isResponse := m.Content.(*message.ApprovalResponse)
		if isResponse && m.From == c.Followers[0].GetIdentityKey() {
			response.Signature[40] ^= 1
		} else if isResponse {
			m.Delay = 20 * time.Millisecond // The invalid approval arrives first.
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 5*time.Second))
	c.RequireEqual("the attempt", int(c.GetKey(c.Leader, "vault").Session.Attempt), 0)
}

func TestFollowerCannotAnswerARelayedRequest(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.KeyRequest); isRequest {
			c.SendMessage(c.Followers[1].GetIdentityKey(), m.From, &message.KeyResponse{ID: request.ID,
				Result: message.KeyResultRefused, Refusal: refusal.Error{Reason: refusal.Rejected}})
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), 5*time.Second))
	c.RequireEqual("the number of responses", len(refereetest.ListSent[*message.KeyResponse](c)), 2)
}

func TestInvalidObservationDoesNotKeepAnOperatorOnline(t *testing.T) {
	for _, defect := range []string{"another signer", "an invalid signature"} {
		t.Run(defect, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 10})
			forger := c.Followers[0].GetIdentityKey()
			// The forger's copy of each observation arrives first.
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey
				switch response, isResponse := m.Content.(*message.ObservationResponse); {
				case isResponse && m.From != forger:
					c.SendMessage(forger, m.To, response)
				case isResponse && defect == "an invalid signature":
					response.Signer = uint8(protocol.FindParty(c.Genesis.Referees, forger))
					response.Signature[40] ^= 1
				case isResponse:
					m.IsDropped = c.Genesis.Referees[response.Signer].Key == forger
				}
			}
			c.WaitUntil("the first leader marks operator-1 offline", 20*time.Second, func() bool {
				return c.Leader.IsLeading() && c.Leader.GetView().Registry.Operators[0].Availability == record.AvailabilityOffline
			})
		})
	}
}

func TestOnlyReplicasSendReplicationMessages(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	// A peer's index is that within its role, so each coordinator has the index of a replica.
	for c.Leader != c.Replicas[0] && c.Leader != c.Replicas[1] {
		c.RestartReplica(c.Leader)
		c.WaitForLeader()
	}
	follower, coordinatorKey := c.Followers[0], c.Genesis.Coordinators[slices.Index(c.Replicas, c.Leader)].Key
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.Replication](m) && m.To == follower.GetIdentityKey() {
			m.From, m.IsDropped = coordinatorKey, m.From != c.Leader.GetIdentityKey()
		}
	}
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	c.RequireEqual("the follower's key count", int(follower.GetView().Counters.Keys), 0)
}

func TestOnlyTheLeaderObtainsObservations(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 10})
	follower := c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey
		if refereetest.HasType[*message.ObservationRequest](m) && m.From != follower && m.To != follower {
			c.SendMessage(follower, m.To, m.Content)
		}
		if refereetest.HasType[*message.ObservationResponse](m) && m.To == follower {
			t.Error("a follower received an observation")
		}
	}
	c.WaitUntil("operator-1 is offline", time.Minute, func() bool {
		return c.Leader.GetView().Registry.Operators[0].Availability == record.AvailabilityOffline
	})
}

func TestReplicaRefusesTheSecretOfAnotherCluster(t *testing.T) {
	_, err := referee.NewNode(referee.Options{Name: "referee-1", Genesis: protocoltest.NewCluster(4, 4, 3).Genesis,
		Keys: &identity.KeyFile{SigningKey: protocoltest.NewKey("referee-1"), RefereeSecret: new(identity.Secret)}})
	if err == nil || !strings.Contains(err.Error(), "does not match vrf_key") {
		t.Fatalf("the error is %v, expected a refusal of the referee secret", err)
	}
}

func TestOwnerResponseWithoutSignaturesIsIgnored(t *testing.T) {
	c, hasForged := refereetest.StartCluster(t, refereetest.Options{}), false
	c.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.OwnerResponse); isResponse && !hasForged {
			response.Signatures, hasForged = nil, true
		}
	}
	var approvals [][]protocol.Approval
	c.Leader.ApproveOwners(c.Genesis.Tenants[0].Key, []string{"vault"}, func(result [][]protocol.Approval, err error) {
		c.RequireSuccess(err)
		approvals = result
	})
	c.WaitUntil("another replica approves", 5*time.Second, func() bool { return hasForged && len(approvals) == 1 })
}

func TestVerifierIgnoresTheAcknowledgementOfANonMember(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	c.Intercept = func(m *refereetest.Message) {
		if !refereetest.HasType[*message.AcknowledgementSubmission](m) {
			return
		}
		members := refereetest.ListSent[*message.Assignment](c)[0].Signed.Descriptor.Members
		for _, admitted := range c.Genesis.Operators {
			if protocol.FindIndex(members, m.From) != 0 && protocol.FindIndex(members, admitted.SigningKey) == 0 {
				c.SendMessage(admitted.SigningKey, m.To, m.Content)
			}
		}
	}
	c.CreateKeys(c.Leader, 1)
	c.RequireEqual("the number of unanimous sessions", int(c.Leader.GetView().Counters.UnanimousSessions), 1)
}
