package record

import "time"

// restartTermStep leaves room for the elections, log entries and closing requests of the previous branch.
const restartTermStep = 1 << 20

// ChooseRestartTerm returns the RestartTerm of a new recovery. It exceeds latestTerm, the highest one of any earlier
// recovery, whatever the clock says. The clock only orders it after recoveries that left no record.
func ChooseRestartTerm(now time.Time, latestTerm uint64) uint64 {
	if seconds := uint64(max(now.Unix(), 0)); seconds > latestTerm {
		return seconds
	}
	return latestTerm + restartTermStep
}
