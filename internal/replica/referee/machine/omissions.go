package machine

import "slices"

// IndexRange holds the ledger indices from Start to End, exclusive.
type IndexRange struct{ Start, End uint64 }

// IsEmpty reports whether r holds no index.
func (r IndexRange) IsEmpty() bool { return r.Start >= r.End }

// ContainsIndex reports whether r holds index.
func (r IndexRange) ContainsIndex(index uint64) bool { return r.Start <= index && index < r.End }

// MergeRange returns the range from the lower start to the higher end of r and other.
func (r IndexRange) MergeRange(other IndexRange) IndexRange {
	return IndexRange{min(r.Start, other.Start), max(r.End, other.End)}
}

// OmittedReturns lists the parts of the local ledger in which draws skip an operator that has long answered this
// replica, or whose probe is outstanding. A leader could otherwise choose whom draws skip. It is published after each
// change, before other machines see the entries.
type OmittedReturns []IndexRange

// ContainsIndex reports whether the replica refuses the draw at openIndex.
func (o OmittedReturns) ContainsIndex(openIndex uint64) bool {
	return slices.ContainsFunc(o, func(r IndexRange) bool { return r.ContainsIndex(openIndex) })
}

// TrackOmissions follows OmittedReturns.
func TrackOmissions(owner Scoped) *OmittedReturns {
	omissions := new(OmittedReturns)
	HandleEvent(owner, func(event OmittedReturns) { *omissions = event })
	return omissions
}
