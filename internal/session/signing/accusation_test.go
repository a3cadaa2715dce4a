package signing

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// convictDuringOutage lets the coordinator find an invalid partial signature of holder 0 while it reaches no replica.
// It calls beforeReconnect 5 s later, and returns an error unless the evidence then reaches a replica.
func convictDuringOutage(f *ecdsaFixture, beforeReconnect func()) error {
	f.exchangeSetups()
	f.preferHolders(0, 1)
	f.holders[0].cheat = signingtest.Cheat{Kind: signingtest.Invalid, Round: dkls.RoundSign}
	f.filter = func(d *delivery) {
		if d.from == f.getCoordinatorKey() && protocol.ContainsParty(f.genesis.Referees, d.to) {
			d.message = nil
		}
	}
	f.assignRun(f.buildAssignment())
	if f.loop.Advance(5 * time.Second); f.coordinator.accusations[f.committee[0]] == nil {
		f.Fatal("the coordinator has no evidence against holder 0")
	}
	beforeReconnect()
	f.filter = func(*delivery) {}
	if f.loop.Advance(time.Minute); f.verdicts[f.committee[0]] != protocol.OffenseInvalidECDSAPartialSignature {
		return errors.New("no replica has the evidence against holder 0 a minute after the outage")
	}
	return nil
}

func TestKnownIssueCoordinatorLosesEvidenceInACrash(t *testing.T) {
	t.Run("control", func(t *testing.T) {
		if err := convictDuringOutage(newECDSAFixture(t, 3, 2), func() {}); err != nil {
			t.Error(err)
		}
	})
	t.Run("crash", func(t *testing.T) {
		f := newECDSAFixture(t, 3, 2)
		knownissue.Bug{Name: "coordinator-loses-evidence"}.ExpectFailure(t, func() error {
			return convictDuringOutage(f, func() {
				// The timers of the crashed process remain in the shared loop.
				discarding := senderFunc(func(signature.PublicKey, message.Message) {})
				f.coordinator.sender, f.coordinator.config.Sender = discarding, discarding
				f.coordinator = f.newCoordinator(0)
			})
		})
	})
}
