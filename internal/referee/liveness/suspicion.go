package liveness

const (
	// An active tick adds activeTickCost to a debt that every tick reduces by one. Operators that delay their
	// heartbeats on purpose can therefore keep a suspicion active for 3 s at once, and a fifth of the time.
	activeTickCost = 5
	maxDebt        = 60 * (activeTickCost - 1)
)

// Suspicion says whether the leader acts on a suspected failure of many operators. The zero value is inactive.
type Suspicion struct {
	debt     int
	isActive bool
}

// Tick must be called every TickInterval.
func (s *Suspicion) Tick(isSuspected bool) {
	s.debt = max(s.debt-1, 0)
	if s.isActive = isSuspected && s.debt < maxDebt; s.isActive {
		s.debt += activeTickCost
	}
}

// IsActive returns the state as of the last Tick.
func (s *Suspicion) IsActive() bool { return s.isActive }
