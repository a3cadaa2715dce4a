package apiserver_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/session/signing"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// deliverOutdatedReplacement requires that the API and the ledger refuse a withheld replacement from a host whose clock
// is clockLead fast, after another host has enrolled and replaced the same key. With isSignerFast, the offline machine
// has the same lead. It reports whether a holder would accept that link in a certified record.
func deliverOutdatedReplacement(t *testing.T, clockLead time.Duration, isSignerFast bool) (isAccepted bool) {
	runAfterEnrollment := func(delay time.Duration, run func(t *testing.T, s *virtualService)) {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.selectVersionNow(protocol.Version7)
			requireSuccess(t, s.enrollTwoApprovers(t))
			time.Sleep(delay)
			run(t, s)
		})
	}
	// Virtual time is monotonic, so the fast host creates its link in a separate run with the same ledger.
	var outdated *protocol.ChainLink
	var requestText string
	runAfterEnrollment(time.Hour+clockLead, func(t *testing.T, s *virtualService) {
		outdated, requestText = s.prepareLinkRequest(t, "second", nil)
	})
	runAfterEnrollment(time.Hour, func(t *testing.T, s *virtualService) {
		outdated = s.signLink(*outdated)
		if !isSignerFast {
			start := time.Now()
			protocoltest.Require(signOffline(requestText))
			if delay := time.Since(start); delay > clockLead {
				t.Errorf("the offline machine has waited %v, expected at most %v", delay, clockLead)
			}
		}
		for _, keyName := range []string{"second", "third"} {
			time.Sleep(5 * time.Second)
			if !s.submitLink(s.prepareLink(t, keyName, nil)) {
				t.Fatalf("the API refuses the replacement by key %q", keyName)
			}
		}
		for _, link := range []*protocol.ChainLink{outdated, removeBinding(outdated)} {
			if s.submitLink(link) || s.fixture.SubmitCommand(s.newLinkCommand(link)).Rejection == nil {
				t.Errorf("the API or the ledger accepts the outdated replacement from a clock that is %v fast", clockLead)
			}
		}
		s.requireActiveKey(t, "third")
		isAccepted = s.isAcceptedByHolder(outdated)
	})
	return isAccepted
}

func TestWithheldLinkOfAFastHostRestoresNoReplacedKey(t *testing.T) {
	for _, clockLead := range []time.Duration{0, time.Minute, 5 * time.Minute} {
		if deliverOutdatedReplacement(t, clockLead, false) {
			t.Errorf("a holder accepts the outdated replacement from a clock that is %v fast", clockLead)
		}
	}
}

func TestWithheldLinkOfAFastRecoveryMachineRestoresNoReplacedKey(t *testing.T) {
	for _, clockLead := range []time.Duration{time.Minute, 365 * 24 * time.Hour} {
		deliverOutdatedReplacement(t, clockLead, true)
	}
}

func TestKnownIssueThreeReplicasCertifyTheWithheldLinkOfAFastRecoveryMachine(t *testing.T) {
	knownissue.Bug{Name: "fast-clock-link-restores-replaced-key"}.ExpectFailure(t, func() error {
		if deliverOutdatedReplacement(t, time.Minute, true) {
			return errors.New("a holder accepts a certified link from two clocks that are 60 s fast")
		}
		return nil
	})
}

func TestReplacementFailsIfTheLeaderOmitsItsBinding(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version6)
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.selectVersionNow(protocol.Version7)
		replaceKey := func(keyName string, omitsBinding bool) error {
			s.omitsBindings.Store(omitsBinding)
			return selectError(s.connectClient(t, "alice", s.endpoints...).ReplaceSpendingKey(t.Context(),
				derivePublicKey(keyName), ledgertest.GetRecoveryKey("alice")))
		}
		requireError(t, replaceKey("second", true), client.ErrVerification, "has omitted the binding")
		requireSuccess(t, replaceKey("third", false))
		requireError(t, replaceKey("fourth", true), client.ErrConflict, "has no binding_signature")
		s.requireActiveKey(t, "third")
	})
}

