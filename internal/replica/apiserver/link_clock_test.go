package apiserver_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// acceptsOutdatedReplacement reports whether the API records a withheld replacement from a host whose clock is
// clockLead fast, after another host has enrolled and replaced the same key. With isSignerFast, the offline machine has
// the same lead.
func acceptsOutdatedReplacement(t *testing.T, clockLead time.Duration, isSignerFast bool) (isAccepted bool) {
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
		if isAccepted = s.submitLink(s.signLink(*outdated)); isAccepted {
			s.requireActiveKey(t, "second")
		} else if s.isAcceptedByHolder(s.signLink(*outdated)) {
			t.Error("a holder accepts the link that the API refuses")
		}
	})
	return isAccepted
}

func TestWithheldLinkOfAFastHostRestoresNoReplacedKey(t *testing.T) {
	for _, clockLead := range []time.Duration{0, time.Minute, 5 * time.Minute} {
		if acceptsOutdatedReplacement(t, clockLead, false) {
			t.Errorf("the API accepts the outdated replacement from a clock that is %v fast", clockLead)
		}
	}
}

func TestKnownIssueWithheldLinkOfAFastRecoveryMachineRestoresAReplacedKey(t *testing.T) {
	knownissue.Bug{Name: "fast-clock-link-restores-replaced-key"}.ExpectFailure(t, func() error {
		if acceptsOutdatedReplacement(t, time.Minute, true) {
			return errors.New("a link from two clocks that are 60 s fast restores the replaced spending key")
		}
		return nil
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

func TestKnownIssueSlowRecoveryMachineCannotReplaceAKeyAfterALastResort(t *testing.T) {
	// Virtual time is monotonic, so the slow machine receives the request in a separate run.
	var requestText string
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.Version7)
		requireSuccess(t, s.enrollTwoApprovers(t))
		time.Sleep(time.Hour)
		s.commitLastResortNow()
		_, requestText = s.prepareLinkRequest(t, "next", nil)
	})
	parseWithClockLag := func(clockLag time.Duration) (err error) {
		runVirtualService(t, func(*testing.T, *virtualService) {
			time.Sleep(time.Until(ledgertest.Now.Add(time.Hour - clockLag)))
			_, err = client.ParseRecoveryRequest(requestText)
		})
		return err
	}
	requireSuccess(t, parseWithClockLag(4*time.Minute))
	knownissue.Bug{Name: "slow-clock-refuses-replacement-after-last-resort"}.ExpectFailure(t,
		func() error { return parseWithClockLag(6 * time.Minute) })
}
