package bitcoin

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

// maxChangeDistance is how far the index of change may exceed 0, or that of the inputs which fund it. No wallet would
// find an output far beyond them, so its creator could demand a ransom for the path.
const maxChangeDistance = 100_000

// ownOutput is an output whose script is that of path.
type ownOutput struct {
	*Output
	path bip32.Path
}

func isScannedPath(path bip32.Path) bool { return len(path) == 2 && path[0] <= ChangeBranch }

// markChange sets ChangePath or UnverifiedChangePath of those outputs that a wallet would find.
//
// Outputs beyond maxChangeDistance are change only up to the amount of the inputs near them. So the author of a PSBT,
// who can deposit at any index, moves only that deposit there. Omitting an input from requests never adds change.
func (w *Wallet) markChange(outputs []ownOutput, requests []InputRequest, inputs []Input) {
	// Under a forged chain code, no signature spends from a real child address. It can spend from the vault's own.
	spendsOwnKey := slices.ContainsFunc(requests, func(r InputRequest) bool { return len(r.Path) == 0 })
	slices.SortStableFunc(outputs, func(a, b ownOutput) int { return cmp.Compare(getIndex(b.path), getIndex(a.path)) })
	var distantAmount Amount
	for _, output := range outputs {
		if len(output.path) > 0 && !isScannedPath(output.path) {
			continue
		}
		if index := getIndex(output.path); index > maxChangeDistance {
			if distantAmount+output.Amount > sumInputsFrom(index-maxChangeDistance, requests, inputs) {
				continue
			}
			distantAmount += output.Amount
		}
		if w.IsChainCodeUnverified && spendsOwnKey && len(output.path) > 0 {
			output.UnverifiedChangePath = output.path.String()
		} else {
			output.ChangePath = output.path.String()
		}
	}
}

// getIndex returns i for m/0/i and m/1/i, and 0 for any other path.
func getIndex(path bip32.Path) uint32 {
	if !isScannedPath(path) {
		return 0
	}
	return path[1]
}

func sumInputsFrom(minIndex uint32, requests []InputRequest, inputs []Input) (sum Amount) {
	for _, request := range requests {
		if getIndex(request.Path) >= minIndex {
			sum += inputs[request.Index].Amount
		}
	}
	return sum
}
