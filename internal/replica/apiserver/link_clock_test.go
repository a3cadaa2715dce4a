package apiserver_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// acceptsOutdatedReplacement reports whether the API records a replacement from a host whose clock is clockLead fast,
// after another host has enrolled and replaced the same key.
func acceptsOutdatedReplacement(t *testing.T, clockLead time.Duration) (isAccepted bool) {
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
	runAfterEnrollment(time.Hour+clockLead, func(t *testing.T, s *virtualService) {
		outdated = s.prepareLink(t, "second", nil)
	})
	runAfterEnrollment(time.Hour, func(t *testing.T, s *virtualService) {
		for _, keyName := range []string{"second", "third"} {
			time.Sleep(5 * time.Second)
			if !s.submitLink(s.prepareLink(t, keyName, nil)) {
				t.Fatalf("the API refuses the replacement by key %q", keyName)
			}
		}
		if isAccepted = s.submitLink(s.signLink(*outdated)); isAccepted {
			s.requireActiveKey(t, "second")
		}
	})
	return isAccepted
}

func TestKnownIssueLinkOfAFastClockRestoresAReplacedKey(t *testing.T) {
	if acceptsOutdatedReplacement(t, 0) {
		t.Fatal("the API accepts the outdated replacement from a correct clock")
	}
	knownissue.Bug{Name: "fast-clock-link-restores-replaced-key"}.ExpectFailure(t, func() error {
		if acceptsOutdatedReplacement(t, time.Minute) {
			return errors.New("a link from a clock that is 60 s fast restores the replaced spending key")
		}
		return nil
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

func TestKnownIssueSlowClockCannotReplaceAKeyAfterALastResort(t *testing.T) {
	if !acceptsReplacementAfterLastResort(t, 2*time.Minute) {
		t.Fatal("the API refuses the replacement from a clock that is 120 s slow")
	}
	knownissue.Bug{Name: "slow-clock-refuses-replacement-after-last-resort"}.ExpectFailure(t, func() error {
		if !acceptsReplacementAfterLastResort(t, 4*time.Minute) {
			return errors.New("the API refuses the replacement from a clock that is 240 s slow")
		}
		return nil
	})
}
