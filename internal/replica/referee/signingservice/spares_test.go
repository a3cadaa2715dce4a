package signingservice_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func startBusyCluster(t *testing.T) *fixture {
	f := startEnrolledCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	f.SaturateProcessors()
	return f
}

func TestBusyClusterAsksOnlyAThresholdOfHolders(t *testing.T) {
	f := startBusyCluster(t)
	f.requireSignature(150 * time.Millisecond)
	f.Loop.Advance(time.Second)
	f.RequireEqual("the count of nonce requests", len(refereetest.ListSent[*message.NonceRequest](f.Cluster)), 5)
	f.RequireEqual("the attempt count", f.countAttempts(), 1)
}

// The first holder to answer in each round is silent in it.
func TestSparesReplaceSilentHoldersWithoutASecondCoordinator(t *testing.T) {
	f := startBusyCluster(t)
	var hasDroppedNonce, hasDroppedPartial bool
	f.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.NonceResponse](m) && !hasDroppedNonce {
			m.IsDropped, hasDroppedNonce = true, true
		} else if refereetest.HasType[*message.PartialResponse](m) && !hasDroppedPartial {
			m.IsDropped, hasDroppedPartial = true, true
		}
	}
	f.requireSignature(600 * time.Millisecond)
	f.RequireEqual("the attempt count", f.countAttempts(), 2)
	f.RequireEqual("the assignment count", len(refereetest.ListSent[*message.SigningAssignment](f.Cluster)), 1)
}

func TestInvalidPartialSignatureInABatchEjectsOnlyItsSigner(t *testing.T) {
	for name, isBatchComplete := range map[string]bool{"complete": true, "with a silent signer": false} {
		t.Run(name, func(t *testing.T) {
			f := startBusyCluster(t)
			members, responseCount := f.GetKey(f.Leader, "vault").Descriptor.Members, 0
			var cheater protocol.Member
			f.Intercept = func(m *refereetest.Message) {
				response, isPartial := m.Content.(*message.PartialResponse)
				if !isPartial {
					return
				}
				responseCount++
				if m.IsDropped = responseCount == 2 && !isBatchComplete; responseCount != 1 {
					return
				}
				index := protocol.FindIndex(members, m.From)
				cheater = members[index-1]
				session := protocoltest.Require(
					protocol.NewSigningSession(&refereetest.ListSent[*message.NonceRequest](f.Cluster)[0].Context))
				response.Partial.Value[16] ^= 1
				response.Partial.Signature = protocoltest.NewKey(f.Leader.GetView().Registry.Operators[cheater.Operator].Name).Sign(
					session.ComputePartialDigest(&refereetest.ListSent[*message.PartialRequest](f.Cluster)[0].Attempt, index,
						response.Partial.Value))
			}
			f.requireSignature(400 * time.Millisecond)
			f.Loop.Advance(3 * time.Second)
			f.RequireEqual("the verdict count", len(f.Leader.GetView().Registry.Verdicts), 1)
			if !f.Leader.GetView().Registry.IsEjected(cheater.SigningKey) {
				t.Error("the signer of the invalid partial signature is not ejected")
			}
		})
	}
}

// One signer of the batch is silent. Each holder's first nonce arrives again just before its second.
func TestDuplicateOfAUsedNonceDoesNotEnterTheSecondAttempt(t *testing.T) {
	f := startBusyCluster(t)
	firstNonces, hasDroppedPartial := make(map[signature.PublicKey]*message.NonceResponse), false
	f.Intercept = func(m *refereetest.Message) {
		switch response := m.Content.(type) {
		case *message.PartialResponse:
			m.IsDropped, hasDroppedPartial = !hasDroppedPartial, true
		case *message.NonceResponse:
			if first := firstNonces[m.From]; first == nil {
				firstNonces[m.From] = response
			} else if !bytes.Equal(first.Nonce.Points, response.Nonce.Points) {
				f.SendMessage(m.From, m.To, first)
				m.Delay += 5 * time.Millisecond
			}
		}
	}
	f.requireSignature(400 * time.Millisecond)
}
