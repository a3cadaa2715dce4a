package rescue

import (
	"bytes"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
)

// maxSubsetCount covers all subsets that omit up to 3 of 31 shares.
const maxSubsetCount = 5000

// searchSubsets returns the key from the largest subset of at least threshold shares that yields it, or nil. It is for
// a sharing without commitments, and accuses no share: two invalid ones can make an honest one look invalid.
func searchSubsets(g group.Group, publicKey []byte, shares []control.Share, threshold int) *Result {
	var distinct []control.Share
	for _, share := range shares {
		if !slices.ContainsFunc(distinct, func(other control.Share) bool {
			return other.Index == share.Index && bytes.Equal(other.Share, share.Share)
		}) {
			distinct = append(distinct, share)
		}
	}
	subsetCount := 0
	// omitShares tries subset without each omittedCount of its elements from startIndex on.
	var omitShares func(subset []control.Share, startIndex, omittedCount int) *Result
	omitShares = func(subset []control.Share, startIndex, omittedCount int) (result *Result) {
		if omittedCount == 0 {
			subsetCount++
			result, _ = interpolateSharing(g, publicKey, subset, nil, func(control.Share) {})
			return result
		}
		for index := startIndex; index < len(subset) && result == nil && subsetCount < maxSubsetCount; index++ {
			result = omitShares(slices.Concat(subset[:index], subset[index+1:]), index, omittedCount-1)
		}
		return result
	}
	for omittedCount := 0; omittedCount <= len(distinct)-threshold; omittedCount++ {
		if result := omitShares(distinct, 0, omittedCount); result != nil {
			return result
		}
	}
	return nil
}
