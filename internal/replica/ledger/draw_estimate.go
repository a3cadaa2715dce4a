package ledger

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// drawSampleCount gives EstimateViableDrawPercent a standard error of at most 3.2 points.
const drawSampleCount = 256

// EstimateViableDrawPercent returns the percentage of a new key's draws that have at least a threshold of online
// members. It samples draws with fixed seeds, so it honors the failure domains and the limit on skipped operators.
func (r *Registry) EstimateViableDrawPercent() (int, error) {
	pool, err := r.getKeyPool()
	if err != nil {
		return 0, err
	}
	if !slices.ContainsFunc(pool.operators, (*Operator).IsUnavailable) {
		return 100, nil
	}
	viableCount := 0
	for sample := range drawSampleCount {
		// The shuffle has the distribution of the ranking, and its cost does not depend on the pool size.
		online := slices.DeleteFunc(pool.drawCommittee(&[64]byte{byte(sample)}), func(member record.EpochID) bool {
			return r.Operators[member.Operator].IsUnavailable()
		})
		if len(online) >= int(r.genesis.Threshold) {
			viableCount++
		}
	}
	return 100 * viableCount / drawSampleCount, nil
}
