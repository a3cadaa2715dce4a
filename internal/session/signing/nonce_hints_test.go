package signing

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The first two holders send no hints, like a build for another platform than amd64 or arm64.
func TestNonceWithoutHintsJoinsAnAttempt(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		t.Run(curve.String(), func(t *testing.T) {
			f, session := newSignerFixture(t), protocoltest.NewCluster(4, 4, 3).NewSession(curve)
			key := session.IssueUnanimous()
			f.request.Context = protocol.SigningContext{Curve: curve, Commitments: key.Commitments}
			coordinator, holders := f.newCoordinator(), []signature.PublicKey{{1}, {2}, {3}, {4}}
			coordinator.HandleMessage(f.genesis.Referees[0].Key,
				&message.SigningAssignment{Request: f.request, Holders: holders})
			var points []byte
			for index, share := range session.DeriveShares(key)[:session.Threshold] {
				_, nonce := frost.GenerateNonce(rand.Reader, session.Group, share)
				if index < 2 {
					nonce.Hints = nil
				}
				points = append(points, nonce.Points...)
				coordinator.HandleMessage(holders[index], &message.NonceResponse{Nonce: nonce})
			}
			expectedPoints, requestCount := protocoltest.Require(group.DecodePoints(session.Group, points)), 0
			for _, sent := range f.sent {
				if request, isRequest := sent.(*message.PartialRequest); isRequest {
					requestCount++
					actual := protocoltest.Require(group.DecodeHintedPoints(session.Group, request.Attempt.Nonces, request.Hints))
					if !slices.EqualFunc(actual, expectedPoints, group.Point.Equal) {
						t.Error("the request's nonces decode to other points than the holders sent")
					}
				}
			}
			if requestCount != int(session.Threshold) {
				t.Errorf("the coordinator sent %d requests, expected %d", requestCount, session.Threshold)
			}
		})
	}
}
