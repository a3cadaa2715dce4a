package witnessmodel

import (
	"fmt"
	"slices"
	"strings"
)

type marker struct {
	ledger        string
	certifiedSize int
}

// reader collects the results of all restores that are possible in one state. A restore is one step, because a
// fenced witness adds no segment of an earlier term to its listing.
type reader struct {
	*model
	state     *state
	fenceTerm int
	// certified is the longest certified ledger. Any of its prefixes can be the backup, or a checkpoint in a listing.
	certified string
	// signedSegments are those whose headers and pieces the liar can have.
	signedSegments []segment
	// respondents is a bit set of the honest witnesses that have synced the fence and listed their headers.
	respondents int
	markers     []marker
	// isRefusedWithAll is set if a restore can fail although every honest witness has responded.
	isRefusedWithAll bool
}

func (m *model) runRestores(s *state, fenceTerm int, certified string) *reader {
	r := &reader{model: m, state: s, fenceTerm: fenceTerm, certified: certified}
	fenced := 0
	for index, w := range s.witnesses {
		if w.term == fenceTerm {
			fenced |= 1 << index
		}
	}
	for _, b := range s.branches {
		if b.term < fenceTerm {
			r.signedSegments = append(r.signedSegments, m.listSegments(b)...)
		}
	}
	for r.respondents = fenced; r.respondents > 0; r.respondents = (r.respondents - 1) & fenced {
		for backupSize := range len(certified) + 1 {
			r.readFrom(certified[:backupSize], backupSize)
		}
	}
	return r
}

// checkResults requires that each marker holds what earlier terms have certified, and that a restore without a fork
// or deleted pieces completes with the responses of the honest witnesses.
func (r *reader) checkResults() error {
	if r.isRefusedWithAll && len(r.initialLedgers) == 1 && r.state.deletionCount == 0 && r.removedRule == noRule {
		return fmt.Errorf("the restore of term %d refuses although all honest witnesses respond", r.fenceTerm)
	}
	for _, b := range r.state.branches {
		witnessed := r.getWitnessedLedger(r.state, b)
		for _, marker := range r.markers {
			if b.term < r.fenceTerm && !strings.HasPrefix(marker.ledger, witnessed) {
				return fmt.Errorf("the restore of term %d yields %q, which lacks the certified %q", r.fenceTerm,
					marker.ledger, witnessed)
			}
		}
	}
	return nil
}

func getLedgerTerm(ledger string) int {
	if index := strings.LastIndexAny(ledger, "123456789"); index >= 0 {
		return int(ledger[index] - '0')
	}
	return 0
}

// listRespondents returns the honest respondents of the set that witnesses the entry after ledger, and those of them
// that cover it.
func (r *reader) listRespondents(ledger string) (responding, covering []witness) {
	for _, member := range r.getSet(ledger) {
		if r.respondents&(1<<member) == 0 {
			continue
		}
		w := r.state.witnesses[member]
		responding = append(responding, w)
		if (position{getLedgerTerm(ledger), len(ledger)}).compare(w.first) >= 0 || !r.hasRule(ruleFirstPosition) {
			covering = append(covering, w)
		}
	}
	return responding, covering
}

func (r *reader) countHolders(witnesses []witness, s segment) (count int) {
	bit := r.getSegmentBit(s)
	for _, w := range witnesses {
		if w.stored&bit != 0 {
			count++
		}
	}
	return count
}

// readFrom continues ledger in every way that the liar can cause. A marker needs a certified checkpoint of at least
// anchorSize entries.
func (r *reader) readFrom(ledger string, anchorSize int) {
	responding, covering := r.listRespondents(ledger)
	quorum := denialQuorum
	if !r.hasRule(ruleDenialQuorum) {
		quorum--
	}
	isCovered := len(covering)+1 >= quorum
	if !isCovered && r.hasRule(ruleAnchor) {
		anchorSize = len(ledger) + 1
	}
	var candidates []segment
	for _, s := range r.signedSegments {
		if s.start <= len(ledger) && len(s.ledger) > len(ledger) && strings.HasPrefix(s.ledger, ledger) {
			candidates = append(candidates, s)
		}
	}
	var nextEntries []byte
	// liarListing is a bit set of the candidates that the liar lists. It denies the others.
	for liarListing := range 1 << len(candidates) {
		var undenied []segment
		for index, s := range candidates {
			liarCount := liarListing >> index & 1
			denialCount := len(covering) - r.countHolders(covering, s) + 1 - liarCount
			if r.countHolders(responding, s)+liarCount > 0 && denialCount < quorum {
				undenied = append(undenied, s)
			}
		}
		entries := r.chooseEntries(undenied, len(ledger))
		switch {
		case len(undenied) == 0 && isCovered:
			r.addMarkers(ledger, anchorSize)
		case len(entries) == 1 || len(entries) > 1 && !r.hasRule(ruleConflict):
			nextEntries = append(nextEntries, entries...)
		case r.respondents == 1<<len(r.state.witnesses)-1:
			r.isRefusedWithAll = true
		}
	}
	slices.Sort(nextEntries)
	for _, entry := range slices.Compact(nextEntries) {
		r.readFrom(ledger+string(entry), anchorSize)
	}
}

// chooseEntries returns the distinct entries at index of the segments with the highest term.
func (r *reader) chooseEntries(segments []segment, index int) (entries []byte) {
	for _, s := range segments {
		chosenTerm := segments[len(segments)-1].term
		if !r.hasRule(ruleHighestTerm) {
			chosenTerm = segments[0].term
		}
		if s.term == chosenTerm && !slices.Contains(entries, s.ledger[index]) {
			entries = append(entries, s.ledger[index])
		}
	}
	return entries
}

// addMarkers adds a marker for each certified size that the reader can have seen.
func (r *reader) addMarkers(ledger string, anchorSize int) {
	for size := anchorSize; size <= min(len(ledger), len(r.certified)) && ledger[:size] == r.certified[:size]; size++ {
		if added := (marker{ledger, size}); !slices.Contains(r.markers, added) {
			r.markers = append(r.markers, added)
		}
	}
}
