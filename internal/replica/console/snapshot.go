package console

import (
	"context"
	"slices"
	"strings"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
)

// ejectionWarningPeriod is the time for which the header reports an ejection.
const ejectionWarningPeriod = 24 * time.Hour

// snapshot is the state of the cluster from which one page is built.
type snapshot struct {
	*ledger.View
	// IsCurrent is set if a quorum confirmed the view and Status is the leader's. Availability is unknown otherwise.
	IsCurrent bool
	Time      time.Time
	Status    *keyforgev1.GetStatusResponse
	// Margins is empty unless IsCurrent is set.
	Margins margins
	// describeSession is Source.FindSession for the page's request.
	describeSession func(protocol.SessionID) *keyforgev1.Session
	// searchVault is Source.SearchVault for that request.
	searchVault func(publicKey []byte) (*state.Vault, error)
	delays      Delays
}

// readSnapshot also returns a snapshot with an error, for the error page.
func (c *console) readSnapshot(ctx context.Context) (s *snapshot, err error) {
	s = &snapshot{Time: c.getTime(), delays: c.source.GetDelays()}
	s.searchVault = func(publicKey []byte) (*state.Vault, error) { return c.source.SearchVault(ctx, s.View, publicKey) }
	s.describeSession = func(id protocol.SessionID) *keyforgev1.Session { return c.source.FindSession(ctx, id.String()) }
	s.View, s.IsCurrent = c.source.ReadView(ctx)
	s.Status, err = c.source.ReadStatus(ctx, !s.IsCurrent)
	if err == nil {
		s.Status.Problems = slices.DeleteFunc(s.Status.Problems, func(problem *keyforgev1.Problem) bool {
			return strings.HasPrefix(problem.GetDescription(), statustext.OwnClosingsPrefix)
		})
	}
	s.IsCurrent = s.IsCurrent && err == nil && s.Status.GetReplica() == s.Status.GetLeader()
	if s.IsCurrent {
		s.Margins, err = c.margins.advanceScan(*s, maxMarginRowCount)
	}
	return s, err
}

// getHealth returns the worst condition. It is healthy only on current data without any problem.
func (s *snapshot) getHealth() health {
	unusableCount, problemCount := s.Margins.countUnusableKeys(), len(s.Status.GetProblems())
	unusableKeys := formatCount(unusableCount, "key")
	if len(s.Status.GetFailedHolders()) > 0 { // Those holders may also lack the shares of unchecked keys.
		unusableKeys = "At least " + unusableKeys
	}
	hasCoordinator := statustext.HasCoordinator(s.Status)
	switch {
	case s.lacksWitnesses() && unusableCount == 0:
		return health{"Too few witnesses: nothing can sign; cannot issue keys", "critical"}
	case !s.IsCurrent:
		return health{"No quorum", "critical"}
	case !hasCoordinator && !s.Status.GetReady():
		return health{"Nothing can sign; cannot issue keys", "critical"}
	case !hasCoordinator:
		return health{"Nothing can sign", "critical"}
	case unusableCount > 0 && !s.Status.GetReady():
		return health{unusableKeys + " cannot sign; cannot issue keys", "critical"}
	case unusableCount > 0:
		return health{unusableKeys + " cannot sign", "critical"}
	case !s.Status.GetReady():
		return health{"Cannot issue keys", "critical"}
	}
	ejectionCount := s.countRecentEjections()
	ejections := formatCount(ejectionCount, "ejection") + " in 24 hours"
	switch {
	case problemCount > 0 && ejectionCount > 0:
		return health{formatCount(problemCount, "problem") + "; " + ejections, "caution"}
	case ejectionCount > 0:
		return health{ejections, "caution"}
	case problemCount > 0:
		return health{formatCount(problemCount, "problem"), "caution"}
	case s.Margins.Scan == nil:
		return health{"Counting keys", "caution"}
	}
	return health{"Ready", "online"}
}

// lacksWitnesses reports whether the referee has a leader, and too few healthy witnesses to record anything.
func (s *snapshot) lacksWitnesses() bool {
	return s.Status.GetLeader() != "" &&
		statustext.SummarizeWitnesses(s.Status).HealthyCount < int(s.Status.GetRequiredWitnessCount())
}

func (s *snapshot) countRecentEjections() (count int) {
	for _, verdict := range s.Registry.Verdicts {
		if s.Time.Sub(verdict.Time.ToTime()) < ejectionWarningPeriod {
			count++
		}
	}
	return count
}

// getFailedHolders returns the members that failed the latest possession check of the generation at issueIndex.
func (s *snapshot) getFailedHolders(issueIndex uint64) protocol.IndexSet {
	return protocol.IndexSet(s.Status.GetFailedHolders()[issueIndex])
}
