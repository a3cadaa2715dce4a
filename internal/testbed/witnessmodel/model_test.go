package witnessmodel

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// A witness set has n = 4 members, of which f = 1 lies, so one piece decodes a segment. The liar has no state: it
// acknowledges every segment, and answers each question of a reader in every possible way.
const (
	honestSetSize = 3
	writeQuorum   = 3 // W
	denialQuorum  = 3 // X
)

// A ledger is a string with one letter per entry. A digit is the record of the recovery that starts that term.
const (
	setChangeEntry = 's'
	forgedEntry    = "z"
)

// rule names one rule of the protocol, which a test can remove.
type rule string

const (
	noRule            rule = ""
	ruleWriteQuorum   rule = "a segment needs W acknowledgements"
	ruleDenialQuorum  rule = "X denials exclude a segment"
	ruleFence         rule = "a witness refuses earlier terms"
	ruleHead          rule = "a witness refuses a segment that conflicts with its head"
	ruleContiguity    rule = "the witnessed size advances only over contiguous segments"
	ruleOwnSegment    rule = "a certificate counts only for a segment of the replica's term and ledger"
	ruleOldSet        rule = "the old set witnesses a set change"
	ruleHighestTerm   rule = "the reader takes the highest term"
	ruleConflict      rule = "the reader fails on a conflict within a term"
	ruleFirstPosition rule = "a witness denies only from its first position on"
	ruleAnchor        rule = "an index without X covering responses needs a later certified checkpoint"
	ruleRewitness     rule = "a recovery witnesses everything above the certified size again"
	ruleSecondMarker  rule = "the chosen ledger extends a second marker"
)

// model holds the bounds of one search.
type model struct {
	// initialLedgers are what replicas commit in term 0. Two of them are the branches of an equivocating leader.
	initialLedgers []string
	// sets lists the honest members of the set before and after setChangeEntry.
	sets [2][honestSetSize]int
	// maxSize limits ledgers, maxSegmentSize segments, and maxDeletionCount how often any store deletes pieces.
	maxSize, maxSegmentSize, maxDeletionCount int
	// lastTerm is that of the last fence. Its restores are checked, but start no branch.
	lastTerm    int
	removedRule rule

	// segments numbers each segment that the search has seen, for the witnesses' bit sets.
	segments []segment
}

// segment holds the entries of ledger from start on, so ledger stands for its end checkpoint.
type segment struct {
	term, start int
	ledger      string
}

type position struct{ term, index int }

func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

type witness struct {
	term  int
	head  string
	first position
	// stored and acknowledged are bit sets of model.segments. An acknowledgement outlives the deletion of its piece.
	stored, acknowledged uint64
}

// branch is what the replicas of a term commit. They never stop, like lost machines that return, and can send any of
// their segments to any witness at any time.
type branch struct {
	term   int
	ledger string
	// baseSize counts as witnessed without acknowledgements in this term.
	baseSize int
}

type state struct {
	witnesses     []witness
	branches      []branch
	deletionCount int
}

func (m *model) hasRule(r rule) bool { return m.removedRule != r }

func (m *model) getSegmentBit(s segment) uint64 {
	index := slices.Index(m.segments, s)
	if index < 0 {
		index, m.segments = len(m.segments), append(m.segments, s)
	}
	if index >= 64 {
		panic(fmt.Sprintf("the bounds allow %d segments, and a bit set holds 64", index+1))
	}
	return 1 << index
}

// getSet returns the honest witnesses of the entry that follows prefix.
func (m *model) getSet(prefix string) [honestSetSize]int {
	if strings.ContainsRune(prefix, setChangeEntry) {
		return m.sets[1]
	}
	return m.sets[0]
}

func (m *model) getSegmentSet(s segment) [honestSetSize]int {
	if !m.hasRule(ruleOldSet) {
		return m.getSet(s.ledger)
	}
	return m.getSet(s.ledger[:s.start])
}

