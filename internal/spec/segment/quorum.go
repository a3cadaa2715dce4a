// Package segment defines the unit in which witnesses store the ledger: a range of entries, encrypted and
// erasure-coded into one piece per witness, under a header that two replicas sign. It has no clock, I/O or state, and
// treats the entries as opaque bytes. docs/witnesses.md is its specification.
package segment

import "fmt"

// MaxWitnessCount is the size limit of a witness set.
const MaxWitnessCount = 63

// Quorum holds the thresholds of one witness set.
type Quorum struct {
	// WitnessCount (n) is the size of the set.
	WitnessCount int
	// FaultCount (f) is the number of witnesses that may lie or have rolled-back disks.
	FaultCount int
	// AcknowledgementCount (W) witnesses must store a segment. Two such subsets share a correct witness.
	AcknowledgementCount int
	// DataPieceCount (k) pieces decode a segment.
	DataPieceCount int
	// DenialCount (X) witnesses that lack a segment prove that fewer than AcknowledgementCount have acknowledged it.
	DenialCount int
}

// NewQuorum returns the thresholds for 1 to MaxWitnessCount witnesses. maxFaultCount is the cluster's committee size
// minus its threshold.
func NewQuorum(witnessCount, maxFaultCount int) Quorum {
	if witnessCount < 1 || witnessCount > MaxWitnessCount || maxFaultCount < 0 {
		panic(fmt.Sprintf("witnessCount is %d and maxFaultCount is %d, expected 1 to %d and at least 0", witnessCount,
			maxFaultCount, MaxWitnessCount))
	}
	faultCount := min(maxFaultCount, (witnessCount-1)/3)
	acknowledgementCount := (witnessCount+faultCount)/2 + 1
	return Quorum{
		WitnessCount:         witnessCount,
		FaultCount:           faultCount,
		AcknowledgementCount: acknowledgementCount,
		DataPieceCount:       max(1, (acknowledgementCount-2*faultCount+1)/2),
		DenialCount:          witnessCount - acknowledgementCount + faultCount + 1,
	}
}
