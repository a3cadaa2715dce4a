package liveness

import "time"

const (
	// AbsenceInterval limits a flapping operator to 5,760 records a day.
	AbsenceInterval = 30 * time.Second
	// absenceBurst is the number of absences in a row that are recorded without delay.
	absenceBurst = 10
)

// AbsenceLimit is a token bucket for the records that mark one operator offline, because each is permanent.
// An operator's return is never delayed. The zero value is full.
type AbsenceLimit struct {
	// refillTime is when the bucket is full again.
	refillTime time.Duration
}

// RecordAbsence records a transition from online.
func (l *AbsenceLimit) RecordAbsence(now time.Duration) {
	l.refillTime = max(l.refillTime, now) + AbsenceInterval
}

// IsAllowed reports whether the operator may be marked offline.
func (l *AbsenceLimit) IsAllowed(now time.Duration) bool {
	return l.refillTime-now <= (absenceBurst-1)*AbsenceInterval
}
