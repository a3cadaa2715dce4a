package inventory_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// createUndeliveredKey returns an acknowledged key whose outcome reaches no operator. With isDisputed, the last
// operator is absent from its session.
func createUndeliveredKey(c *refereetest.Cluster, start func() *refereetest.Call, isDisputed bool) []byte {
	absent, before := c.Genesis.Operators[len(c.Operators)-1].SigningKey, c.Leader.GetView().Counters
	c.Intercept = func(m *refereetest.Message) {
		counters := c.Leader.GetView().Counters
		isCommitted := counters.Keys+counters.Reshares > before.Keys+before.Reshares
		m.IsDropped = isDisputed && m.To == absent || isCommitted && !protocol.ContainsParty(c.Genesis.Referees, m.To)
	}
	c.RequireSuccess(c.WaitForCall(start(), 10*time.Second))
	c.Intercept = nil
	return c.GetKey(c.Leader, "late").Record.PublicKey
}

func createLateKey(c *refereetest.Cluster, isDisputed bool) []byte {
	return createUndeliveredKey(c, func() *refereetest.Call { return c.StartCreate(c.Leader, "late") }, isDisputed)
}

func TestKeyAcknowledgedAtTheMomentOfTheLossIsListedAndSurvivesErasure(t *testing.T) {
	for name, holderCount := range map[string]int{"unanimous": 4, "disputed": 3} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			backup := c.TakeBackup()
			publicKey := createLateKey(c, holderCount < 4)
			if keys := c.RestoreBackup(backup).Keys; len(keys) != 1 || keys[0].PublicKey != string(publicKey) ||
				int(keys[0].HolderCount) != holderCount {
				t.Fatalf("the missing keys are %+v, expected %x with %d holders", keys, publicKey, holderCount)
			}
			c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, holderCount)
			c.AcceptLoss()
			c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
			c.Loop.Advance(10 * time.Second)
			c.TakeBackup()
			c.WaitUntil("epoch 1 is erased", time.Minute, func() bool { return c.HasEpochs(2) })
			c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, holderCount)
		})
	}
}

func TestBothGenerationsOfAnInterruptedReshareAreExported(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	backup := c.TakeBackup()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "late"), 5*time.Second))
	c.Loop.Advance(3 * time.Second)
	publicKey := createUndeliveredKey(c, func() *refereetest.Call { return c.StartReshare(c.Leader, "late", 0) }, false)
	c.RequireEqual("the missing generation count", len(c.RestoreBackup(backup).Keys), 2)
	c.AcceptLoss()
	shares := c.ExportShares(publicKey)
	var others []*operator.Share
	for _, share := range shares {
		others = append(others, share.OtherGenerations...)
	}
	c.RequireSharing(shares, publicKey, 0, 4)
	c.RequireSharing(others, publicKey, 1, 4)
}

func TestMembersReturnToTheLedgersGeneration(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 8})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	backup, publicKey := c.TakeBackup(), c.GetKey(c.Leader, "vault").Record.PublicKey
	for generation := range uint32(2) {
		c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", generation), 5*time.Second))
	}
	c.Loop.Advance(3 * time.Second)
	c.RestoreBackup(backup)
	c.AcceptLoss()
	for _, isRefereeDown := range []bool{false, true} {
		c.Intercept = func(m *refereetest.Message) { m.IsDropped = isRefereeDown }
		shares := c.ExportShares(publicKey)
		c.RequireEqual("the exported share count", len(shares), 4)
		c.RequireSharing(shares, publicKey, 0, 4)
		if shares[0].IsUnconfirmed != isRefereeDown {
			t.Fatalf("IsUnconfirmed is %t, expected %t", shares[0].IsUnconfirmed, isRefereeDown)
		}
	}
}

func TestInvalidOffsetKeepsTheSharePending(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	backup := c.TakeBackup()
	publicKey := createLateKey(c, false)
	c.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.OffsetResponse); isResponse {
			response.Proofs[0] = protocoltest.NewKey("other").ProveVRF(nil)
		}
	}
	c.RequireEqual("the missing key count", len(c.RestoreBackup(backup).Keys), 0)
	c.Intercept = nil
	c.RequireEqual("the missing key count", len(c.RestoreBackup(backup).Keys), 1)
	c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, 4)
}

