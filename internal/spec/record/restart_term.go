package record

import "time"

// restartTermStep leaves room for the elections, log entries and closing requests of the previous branch.
const restartTermStep = 1 << 20

// minRestartTerm is a Unix time in 2001. Every release has chosen higher restart terms, and elections do not reach it.
const minRestartTerm = 1_000_000_000

// IsTermAfterRecovery reports whether the Raft term follows a recovery, including one that left no record.
func IsTermAfterRecovery(term uint64) bool { return term >= minRestartTerm }

// ChooseRestartTerm returns the RestartTerm of a new recovery. It exceeds latestTerm, the highest one of any earlier
// recovery, whatever the clock says. The clock only orders it after recoveries that left no record.
func ChooseRestartTerm(now time.Time, latestTerm uint64) uint64 {
	if seconds := uint64(max(now.Unix(), 0)); seconds > latestTerm {
		return seconds
	}
	return latestTerm + restartTermStep
}
