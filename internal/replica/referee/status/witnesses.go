package status

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// WitnessHealth is one replica's assessment of a witness.
type WitnessHealth uint8

// The values of WitnessHealth.
const (
	WitnessHealthy WitnessHealth = iota
	WitnessDisconnected
	// WitnessUnresponsive has not reported its head in time.
	WitnessUnresponsive
	// WitnessFailing reports that it cannot write to its store.
	WitnessFailing
	// WitnessFenced reports a later term than the ledger's.
	WitnessFenced
	// WitnessConflicting reports a head that the ledger contradicts.
	WitnessConflicting
)

func (h WitnessHealth) String() string {
	return [...]string{"healthy", "disconnected", "unresponsive", "failing", "fenced", "conflicting"}[h]
}

// Witness describes one member of the witness set.
type Witness struct {
	Operator protocol.OperatorID
	Health   WitnessHealth
}

// Witnessing describes the set that witnesses the first unwitnessed entry. It is zero before protocol version 6.
type Witnessing struct {
	Quorum segment.Quorum
	// Members is in the order of the set.
	Members       []Witness
	WitnessedSize uint64
}

// CountHealthy returns the number of members with WitnessHealthy.
func (w *Witnessing) CountHealthy() (count int) {
	for _, member := range w.Members {
		if member.Health == WitnessHealthy {
			count++
		}
	}
	return count
}
