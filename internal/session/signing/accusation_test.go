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
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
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

func TestEvidenceOutlastsAnOutageAndACrashOfItsCoordinator(t *testing.T) {
	t.Run("outage", func(t *testing.T) {
		if err := convictDuringOutage(newECDSAFixture(t, 3, 2), func() {}); err != nil {
			t.Error(err)
		}
	})
	t.Run("crash", func(t *testing.T) {
		f := newECDSAFixture(t, 3, 2)
		if err := convictDuringOutage(f, func() {
			// The timers of the crashed process remain in the shared loop.
			discarding := senderFunc(func(signature.PublicKey, message.Message) {})
			f.coordinator.sender, f.coordinator.config.Sender = discarding, discarding
			f.coordinator = f.newCoordinator(0)
		}); err != nil {
			t.Error(err)
		}
	})
}

func TestHolderSubmitsOnlyValidEvidenceAgainstAnOperatorWithoutAVerdict(t *testing.T) {
	f := newECDSAFixture(t, 3, 2)
	if err := convictDuringOutage(f, func() {}); err != nil {
		t.Fatal(err)
	}
	encoded := message.Append(nil, f.holders[1].processes[0].accuser.accusations[f.committee[0]].submission)
	for name, edit := range map[string]func(*SignerConfig, *protocol.ECDSAEvidence){
		"valid":  func(*SignerConfig, *protocol.ECDSAEvidence) {},
		"forged": func(_ *SignerConfig, e *protocol.ECDSAEvidence) { e.Envelope.Signature[0]++ },
		"ejected": func(c *SignerConfig, _ *protocol.ECDSAEvidence) {
			c.IsEjected = func(signature.PublicKey) bool { return true }
		},
		"no operator": func(c *SignerConfig, _ *protocol.ECDSAEvidence) {
			c.IsOperator = func(signature.PublicKey) bool { return false }
		},
	} {
		config, sentCount := f.holders[2].config, 0
		config.Sender = senderFunc(func(signature.PublicKey, message.Message) { sentCount++ })
		isStored := false
		config.StoreAccusation = func(_ signature.PublicKey, m message.SignerAccusation) { isStored = m != nil }
		submission := protocoltest.Require(message.Decode(encoded)).(*message.ECDSAEvidenceSubmission)
		edit(&config, &submission.Evidence)
		signer := NewSigner(config)
		for range 2 * maxRelayedEvidenceCount {
			signer.HandleMessage(f.getCoordinatorKey(), submission)
		}
		runs := signer.runsByCoordinator[f.getCoordinatorKey()]
		heldCount := runs.relayedEvidenceCount
		if f.loop.Advance(time.Minute); sentCount > 0 != (name == "valid") || isStored != (name == "valid") ||
			heldCount > maxRelayedEvidenceCount || runs.relayedEvidenceCount != 0 {
			t.Errorf("%s: the holder has sent %d messages, stored: %t, held %d, and still holds %d", name, sentCount, isStored,
				heldCount, runs.relayedEvidenceCount)
		}
	}
}
