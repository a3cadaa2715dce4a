package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// choice names the next entries of the ledger: those of source before endSize.
type choice struct {
	source  *storedSegment
	endSize uint64
}

// waitError is the reason why the Reader cannot determine the next entry yet.
type waitError struct {
	// describe is called only for the few reasons that are shown.
	describe func() string
	// isBounded is set if the wait ends by itself, and isFinal if no response can end it.
	isBounded, isFinal bool
}

func (e *waitError) Error() string { return e.describe() }

// setState is the state of the set that witnesses the entry at position.
type setState struct {
	segment.Quorum
	position segment.Position
	members  []*witness
	// covering holds the members whose complete listings can deny a segment at position.
	covering    []*witness
	listedCount int
}

func (s *setState) isCovered() bool { return len(s.covering) >= s.DenialCount }

// isDenied reports whether fewer than AcknowledgementCount witnesses can have acknowledged stored.
func (s *setState) isDenied(stored *storedSegment) bool {
	denialCount := 0
	for _, w := range s.covering {
		if stored.findHolder(w) == nil {
			denialCount++
		}
	}
	return denialCount >= s.DenialCount
}

func (r *Reader) getSetState(ids []protocol.OperatorID, quorum segment.Quorum) *setState {
	set := &setState{Quorum: quorum, members: r.listMembers(ids),
		position: segment.Position{Term: r.view.GetTerm(), Index: r.view.Size}}
	for _, w := range set.members {
		if w.isListed {
			set.listedCount++
		}
		if w.covers(set.position) {
			set.covering = append(set.covering, w)
		}
	}
	return set
}

// getReplacementState returns the operators from which a selection of protocol version 7 draws the set that replaces a
// small one. Missing entries may have changed which of them are lost or removed, so DenialCount leaves no more
// operators of the registry without a denial than the full set tolerates. The selection waits for missing admissions.
func (r *Reader) getReplacementState() *setState {
	var ids []protocol.OperatorID
	for _, operator := range r.view.Registry.Operators {
		ids = append(ids, operator.ID)
	}
	full := segment.NewQuorum(max(len(r.view.SelectFullWitnessSet()), 1), r.getMaxFaultCount())
	return r.getSetState(ids, segment.Quorum{WitnessCount: len(ids),
		DenialCount: len(ids) - (full.WitnessCount - full.DenialCount)})
}

func (r *Reader) getMaxFaultCount() int {
	return int(r.view.Genesis.CommitteeSize - r.view.Genesis.Threshold)
}

// isAwaited reports whether the response of w is still worth a delay. The delay is longer the more it can change.
func (r *Reader) isAwaited(set *setState, w *witness) bool {
	deadline := w.progressTime + r.options.Timeout
	if set.isCovered() {
		deadline = min(deadline, w.memberTime+gracePeriod)
	} else if set.listedCount >= set.DenialCount {
		deadline = min(deadline, w.progressTime+gracePeriod)
	}
	return !w.isSettled() && r.options.Loop.Now() < deadline
}

// chooseEntries returns nil if no acknowledged segment can continue the ledger.
func (r *Reader) chooseEntries() (*choice, error) {
	if !r.options.Authority.GetAuthority().Extends(r.view.GetAuthority()) {
		return nil, fmt.Errorf("%w: the ledger and this replica hold different authority changes with number %d; if a "+
			"last resort has abandoned the replica's, delete its .authority file",
			ErrUnprovable, r.options.Authority.GetAuthority().FindConflictNumber(r.view.GetAuthority()))
	}
	ids := r.view.GetWitnessSet().Members
	next, err := r.chooseEntriesOfSet(r.getSetState(ids, segment.NewQuorum(len(ids), r.getMaxFaultCount())))
	if next != nil || err != nil || r.view.Rules.FillsWitnessSets || !r.view.Rules.WitnessesEntries ||
		!r.view.HasSmallWitnessSet() {
		return next, err
	}
	// The members of a small set deny the segments that others have witnessed in their place.
	return r.chooseEntriesOfSet(r.getReplacementState())
}