// A faulty leader can mark any link as returned.
func TestReturnedLinkReplacesNoKeyThatIsBoundToTheLastResort(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		isReturned := func(keyName string) bool {
			link := *s.getChain().Latest
			link.Sequence = link.ComputeNextSequence(time.Now())
			link.SpendingKey = ledgertest.EncodeKey(deriveSigner(keyName))
			return s.fixture.SubmitCommand(s.newLinkCommand(removeBinding(s.signLink(link)))).Rejection == nil
		}
		if isReturned("withheld") || isReturned("spending") {
			t.Fatal("the ledger accepts a returned link without a last resort")
		}
		s.commitLastResortNow()
		if !isReturned("lost") || !isReturned("also lost") || !s.submitLink(s.prepareLink(t, "next", nil)) {
			t.Fatal("the ledger refuses a lost link, or the replacement after it")
		}
		if isReturned("withheld") || !isReturned("next") {
			t.Fatal("the ledger accepts a returned link with another key, or refuses one with the same key")
		}
	})
}

// The virtual time is that of the waiting host and the offline machine. The other links are dated an hour earlier.
func TestFastHostSubmitsNoLinkAfterAnotherReplacement(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		refereeTime := time.Now().Add(time.Minute)
		time.Sleep(time.Hour)
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		_, err := host.ReplaceSpendingKey(t.Context(), derivePublicKey("second"), &client.OfflineSigner{
			PublicKey: recoveryKey.Public(), RequestSignature: func(text string) (client.Hex, error) {
				for _, keyName := range []string{"second", "third"} {
					link := *s.getChain().Latest
					link.Sequence = link.ComputeNextSequence(refereeTime)
					link.SpendingKey = ledgertest.EncodeKey(deriveSigner(keyName))
					command := s.newLinkCommand(s.signLink(link))
					command.Time = record.NewTimestamp(refereeTime)
					s.fixture.CommitCommand(command)
				}
				return signOffline(text)
			}})
		requireError(t, err, client.ErrConflict, "a later link has made")
		s.requireActiveKey(t, "third")
		protocoltest.Require(host.ReplaceSpendingKey(t.Context(), derivePublicKey("fourth"), recoveryKey))
		s.requireActiveKey(t, "fourth")
	})
}

// acceptsReplacementAfterLastResort reports whether the API records a replacement from a host whose clock is clockLag
// slow, directly after a last resort.
func acceptsReplacementAfterLastResort(t *testing.T, clockLag time.Duration) (isAccepted bool) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		time.Sleep(time.Hour)
		// The host creates its link clockLag before the record's time, and the API checks it at that time.
		refereeTime := time.Now().Add(clockLag)
		signed := &record.SignedAction{Action: ledgertest.NewRecovery(s.fixture.GetView(), 1, true),
			Expiry: record.NewTimestamp(refereeTime)}
		signed.Approvals = ledgertest.SignAsQuorum(s.fixture.Genesis, signed.ComputeDigest(s.fixture.Genesis.ClusterID))
		s.fixture.CommitCommand(state.NewCommand(refereeTime, signed))
		link := s.prepareLink(t, "next", nil)
		time.Sleep(time.Until(refereeTime))
		if isAccepted = s.submitLink(link); !isAccepted && !s.submitLink(s.prepareLink(t, "next", nil)) {
			t.Fatal("the API refuses the replacement from a correct clock")
		}
		s.requireActiveKey(t, "next")
	})
	return isAccepted
}

func TestSlowClockReplacesAKeyAfterALastResort(t *testing.T) {
	for _, clockLag := range []time.Duration{2 * time.Minute, 4 * time.Minute} {
		if !acceptsReplacementAfterLastResort(t, clockLag) {
			t.Errorf("the API refuses the replacement from a clock that is %v slow", clockLag)
		}
	}
}

