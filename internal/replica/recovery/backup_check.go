package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// ErrErasedSecrets is wrapped by the error for a ledger that is not known to hold the latest recorded backup.
var ErrErasedSecrets = errors.New("operators may have erased secrets that the keys of this ledger need")

// BackupCheck compares a ledger with the recorded backups that its active operators report. The reports are unsigned,
// because a certified one could be replayed from an abandoned branch.
type BackupCheck struct {
	// ConfirmingCount operators report no backup that the ledger lacks, and SilentCount have not reported.
	ConfirmingCount, SilentCount int
	// MissingSizes holds the size of each report that the ledger lacks. It is 0 for an operator that knows no backup, and
	// has erased a secret that the ledger needs.
	MissingSizes []uint64
}

// CompareBackups takes status.Replica.ReportedBackups.
func CompareBackups(view *ledger.View, reports map[signature.PublicKey]message.BackupNotice) (BackupCheck, error) {
	var check BackupCheck
	for _, operator := range view.Registry.Operators {
		if !operator.IsQuorumMember(view.Genesis) {
			continue
		}
		report, hasReported := reports[operator.SigningKey]
		backup := report.Backup
		neededIndex := slices.IndexFunc(operator.Epochs, (*state.Epoch).IsReferenced)
		needsKeyFile := backup.Size == 0 && neededIndex >= 0 // The operator may have lost its data directory.
		switch isContained, err := containsBoundary(view, segment.Boundary(backup)); {
		case err != nil:
			return BackupCheck{}, err
		case !hasReported || needsKeyFile && report.OldestEpoch == 0:
			check.SilentCount++
		case needsKeyFile && report.OldestEpoch > operator.Epochs[neededIndex].Keys.Epoch:
			check.MissingSizes = append(check.MissingSizes, 0)
		case isContained || backup.Size == 0:
			check.ConfirmingCount++
		default:
			check.MissingSizes = append(check.MissingSizes, backup.Size)
		}
	}
	return check, nil
}

// IsFinal reports whether the silent operators cannot change the result of Verify.
func (c BackupCheck) IsFinal(maxFaultCount int) bool {
	return len(c.MissingSizes) > maxFaultCount || len(c.MissingSizes)+c.SilentCount <= maxFaultCount
}

// Verify fails if a correct operator knows a recorded backup that the ledger lacks, or unless a majority confirms the
// ledger. maxFaultCount liars can cause neither.
func (c BackupCheck) Verify(maxFaultCount int) error {
	missingCount := len(c.MissingSizes)
	operatorCount := c.ConfirmingCount + c.SilentCount + missingCount
	switch {
	case missingCount > maxFaultCount:
		size := slices.Sorted(slices.Values(c.MissingSizes))[missingCount-1-maxFaultCount]
		if size == 0 {
			return fmt.Errorf("%w: %d of %d operators have erased them or report a later backup; restore the latest recorded "+
				"backup", ErrErasedSecrets, missingCount, operatorCount)
		}
		return fmt.Errorf("%w: it lacks a recorded backup of %s, which %d of %d operators report; restore that backup",
			ErrErasedSecrets, protocol.FormatCount(size, "entry", "entries"), missingCount, operatorCount)
	case 2*c.ConfirmingCount <= operatorCount:
		return fmt.Errorf("%w: %d of %d operators confirm that it holds the latest recorded backup, expected %d; start more "+
			"operators", ErrErasedSecrets, c.ConfirmingCount, operatorCount, operatorCount/2+1)
	}
	return nil
}
