package plan

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// drawSampleCount gives EstimateViableDrawPercent a standard error of at most 3.2 points.
const drawSampleCount = 256

// EstimateViableDrawPercent returns the percentage of a new key's draws that have at least a threshold of online
// members. It samples draws with fixed seeds, so it honors the failure domains and the limit on skipped operators.
func EstimateViableDrawPercent(registry *state.Registry, threshold int) (int, error) {
	pool, err := registry.GetKeyPool()
	if err != nil {
		return 0, err
	}
	if !slices.ContainsFunc(pool.Operators, (*state.Operator).IsUnavailable) {
		return 100, nil
	}
	viableCount := 0
	for sample := range drawSampleCount {
		// The shuffle has the distribution of the ranking, and its cost does not depend on the pool size.
		online := slices.DeleteFunc(pool.ShuffleCommittee(&[64]byte{byte(sample)}), func(member record.EpochID) bool {
			return registry.Operators[member.Operator].IsUnavailable()
		})
		if len(online) >= threshold {
			viableCount++
		}
	}
	return 100 * viableCount / drawSampleCount, nil
}

// ComputeFreshHolderCount returns the fewest live holders that a reshare's committee can have, or 0 if none can be
// drawn. It is below the committee size only if the pool needs lost operators to fill a committee.
func ComputeFreshHolderCount(registry *state.Registry) int {
	pool, err := registry.GetResharePool()
	if err != nil {
		return 0
	}
	liveCount := pool.CommitteeSize
	for _, operator := range pool.Operators {
		if !operator.IsLiveHolder() {
			liveCount--
		}
	}
	return liveCount
}