// listSegments returns every segment that the replicas of b can sign, in the order of their starts.
func (m *model) listSegments(b branch) (segments []segment) {
	for start := b.baseSize; start < len(b.ledger); start++ {
		for end := start + 1; end <= min(start+m.maxSegmentSize, len(b.ledger)); end++ {
			segments = append(segments, segment{b.term, start, b.ledger[:end]})
			if b.ledger[end-1] == setChangeEntry {
				break
			}
		}
	}
	return segments
}

// listCountedSegments returns the segments whose acknowledgements the replicas of b count. They need not have computed
// one, because a worker can show them the certificate of any segment at any time.
func (m *model) listCountedSegments(s *state, b branch) (segments []segment) {
	if m.hasRule(ruleOwnSegment) {
		return m.listSegments(b)
	}
	for _, other := range s.branches {
		segments = append(segments, m.listSegments(other)...)
	}
	return slices.DeleteFunc(segments, func(other segment) bool { return len(other.ledger) > len(b.ledger) })
}

// getWitnessedLedger returns the longest prefix of b that its replicas can certify.
func (m *model) getWitnessedLedger(s *state, b branch) string {
	size := b.baseSize
	for _, candidate := range m.listCountedSegments(s, b) {
		count, bit := 1, m.getSegmentBit(candidate)
		for _, member := range m.getSegmentSet(candidate) {
			if s.witnesses[member].acknowledged&bit != 0 {
				count++
			}
		}
		if !m.hasRule(ruleWriteQuorum) {
			count++
		}
		if count >= writeQuorum && (candidate.start <= size || !m.hasRule(ruleContiguity)) {
			size = max(size, len(candidate.ledger))
		}
	}
	return b.ledger[:size]
}

func areConsistent(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) }

// getCertifiedLedger returns the longest certified ledger. It fails if two conflict, or if a recovery has chosen a
// ledger that lacks what an earlier term certifies, even afterwards.
func (m *model) getCertifiedLedger(s *state) (certified string, err error) {
	for _, b := range s.branches {
		if b.term > 0 && !strings.HasPrefix(b.ledger, certified) {
			return "", fmt.Errorf("term %d continues with %q, which lacks the certified %q", b.term, b.ledger, certified)
		}
		witnessed := m.getWitnessedLedger(s, b)
		if !areConsistent(witnessed, certified) {
			return "", fmt.Errorf("both %q and %q are certified", certified, witnessed)
		}
		certified = max(certified, witnessed)
	}
	return certified, nil
}

func (s *state) replaceWitness(index int, w witness) *state {
	next := &state{slices.Clone(s.witnesses), s.branches, s.deletionCount}
	next.witnesses[index] = w
	return next
}

func (m *model) storeSegment(w witness, stored segment) (next witness, isAccepted bool) {
	switch {
	case stored.term < w.term && m.hasRule(ruleFence):
		return w, false
	case stored.term > w.term:
		w.term, w.head = stored.term, ""
	case !areConsistent(w.head, stored.ledger) && m.hasRule(ruleHead):
		return w, false
	}
	bit := m.getSegmentBit(stored)
	w.head, w.stored, w.acknowledged = max(w.head, stored.ledger), w.stored|bit, w.acknowledged|bit
	return w, true
}

// deletePieces also models a store that starts empty at first.
func (m *model) deletePieces(w witness, first position) witness {
	for index, stored := range m.segments {
		if (position{stored.term, len(stored.ledger)}).compare(first) <= 0 {
			w.stored &^= 1 << index
		}
	}
	w.first = first
	return w
}

// visitWitnessSteps calls visit with the result of each step that the witness with index can take.
func (m *model) visitWitnessSteps(s *state, index int, visit func(*state)) {
	w := s.witnesses[index]
	for _, b := range s.branches {
		for _, sent := range m.listSegments(b) {
			if set := m.getSegmentSet(sent); !slices.Contains(set[:], index) {
				continue
			}
			if next, isAccepted := m.storeSegment(w, sent); isAccepted && next != w {
				visit(s.replaceWitness(index, next))
			}
			first := position{sent.term, len(sent.ledger)}
			if s.deletionCount < m.maxDeletionCount && first.compare(w.first) > 0 {
				next := s.replaceWitness(index, m.deletePieces(w, first))
				next.deletionCount++
				visit(next)
			}
		}
	}
	for term := w.term + 1; term <= m.lastTerm; term++ {
		fenced := w
		fenced.term, fenced.head = term, ""
		visit(s.replaceWitness(index, fenced))
	}
}