func TestSlowRecoveryMachineReplacesAKeyAfterALastResort(t *testing.T) {
	// Virtual time is monotonic, so the slow machine answers in a separate run, which ends before the host continues.
	type signingRequest struct {
		text     string
		clockLag time.Duration
	}
	type signingResult struct {
		shown  string
		answer client.Hex
		err    error
	}
	requests, results := make(chan signingRequest), make(chan signingResult)
	defer close(requests)
	go func() {
		for received := range requests {
			var result signingResult
			synctest.Test(t, func(*testing.T) {
				time.Sleep(time.Until(ledgertest.Now.Add(time.Hour - received.clockLag)))
				request, err := client.ParseRecoveryRequest(received.text)
				if result.err = err; err == nil {
					result.shown = request.String()
					result.answer, result.err = request.SignRequest(ledgertest.GetRecoveryKey("alice"))
				}
			})
			results <- result
		}
	}()
	for _, clockLag := range []time.Duration{6 * time.Minute, 20 * 365 * 24 * time.Hour} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.selectVersionNow(protocol.Version7)
			requireSuccess(t, s.enrollTwoApprovers(t))
			time.Sleep(time.Hour)
			s.commitLastResortNow()
			slowMachine := &client.OfflineSigner{PublicKey: ledgertest.GetRecoveryKey("alice").Public(),
				RequestSignature: func(text string) (client.Hex, error) {
					requests <- signingRequest{text, clockLag}
					result := <-results
					if result.err == nil && !strings.Contains(result.shown, "WARNING: the request is dated after") {
						t.Errorf("the machine shows %q, expected a warning about its clock", result.shown)
					}
					return result.answer, result.err
				}}
			host := s.connectClient(t, "alice", s.endpoints...)
			protocoltest.Require(host.ReplaceSpendingKey(t.Context(), derivePublicKey("next"), slowMachine))
			s.requireActiveKey(t, "next")
			protocoltest.Require(host.EnrollApprovers(t.Context(), derivePublicKey("last"), threeApprovers, slowMachine))
			s.requireActiveKey(t, "last")
			if linkTime := int64(s.getChain().Latest.GetTime()); linkTime > time.Now().Add(-5*time.Minute).Unix() {
				t.Errorf("the link's time is %d, expected that of the slow machine", linkTime)
			}
		})
	}
}

func TestKnownIssueHoldersOfALostLinkRefuseABackdatedOne(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		time.Sleep(time.Minute)
		slowLink := s.prepareLink(t, "next", nil) // A machine that is an hour slow gives its link this sequence.
		time.Sleep(time.Hour)
		lost := s.prepareLink(t, "lost", nil)
		s.commitLastResortNow()
		holder := signing.Policy{Authority: s.fixture.GetView().GetAuthority(),
			ReadLink:  func(protocol.Digest) (protocol.ChainLink, error) { return *lost, nil },
			StoreLink: func(protocol.Digest, *protocol.ChainLink) error { return nil }}
		if !s.submitLink(s.signLink(*slowLink)) {
			t.Fatal("the API refuses the backdated link")
		}
		knownissue.Bug{Name: "backdated-link-stops-signing"}.ExpectFailure(t, func() error {
			return holder.RememberChain(s.getChain())
		})
		time.Sleep(time.Second)
		if !s.submitLink(s.prepareLink(t, "last", nil)) || holder.RememberChain(s.getChain()) != nil {
			t.Error("the API or the holder refuses the next link, from a correct clock")
		}
	})
}

// Release 0.5.0 ignores the branch in a request, and returns only the link's signature.
func TestOfflineMachineWithoutBindingsSignsUntilTheTenantHasOne(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version6)
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.selectVersionNow(protocol.Version7)
		host, recoveryKey := s.connectClient(t, "alice", s.endpoints...), ledgertest.GetRecoveryKey("alice")
		earlierMachine := &client.OfflineSigner{PublicKey: recoveryKey.Public(),
			RequestSignature: func(text string) (client.Hex, error) {
				answer, err := signOffline(text)
				_, sequenceSize := binary.Uvarint(answer)
				return answer[sequenceSize+1:][:ed25519.SignatureSize], err
			}}
		protocoltest.Require(host.ReplaceSpendingKey(t.Context(), derivePublicKey("second"), earlierMachine))
		protocoltest.Require(host.ReplaceSpendingKey(t.Context(), derivePublicKey("third"), recoveryKey))
		s.lacksWitnesses.Store(true) // The referee then withholds its refusal.
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := host.ReplaceSpendingKey(ctx, derivePublicKey("fourth"), earlierMachine)
		s.lacksWitnesses.Store(false)
		requireError(t, err, client.ErrConflict, "upgrade the host and the machine with the recovery key")
		s.requireActiveKey(t, "third")
	})
}
