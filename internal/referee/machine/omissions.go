package machine

import "slices"

// IndexRange holds the ledger indices from Start to End, exclusive.
type IndexRange struct{ Start, End uint64 }

// OmittedReturns lists the parts of the ledger that lack an operator's return, or its first epoch, long after this
// replica learned of it. A leader could otherwise choose whom draws skip. It is published after each change.
type OmittedReturns []IndexRange

// ContainsIndex reports whether the replica refuses the draw of a new key at openIndex.
func (o OmittedReturns) ContainsIndex(openIndex uint64) bool {
	return slices.ContainsFunc(o, func(r IndexRange) bool { return r.Start <= openIndex && openIndex < r.End })
}