// visitRecoveries calls visit with each state in which administrators have signed a recovery from marker.
func (m *model) visitRecoveries(s *state, term int, marker marker, visit func(*state)) {
	chosenLedgers := []string{marker.ledger, marker.ledger + forgedEntry}
	if !m.hasRule(ruleSecondMarker) {
		chosenLedgers = append(chosenLedgers, marker.ledger[:marker.certifiedSize])
	}
	for _, chosen := range chosenLedgers {
		ledger := fmt.Sprintf("%s%d%s", chosen, term, strings.Repeat("a", m.maxSize))[:m.maxSize]
		next := branch{term, ledger, marker.certifiedSize}
		if !m.hasRule(ruleRewitness) {
			next.baseSize = len(marker.ledger)
		}
		branches := append(slices.Clone(s.branches), next)
		slices.SortStableFunc(branches, func(a, b branch) int { return cmp.Compare(a.term, b.term) })
		visit(&state{s.witnesses, branches, s.deletionCount})
	}
}

// encodeState returns equal keys for states that differ only in the order of interchangeable witnesses.
func (m *model) encodeState(s *state) string {
	parts := make([]string, len(s.witnesses))
	for index, w := range s.witnesses {
		var membership byte
		for setIndex, set := range m.sets {
			if slices.Contains(set[:], index) {
				membership |= 1 << setIndex
			}
		}
		part := append([]byte{membership, byte(w.term), byte(w.first.term), byte(w.first.index), byte(len(w.head))},
			w.head...)
		parts[index] = string(binary.AppendUvarint(binary.AppendUvarint(part, w.stored), w.acknowledged))
	}
	slices.Sort(parts)
	key := append([]byte(strings.Join(parts, "")), byte(s.deletionCount))
	for _, b := range s.branches {
		key = append(append(key, byte(b.term), byte(b.baseSize)), b.ledger...)
	}
	return string(key)
}

func (m *model) describeState(s *state) string {
	text := fmt.Sprintf("branches %+v", s.branches)
	for index, w := range s.witnesses {
		text += fmt.Sprintf("\nwitness %d: term %d, first position %v, acknowledged", index, w.term, w.first)
		for bitIndex, acknowledged := range m.segments {
			if w.acknowledged&(1<<bitIndex) != 0 {
				text += fmt.Sprintf(" %v", acknowledged)
			}
		}
	}
	return text
}

// search visits every reachable state, and returns the first violation.
func (m *model) search() (stateCount int, err error) {
	initial := &state{witnesses: make([]witness, slices.Max(m.sets[1][:])+1)}
	for _, ledger := range m.initialLedgers {
		initial.branches = append(initial.branches, branch{ledger: ledger})
	}
	seen := map[string]struct{}{}
	var queue []*state
	enqueue := func(s *state) {
		key := m.encodeState(s)
		if _, isSeen := seen[key]; !isSeen {
			seen[key], queue = struct{}{}, append(queue, s)
		}
	}
	enqueue(initial)
	for len(queue) > 0 {
		s := queue[0]
		queue = queue[1:]
		if err := m.expandState(s, enqueue); err != nil {
			return len(seen), fmt.Errorf("%w\n%s", err, m.describeState(s))
		}
	}
	return len(seen), nil
}

func (m *model) expandState(s *state, visit func(*state)) error {
	certified, err := m.getCertifiedLedger(s)
	if err != nil {
		return err
	}
	for index := range s.witnesses {
		m.visitWitnessSteps(s, index, visit)
	}
	for term := 1; term <= m.lastTerm; term++ {
		if slices.ContainsFunc(s.branches, func(b branch) bool { return b.term == term }) {
			continue
		}
		r := m.runRestores(s, term, certified)
		if err := r.checkResults(); err != nil {
			return err
		}
		for _, marker := range r.markers {
			if term < m.lastTerm {
				m.visitRecoveries(s, term, marker, visit)
			}
		}
	}
	return nil
}
