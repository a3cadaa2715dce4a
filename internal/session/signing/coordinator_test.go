package signing

import (
	"crypto/rand"
	"log/slog"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// newCoordinator returns a coordinator whose leader is the first replica.
func (f *signerFixture) newCoordinator() *Coordinator {
	return NewCoordinator(CoordinatorConfig{Genesis: f.genesis, Loop: &f.loop, Sender: f,
		Logger:   slog.New(slog.DiscardHandler),
		IsLeader: func(peer signature.PublicKey) bool { return peer == f.genesis.Referees[0].Key }})
}

func TestCoordinatorAcceptsOnlyTheLeadersAssignment(t *testing.T) {
	f := newSignerFixture(t)
	f.newCoordinator().HandleMessage(f.genesis.Referees[1].Key,
		&message.SigningAssignment{Request: f.request, Holders: []signature.PublicKey{{1}}})
	f.requireResult(nil, "", 0)
}

// Otherwise one faulty holder could join and block every attempt.
func TestCoordinatorAcceptsNoSecondNonceWithoutAPartialSignature(t *testing.T) {
	f := newSignerFixture(t)
	coordinator, holders := f.newCoordinator(), []signature.PublicKey{{1}, {2}, {3}}
	coordinator.HandleMessage(f.genesis.Referees[0].Key, &message.SigningAssignment{Request: f.request, Holders: holders})
	for range 2 {
		for _, holder := range holders {
			_, nonce := frost.GenerateNonce(rand.Reader, group.Secp256k1Group, group.Secp256k1Group.NewScalar())
			coordinator.HandleMessage(holder, &message.NonceResponse{Nonce: nonce})
		}
		f.loop.Advance(10 * MinGracePeriod)
	}
	f.loop.Advance(runTimeout)
	f.requireResult(nil, "", 2*len(holders))
}

func TestOnlyReplicasSettleEvidence(t *testing.T) {
	f := newSignerFixture(t)
	coordinator := f.newCoordinator()
	coordinator.reportEvidence(new(message.SigningEvidenceSubmission), nil)
	for _, sender := range []signature.PublicKey{f.genesis.Referees[1].Key, f.genesis.Referees[2].Key, {1}} {
		coordinator.HandleMessage(sender, new(message.EvidenceSettled))
	}
	f.loop.Advance(evidenceResendInterval)
	f.requireResult(nil, "", 2*protocol.RefereeCount)
}
