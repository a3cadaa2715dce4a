package signing

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/session/signing/signingtest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// These tests repeat the faults of ecdsa_coordinator_test.go with exchanges, which its fixture refuses.

// Every pair round is then in the cached pass, so only an invalid partial signature is evidence.
func TestECDSAWithExchangesCompletesDespiteEachCheatInEachRound(t *testing.T) {
	t.Parallel()
	for _, kind := range []signingtest.Kind{signingtest.Silent, signingtest.Invalid, signingtest.Malformed,
		signingtest.Undecodable, signingtest.FalseComplaint, signingtest.FalseEvidence} {
		for round := dkls.RoundExtend; round <= dkls.RoundSign; round++ {
			if testing.Short() && kind != signingtest.Invalid {
				continue
			}
			t.Run(fmt.Sprint(kind, "/", round), func(t *testing.T) {
				f := newExchangeFixture(t, 4, 3)
				f.preferHolders(0)
				f.holders[0].cheat = signingtest.Cheat{Kind: kind, Round: round}
				f.requireSignature(2, 1)
				isConvicted := f.verdicts[f.committee[0]] != 0
				if delete(f.verdicts, f.committee[0]); f.attemptCount != 2 || len(f.verdicts) > 0 {
					t.Errorf("%d attempts convicted the honest holders %v, expected 2 and none", f.attemptCount, f.verdicts)
				}
				if expected := kind == signingtest.Invalid && round == dkls.RoundSign; isConvicted != expected {
					t.Errorf("convicted is %v, expected %v", isConvicted, expected)
				}
			})
		}
	}
}

func TestECDSAWithExchangesCompletesThroughARestartAfterEachMessage(t *testing.T) {
	t.Parallel()
	for delayCount := range 16 {
		for number := range 2 {
			if testing.Short() && delayCount%4 != 1 {
				continue
			}
			t.Run(fmt.Sprint(delayCount, "/", number), func(t *testing.T) {
				f := newExchangeFixture(t, 2, 2)
				assignment, h := f.assignRun(f.buildAssignment()), f.holders[number]
				f.loop.Advance(time.Duration(delayCount) * linkDelay)
				h.processes = []*Signer{NewSigner(h.config)}
				if f.waitForSignature(assignment); f.attemptCount > 2 || len(f.verdicts) > 0 {
					t.Errorf("the restart led to %d attempts and the verdicts %v", f.attemptCount, f.verdicts)
				}
				f.requireNoFailedCheck()
			})
		}
	}
}

func (f *ecdsaFixture) requireNoFailedCheck() {
	f.Helper()
	for number, h := range f.holders {
		for _, process := range h.processes {
			for peerNumber, peer := range f.committee {
				if process.setups.GetPeerStatus(peer).HasFailedCheck {
					f.Errorf("honest holder %d has failed a check of holder %d", peerNumber, number)
				}
			}
		}
	}
}

func TestHoldersThatRunTwiceFailNoCheckOfAnExchange(t *testing.T) {
	f := newExchangeFixture(t, 2, 2)
	for _, h := range f.holders {
		h.processes = append(h.processes, NewSigner(h.config))
	}
	for position := range 4 {
		slices.Reverse(f.holders[position%2].processes) // The first process to join takes part.
		f.requireSignature(1, 1)
	}
	if f.requireNoFailedCheck(); len(f.verdicts) > 0 {
		t.Errorf("the verdicts are %v", f.verdicts)
	}
}

// The holder receives each earlier request again while it computes, and so queues it.
func TestRequestsReplayedDuringAComputationYieldOneAnswerPerStep(t *testing.T) {
	f := newExchangeFixture(t, 2, 2)
	f.exchangeSetups()
	f.holders[0].workDuration = 4 * linkDelay
	var requests []*delivery
	signatures, answerCount := make(map[dkls.Step][]byte), 0
	f.isDropped = func(d *delivery) bool {
		switch sent := d.message.(type) {
		case *message.ECDSARequest:
			if d.to == f.committee[0] {
				requests = append(requests, d)
				for _, replayed := range requests {
					f.loop.Schedule(2*linkDelay, func() { f.deliverMessage(replayed) })
				}
				f.loop.Schedule(6*linkDelay, func() { f.deliverMessage(d) })
				f.loop.Schedule(7*linkDelay, func() { f.deliverMessage(requests[0]) })
			}
		case *message.ECDSAAnswer:
			if d.from == f.committee[0] {
				if first := signatures[sent.Step]; first != nil && !bytes.Equal(first, sent.Envelope.Signature[:]) {
					t.Errorf("the holder has signed two envelopes in step %v", sent.Step)
				}
				signatures[sent.Step], answerCount = sent.Envelope.Signature[:], answerCount+1
			}
		}
		return false
	}
	f.assignRun(f.buildAssignment())
	if f.loop.Advance(minStragglerTimeout - linkDelay); len(signatures) != 4 || answerCount <= 4 {
		t.Errorf("the holder sent %d answers in %d steps, expected 4 steps and a repetition", answerCount, len(signatures))
	}
}
