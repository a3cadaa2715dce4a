package signing

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// pairSet is a set of unordered pairs of a committee's members. It holds the peers of each member's index.
type pairSet [protocol.MaxCommitteeSize + 1]protocol.IndexSet

func (s *pairSet) setPair(first, second protocol.Index, isIncluded bool) {
	if isIncluded {
		s[first].Add(second)
		s[second].Add(first)
	} else {
		s[first].Remove(second)
		s[second].Remove(first)
	}
}

// countPairs returns the number of pairs with both ends in members.
func (s *pairSet) countPairs(members protocol.IndexSet) (count int) {
	for member := range members.All() {
		count += (s[member] & members).Count()
	}
	return count / 2
}
