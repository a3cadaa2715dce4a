package status

import (
	"cmp"
	"time"
)

// problemID stays the same while the figures in a problem's description change.
type problemID struct{ node, format, remedy string }

// History remembers when the current problems of one replica started. Its zero value is empty.
type History struct {
	startTimeByID map[problemID]time.Time
}

// SetStartTimes sets the start time of each of problems that lacks one, which is now for a new problem, and forgets
// all others.
func (h *History) SetStartTimes(problems []Problem, now time.Time) {
	current := make(map[problemID]time.Time, len(problems))
	for index, problem := range problems {
		id := problemID{problem.Node, problem.format, problem.Remedy}
		startTime, found := h.startTimeByID[id]
		if !found {
			startTime = now
		}
		startTime = cmp.Or(problem.StartTime, startTime)
		problems[index].StartTime, current[id] = startTime, startTime
	}
	h.startTimeByID = current
}

// GetEarlierTime returns the earlier of a and b, or b if a is zero.
func GetEarlierTime(a, b time.Time) time.Time {
	if a.IsZero() || b.Before(a) {
		return b
	}
	return a
}