// chooseEntriesOfSet returns nil if set has acknowledged no segment that continues the ledger.
func (r *Reader) chooseEntriesOfSet(set *setState) (*choice, error) {
	if slices.ContainsFunc(set.members, func(w *witness) bool { return r.isAwaited(set, w) }) {
		wait := r.newWaitError(set, "%d of %d witnesses have listed their segments", set.listedCount, set.WitnessCount)
		wait.isBounded = true
		return nil, wait
	}
	current, later := r.segments.splitAt(r.view.Size)
	defer r.prefetchSegments(later)
	candidates, err := r.findCandidates(set, current)
	switch {
	case err != nil:
		return nil, err
	case len(candidates) > 0:
		return r.chooseFromCandidates(set, candidates, later)
	case set.isCovered():
		return nil, r.awaitOtherOperators(set)
	}
	wait := r.newWaitError(set, "%d of %d witnesses can show that the ledger ends after %s, expected %d",
		len(set.covering), set.WitnessCount, protocol.FormatCount(r.view.Size, "entry", "entries"), set.DenialCount)
	wait.isFinal = !slices.ContainsFunc(set.members, func(w *witness) bool { return !w.isSettled() })
	return nil, wait
}

// awaitOtherOperators delays the end of the ledger for the operators outside set. If a last resort has replaced the
// members while they were cut off, they deny every later segment, and only other operators know of that recovery.
// It has needed a majority of the active ones, so the end needs one too.
func (r *Reader) awaitOtherOperators(set *setState) error {
	silentCount, activeCount, informedCount := 0, 0, 0
	for _, operator := range r.view.Registry.Operators {
		w := r.witnessByKey[operator.SigningKey]
		if !operator.IsRemoved() && (w == nil || !w.isMember && w.report == nil) {
			silentCount++
		}
		if operator.IsQuorumMember(r.view.Genesis) && operator.IsLiveHolder() {
			activeCount++
			if w != nil && w.report != nil && (w.report.Checkpoint.Size > 0 || w.report.Covers(set.position)) {
				informedCount++
			}
		}
	}
	if silentCount > 0 && r.options.Loop.Now() < r.poolChangeTime+gracePeriod {
		wait := r.newWaitError(set, "the fence has no response from %s outside the witness set",
			protocol.FormatCount(silentCount, "operator", "operators"))
		wait.isBounded = true
		return wait
	}
	if activeCount > set.WitnessCount && 2*informedCount <= activeCount {
		return r.newWaitError(set, "%d of %d active operators can show that no last resort has replaced these witnesses, "+
			"expected %d", informedCount, activeCount, activeCount/2+1)
	}
	return nil
}

// findCandidates returns the decoded segments of the highest term that continue the ledger and are not denied.
// Where too few witnesses cover the index, an anchor confirms the result later, and so any decodable segment will do.
func (r *Reader) findCandidates(set *setState, current []*storedSegment) (candidates []*storedSegment, _ error) {
	slices.SortStableFunc(current, func(a, b *storedSegment) int { return cmp.Compare(b.header.Term, a.header.Term) })
	var wait *waitError
	var chosenTerm uint64
	for _, s := range current {
		if s.header.Term < chosenTerm {
			break
		}
		if set.isDenied(s) || !set.isCovered() && !s.isDecodable() {
			continue
		}
		switch err := r.compareWithLedger(s); {
		case err != nil:
			return nil, err
		case s.isDiscarded:
			continue
		case s.decodingErr != nil:
			return nil, fmt.Errorf("decode the %s; check that key_file belongs to this cluster: %w", s, s.decodingErr)
		case s.entries == nil:
			if !s.isNeeded && s.isDecodable() { // The wait for listings may have used up the timeout.
				s.isNeeded = true
				r.recordProgress()
			}
			r.fetchSegment(s, maxDownloadCount)
			wait = r.newWaitError(set, "the %s may be acknowledged, and witnesses have returned %d of the %d pieces that "+
				"it needs", s, len(s.pieces), s.header.DataPieceCount)
			wait.isBounded = s.isDecoding
		}
		candidates, chosenTerm = append(candidates, s), s.header.Term
	}
	if wait != nil {
		return nil, wait
	}
	return candidates, nil
}

