package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func corruptPartial(c *refereetest.Cluster, cheaterName string, sent *message.PartialResponse) {
	sent.Partial.Value[16] ^= 1
	context := &refereetest.ListSent[*message.NonceRequest](c)[0].Context
	attempt := &refereetest.ListSent[*message.PartialRequest](c)[0].Attempt
	digest := protocoltest.Require(protocol.NewSigningSession(context)).ComputePartialDigest(attempt, 1,
		sent.Partial.Value)
	sent.Partial.Signature = protocoltest.NewKey(cheaterName).Sign(digest)
}

func TestHoldersConvictIfTheCoordinatorNeverReachesAReplica(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Loop.Advance(time.Second)
	cheater := f.Leader.GetView().Registry.Operators[f.GetKey(f.Leader, "vault").Descriptor.Members[0].Operator]
	isReconnected := false
	f.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.SigningEvidenceSubmission:
			if protocol.ContainsParty(f.Genesis.Referees, m.To) {
				m.IsDropped = !isReconnected || protocol.ContainsParty(f.Genesis.Coordinators, m.From)
			} else {
				m.IsDropped = isReconnected
			}
		case *message.PartialResponse:
			if m.From == cheater.SigningKey {
				corruptPartial(f.Cluster, cheater.Name, sent)
			}
		}
	}
	f.requireSignature(100 * time.Millisecond)
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the verdict count", len(f.Leader.GetView().Registry.Verdicts), 0)
	isReconnected = true
	f.WaitUntil("the signer is ejected", 10*time.Second, func() bool {
		return f.Leader.GetView().Registry.IsEjected(cheater.SigningKey)
	})
	f.Loop.Advance(time.Minute)
	f.Sent = nil
	f.Loop.Advance(20 * time.Second)
	for _, m := range f.Sent {
		if refereetest.HasType[*message.SigningEvidenceSubmission](m) &&
			!protocol.ContainsParty(f.Genesis.Coordinators, m.From) {
			t.Fatal("a holder repeats the evidence after the verdict")
		}
	}
	f.requireSignature(time.Second)
}

// The coordinator reaches one follower with its evidence and stops. The leader is unreachable for evidence until it has
// restarted.
func TestInvalidPartialSignatureEjectsAfterTheCoordinatorAndTheLeaderStop(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Loop.Advance(time.Second)
	cheater := f.Leader.GetView().Registry.Operators[f.GetKey(f.Leader, "vault").Descriptor.Members[0].Operator]
	deliveryCount, hasRestarted := 0, false
	f.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.SigningEvidenceSubmission:
			if !protocol.ContainsParty(f.Genesis.Coordinators, m.From) {
				m.IsDropped = !hasRestarted
			} else if m.IsDropped = deliveryCount > 0 || m.To != f.Followers[0].GetIdentityKey(); !m.IsDropped {
				deliveryCount++
			}
		case *message.PartialResponse:
			if m.From == cheater.SigningKey {
				corruptPartial(f.Cluster, cheater.Name, sent)
			}
		}
	}
	f.requireSignature(100 * time.Millisecond)
	f.Loop.Advance(2 * time.Second)
	f.RequireEqual("the delivery count", deliveryCount, 1)
	f.RequireEqual("the verdict count", len(f.Leader.GetView().Registry.Verdicts), 0)
	f.RestartReplica(f.Leader)
	hasRestarted = true
	f.WaitUntil("the signer is ejected", 10*time.Second, func() bool {
		return f.Followers[0].GetView().Registry.IsEjected(cheater.SigningKey)
	})
	f.Loop.Advance(2 * time.Second)
	f.WaitForLeader()
	f.requireSignature(time.Second)
}
