package signing

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// pairSet is a set of ordered pairs of a committee's members. The zero value is empty.
type pairSet struct {
	// receivers is indexed by the sender, and senders by the receiver.
	receivers, senders [protocol.MaxCommitteeSize + 1]protocol.IndexSet
}

func (s *pairSet) addPair(sender, receiver protocol.Index) {
	s.receivers[sender].Add(receiver)
	s.senders[receiver].Add(sender)
}

func (s *pairSet) containsPair(sender, receiver protocol.Index) bool {
	return s.receivers[sender].Contains(receiver)
}

// countPairs returns the number of pairs, in either direction, between member and peers.
func (s *pairSet) countPairs(member protocol.Index, peers protocol.IndexSet) int {
	return (s.receivers[member] & peers).Count() + (s.senders[member] & peers).Count()
}
