package simulation

import "time"

// Summary is the total of several runs.
type Summary struct {
	SeedCount, ViolationCount uint64
	// MaxConvergenceTime covers the runs without a violation.
	MaxConvergenceTime time.Duration
	Counters
}

// AddResult adds one run to the totals.
func (s *Summary) AddResult(result Result) {
	s.SeedCount++
	if result.Violation != nil {
		s.ViolationCount++
	} else {
		s.MaxConvergenceTime = max(s.MaxConvergenceTime, result.ConvergenceTime)
	}
	s.Faults += result.Faults
	s.Messages += result.Messages
	s.Reads += result.Reads
	s.Keys += result.Keys
	s.Reshares += result.Reshares
	s.Disputed += result.Disputed
	s.Aborted += result.Aborted
	s.Verdicts += result.Verdicts
	s.Shares += result.Shares
	s.Signatures += result.Signatures
	s.ECDSASignatures += result.ECDSASignatures
	s.Partials += result.Partials
	s.Recoveries += result.Recoveries
	s.Erasures += result.Erasures
	s.AuthorityChanges += result.AuthorityChanges
	s.Attacks += result.Attacks
	s.Actions += result.Actions
	s.Retirements += result.Retirements
	s.LyingReplicas += result.LyingReplicas
	s.LyingWitnesses += result.LyingWitnesses
	s.Outputs += result.Outputs
	s.RepeatedDisasters += result.RepeatedDisasters
	s.Refusals += result.Refusals
	s.ForgedMarkers += result.ForgedMarkers
	s.LastResorts += result.LastResorts
	s.Disasters += result.Disasters
	s.Restores += result.Restores
	s.Returns += result.Returns
	s.Rollbacks += result.Rollbacks
	s.EmptiedRollbacks += result.EmptiedRollbacks
	s.UpgradeRollbacks += result.UpgradeRollbacks
	s.StoreReturns += result.StoreReturns
	s.Detachments += result.Detachments
	s.RescuedKeys += result.RescuedKeys
	s.Forks += result.Forks
	s.PoolChanges += result.PoolChanges
	s.WorkerDrafts += result.WorkerDrafts
	s.PrunedEntries += result.PrunedEntries
	s.Pads += result.Pads
	s.Relayed += result.Relayed
	s.Delegated += result.Delegated
	s.Abbreviated += result.Abbreviated
	s.RelayedSegments += result.RelayedSegments
	s.RelayedOutcomes += result.RelayedOutcomes
}
