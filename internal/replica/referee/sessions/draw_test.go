package sessions_test

import (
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

func TestFollowerCannotChooseTheDrawSeed(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.KeyRequest); isRequest {
			request.DrawProof = c.KeyFiles["referee-1"].DeriveVRFKey().ProveVRF([]byte("a chosen input"))
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), time.Second))
	opening := protocoltest.Require(c.Leader.GetView().GetRecord(c.GetKey(c.Leader, "vault").Session.OpenIndex))
	c.RequireSuccess(opening.Body.(*record.Open).VerifyDraw(c.Genesis))
}

// skipToAttempt makes the leader abort the vault's sessions at once, and open the one of attempt.
func skipToAttempt(c *refereetest.Cluster, vaultID string, attempt uint32) {
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Assignment](m) }
	c.StartCreate(c.Leader, vaultID)
	c.Loop.Advance(100 * time.Millisecond)
	vault := protocoltest.Require(c.Leader.GetView().FindVault(c.GetOwner(vaultID)))
	for open := vault.PlanOpen(vault.GetKeyType()); open.Attempt < attempt; {
		abort := &record.Abort{SessionID: open.DeriveSessionID()}
		open.Attempt++
		open.ProveDraw(c.Genesis.ClusterID, c.KeyFiles["referee-1"].DeriveVRFKey())
		for _, body := range []record.Body{abort, open} {
			encoded := wire.Encode(state.NewCommand(c.ReadWallClock(), body))
			c.RequireSuccess(c.Leader.GetReplica().Propose(encoded, func(any, error) {}))
		}
	}
	// The leader's own state machines know nothing of these records, so the next leader commits them.
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == c.Leader.GetIdentityKey() }
	c.Loop.Advance(20 * time.Millisecond)
	c.Intercept = nil
	c.RestartReplica(c.Leader)
	c.WaitForLeader()
}

func TestNoReplicaSignsAKeyBeforeTheDelayOfItsAttempt(t *testing.T) {
	const attempt, delay = 14, 16384 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{})
	startTime := c.Loop.Now()
	skipToAttempt(c, "vault", attempt)
	c.Loop.Advance(startTime + delay - time.Second - c.Loop.Now())
	c.SendMessage(c.Leader.GetIdentityKey(), c.Followers[0].GetIdentityKey(), c.GetLatestDraft())
	c.Loop.Advance(time.Second / 2)
	responses := refereetest.ListSent[*message.KeyVerification](c)
	if len(responses) == 0 || slices.ContainsFunc(responses, func(response *message.KeyVerification) bool {
		return response.Signature != signature.Signature{}
	}) {
		t.Fatalf("%d responses, expected only refusals of the members' valid draft", len(responses))
	}
	c.RequireEqual("the number of keys", int(c.Leader.GetView().Counters.Keys), 0)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.RequireEqual("the attempt", int(c.GetKey(c.Leader, "vault").Session.Attempt), attempt)
}

func TestVaultGetsItsKeyAfterALeaderAbortedFortySessions(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	skipToAttempt(c, "vault", 40)
	c.Loop.Advance(35 * time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
}

func TestAbortsOfAnEarlierVersionCauseNoDelay(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionJointCheck})
	c.RegisterFirstEpochs()
	owner := c.GetOwner("vault")
	open := &record.Open{VaultHash: protocoltest.Require(c.Leader.GetView().ComputeVaultHash(owner)), Curve: group.Ed25519}
	for ; open.Attempt < 30; open.Attempt++ {
		for _, body := range []record.Body{open, &record.Abort{SessionID: open.DeriveSessionID()}} {
			command := state.NewCommand(c.ReadWallClock(), body)
			command.Owner = &owner
			c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
		}
	}
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.RequireEqual("the attempt", int(c.GetKey(c.Leader, "vault").Session.Attempt), 30)
}

func TestReplicaConfirmsOnlyOpenSessions(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Assignment](m) }
	call := c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(100 * time.Millisecond)
	descriptor := refereetest.ListSent[*message.Assignment](c)[0].Signed.Descriptor
	countConfirmations := func(id protocol.SessionID) int {
		c.Sent = nil
		c.SendMessage(descriptor.Members[0].SigningKey, c.Followers[0].GetIdentityKey(),
			&message.SessionQuery{SessionID: id, OpenIndex: descriptor.OpenIndex})
		c.Loop.Advance(100 * time.Millisecond)
		return len(refereetest.ListSent[*message.SessionConfirmation](c))
	}
	c.RequireEqual("the confirmations of the open session", countConfirmations(descriptor.SessionID), 1)
	c.RequireEqual("the confirmations of another ID", countConfirmations(protocol.SessionID{}), 0)
	c.RequireSuccess(c.WaitForCall(call, 5*time.Second))
	c.Loop.Advance(time.Second)
	c.RequireEqual("the confirmations of the closed session", countConfirmations(descriptor.SessionID), 0)
}
