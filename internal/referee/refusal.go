package referee

import (
	"errors"
	"fmt"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

// Delays that refusals ask clients to wait.
const (
	minOverloadRetryDelay = 100 * time.Millisecond
	maxOverloadRetryDelay = 5 * time.Second
	unavailableRetryDelay = 500 * time.Millisecond
	diskRetryDelay        = 5 * time.Second
)

func newRefusal(reason keyforgev1.Reason, retryAfter time.Duration, format string, arguments ...any) *apiserver.Refusal {
	return &apiserver.Refusal{Reason: reason, Message: fmt.Sprintf(format, arguments...), RetryAfter: retryAfter}
}

// convertError translates an error of the replication layer or the ledger to what apiserver.Backend returns.
func convertError(err error) error {
	_, isRejection := errors.AsType[*ledger.Rejection](err)
	switch {
	case errors.Is(err, replication.ErrNotLeader), errors.Is(err, replication.ErrLeadershipLost):
		return apiserver.ErrNotLeader
	case errors.Is(err, replication.ErrUnavailable):
		return newRefusal(keyforgev1.Reason_REASON_NO_QUORUM, 0, "%v", err)
	case errors.Is(err, replication.ErrOverloaded):
		return newRefusal(keyforgev1.Reason_REASON_OVERLOADED, minOverloadRetryDelay, "%v", err)
	case isRejection:
		return newRefusal(keyforgev1.Reason_REASON_REJECTED, 0, "%v", err)
	}
	return err
}

// checkAdmission returns the reason why no session can open now, or nil.
func (l *leader) checkAdmission() *apiserver.Refusal {
	// One follower with a full disk stops by itself and costs only redundancy.
	if names := l.listLowDiskReplicas(); l.isDiskLow || len(names) > 1 {
		return newRefusal(keyforgev1.Reason_REASON_DISK_FULL, diskRetryDelay,
			"free disk space on %s is below the watermark, and the rest is kept for verdicts; add disk space", statustext.FormatNames(names))
	}
	if err := l.pool.registry.CheckPool(); err != nil {
		return newRefusal(keyforgev1.Reason_REASON_TOO_FEW_OPERATORS, unavailableRetryDelay, "%v; start the admitted operators, or admit more", err)
	}
	if l.pool.checkSettled() && l.pool.onlineCount < int(l.genesis.Threshold) {
		return newRefusal(keyforgev1.Reason_REASON_TOO_FEW_OPERATORS, unavailableRetryDelay, "%d operators are online, a session needs %d; unreachable: %s",
			l.pool.onlineCount, l.genesis.Threshold, statustext.FormatNames(l.pool.listUnavailableOperators()))
	}
	return nil
}

func (l *leader) listLowDiskReplicas() (names []string) {
	for index, report := range l.replicaReports {
		if report != nil && report.IsDiskLow || index == int(l.id-1) && l.isDiskLow {
			names = append(names, l.genesis.Referees[index].Name)
		}
	}
	return names
}