func TestHolderThatWasOfflineDuringTheRestoreCompletesItsShareLater(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	backup := c.TakeBackup()
	publicKey, offline := createLateKey(c, true), c.Genesis.Operators[0].SigningKey
	c.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.InventoryRequest); isRequest && m.To == offline {
			m.From, m.To, m.Content = m.To, m.From, &message.Inventory{Request: *request}
		}
	}
	c.RestoreBackup(backup)
	c.AcceptLoss()
	c.RequireEqual("the share count without the offline holder", len(c.ExportShares(publicKey)), 2)
	c.Intercept = nil
	c.RequireEqual("the missing key count", len(listMissingKeys(c)), 1)
	c.RequireSharing(c.ExportShares(publicKey), publicKey, 0, 3)
}

func listMissingKeys(c *refereetest.Cluster) []status.MissingKey {
	return c.ListMissingKeys(c.Followers[0]).Keys
}

func TestReplicaWithALeaderRevealsNoOffsetOfARecordedSession(t *testing.T) {
	for _, name := range []string{"open", "open with a false session ID", "open beyond the follower's ledger", "closed",
		"open while the follower is cut off"} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			follower := c.Genesis.Referees[slices.Index(c.Replicas, c.Followers[0])].Key
			c.Intercept = func(m *refereetest.Message) {
				switch content := m.Content.(type) {
				case *message.Endorsement, *message.AcknowledgementSubmission:
					m.IsDropped = name != "closed"
				case *message.OffsetRequest:
					if name == "open with a false session ID" {
						clear(content.SessionIDs)
					}
				case *message.InventoryRequest, *message.OffsetResponse:
				default:
					m.IsDropped = c.Leader.GetView().Counters.Keys > 0 && !protocol.ContainsParty(c.Genesis.Referees, m.To) ||
						strings.Contains(name, "follower") && m.To == follower &&
							protocol.ContainsParty(c.Genesis.Referees, m.From)
				}
			}
			c.StartCreate(c.Leader, "vault")
			c.Loop.Advance(50 * time.Millisecond)
			for _, n := range c.Operators {
				for _, replica := range c.Followers {
					n.HandleDisconnect(replica.GetIdentityKey())
					n.HandleConnect(replica.GetIdentityKey())
				}
			}
			if strings.HasSuffix(name, "cut off") {
				c.Followers[0].HandleDisconnect(c.Leader.GetIdentityKey())
				c.Loop.Advance(time.Millisecond)
			}
			if strings.Contains(name, "follower") {
				fixture{Cluster: c}.requireRefusedListing(c.Followers[0])
			} else {
				c.RequireEqual("the missing key count", len(listMissingKeys(c)), 0)
			}
			c.RequireEqual("the request count", len(refereetest.ListSent[*message.OffsetRequest](c)), 4)
			for _, response := range refereetest.ListSent[*message.OffsetResponse](c) {
				if slices.ContainsFunc(response.Proofs, func(p signature.VRFProof) bool { return p != signature.VRFProof{} }) {
					t.Fatalf("the follower sent the proofs %x, expected none", response.Proofs)
				}
			}
		})
	}
}

func TestOneReplicaCannotMakeOperatorsStorePendingShares(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Endorsement](m) }
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("a member endorses", time.Second, func() bool {
		return len(refereetest.ListSent[*message.Endorsement](c)) > 0
	})
	listMissingKeys(c)
	c.RequireEqual("the offset request count", len(refereetest.ListSent[*message.OffsetRequest](c)), 0)
}

func TestReplicaRevealsNoOffsetWithoutAnInventory(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SendMessage(c.Genesis.Operators[0].SigningKey, c.Genesis.Referees[0].Key, &message.OffsetRequest{
		Request: message.InventoryRequest{StartIndex: c.Replicas[0].GetView().Size},
		Inputs:  make([]protocol.OffsetInput, 1), SessionIDs: make([]protocol.SessionID, 1)})
	c.Loop.Advance(time.Second)
	c.RequireEqual("the response count", len(refereetest.ListSent[*message.OffsetResponse](c)), 0)
}