// compareWithLedger discards s if its start, or one of its decoded entries, differs from the ledger.
func (r *Reader) compareWithLedger(s *storedSegment) error {
	if s.matchedSize == 0 && !s.isDiscarded {
		isContained, err := containsBoundary(r.view, s.header.Start)
		if err != nil {
			return err
		}
		s.matchedSize, s.isDiscarded = s.header.Start.Size, !isContained
	}
	for ; s.entries != nil && !s.isDiscarded && s.matchedSize < r.view.Size; s.matchedSize++ {
		isContained, err := r.view.HasEntry(s.matchedSize, s.getRecord(s.matchedSize))
		if err != nil {
			return err
		}
		s.isDiscarded = !isContained
	}
	return nil
}

func (s *storedSegment) getRecord(index uint64) []byte { return s.getEntries(index, index+1)[0].Record }

// chooseFromCandidates takes the entries on which the candidates agree, up to the next index with other inputs.
func (r *Reader) chooseFromCandidates(set *setState, candidates, later []*storedSegment) (*choice, error) {
	sourceIndex := slices.IndexFunc(candidates, func(s *storedSegment) bool {
		return s.authorityNumber >= r.view.GetAuthorityAt(s.header.Start.Size).Number
	})
	if sourceIndex < 0 {
		return nil, r.newWaitError(set, "the %s is signed by replaced replica keys, and too few witnesses deny it",
			candidates[0])
	}
	next := &choice{source: candidates[sourceIndex], endSize: candidates[sourceIndex].header.End.Size}
	if len(later) > 0 {
		next.endSize = min(next.endSize, later[0].header.Start.Size)
	}
	for _, w := range set.members {
		if first := w.coverage.FirstPosition; w.isListed && first != nil && first.Index > r.view.Size {
			next.endSize = min(next.endSize, first.Index)
		}
	}
	for _, s := range candidates {
		index, endSize := r.view.Size, min(next.endSize, s.header.End.Size)
		for index < endSize && log.HaveSameHash(s.getRecord(index), next.source.getRecord(index)) {
			index++
		}
		if next.endSize = index; index == r.view.Size {
			return nil, r.newWaitError(set, "two segments of term %d hold different entries at ledger index %d, and too few "+
				"witnesses deny either, so the ledger may have forked", s.header.Term, index)
		}
	}
	if !set.isCovered() {
		r.anchorSize = next.endSize
	}
	return next, nil
}

// newWaitError appends the reasons why members do not cover the next entry.
func (r *Reader) newWaitError(set *setState, format string, arguments ...any) *waitError {
	registry := r.view.Registry
	return &waitError{describe: func() string {
		var problems []string
		namesByProblem := make(map[string][]string)
		for _, w := range set.members {
			if w.covers(set.position) {
				continue
			}
			problem := cmp.Or(w.problem, "have not responded")
			if w.isListed {
				problem = fmt.Sprintf("have stores that begin after ledger index %d, because they are new or have deleted "+
					"older segments", set.position.Index)
			}
			if namesByProblem[problem] == nil {
				problems = append(problems, problem)
			}
			namesByProblem[problem] = append(namesByProblem[problem], registry.FindOperatorByKey(w.key).Name)
		}
		var text strings.Builder
		fmt.Fprintf(&text, format, arguments...)
		for _, problem := range problems {
			slices.Sort(namesByProblem[problem])
			fmt.Fprintf(&text, "\n  witnesses that %s: %s", problem, protocol.FormatNames(namesByProblem[problem]))
		}
		return text.String()
	}}
}
