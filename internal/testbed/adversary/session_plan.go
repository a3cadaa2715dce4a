package adversary

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// sessionPlan is what every cheater derives about one session.
type sessionPlan struct {
	*protocol.Session
	plan *cheat.Plan
	// groups holds the group of each node that cheats in this session.
	groups map[signature.PublicKey]*cheat.Group
	// honestDealers and honestMembers belong to no group, whether or not it cheats in this session.
	honestDealers, honestMembers protocol.IndexSet
	reported                     map[reportKey]bool
}

type reportKey struct {
	node  signature.PublicKey
	stage cheat.Stage
}

// planSession returns nil if the descriptor is invalid.
func (c *cheater) planSession(signed *protocol.SignedDescriptor) *sessionPlan {
	session, err := protocol.NewHintedSession(&signed.Descriptor, signed.PreviousHints)
	if err != nil {
		return nil
	}
	s := &sessionPlan{Session: session, plan: c.Coalition.GetPlan(),
		groups: make(map[signature.PublicKey]*cheat.Group), reported: make(map[reportKey]bool)}
	operators := s.listOperators()
	s.newRandom("cheaters").Shuffle(len(operators), func(i, j int) {
		operators[i], operators[j] = operators[j], operators[i]
	})
	s.honestDealers, s.honestMembers = s.GetAllIndices(), s.GetAllIndices()
	for index := range s.plan.Groups {
		group := &s.plan.Groups[index]
		isCurrent := c.isGroupActive(s.plan, group)
		if !isCurrent && group.PerCommittee > 0 {
			continue // Its members are available to the groups of other periods.
		}
		isActive := isCurrent && s.newRandom("probability "+strconv.Itoa(index)).Float64() < group.Probability
		var dealers, members protocol.IndexSet
		for _, key := range append(operators, c.key) {
			dealer, member := selectKey(s.GetDealers(), key), selectKey(s.Members, key)
			// In a reshare, PerCommittee limits the old and the new committee separately.
			isDrawn := (dealer&s.honestDealers != 0 || member&s.honestMembers != 0) &&
				(dealers|dealer).Count() <= group.PerCommittee && (members|member).Count() <= group.PerCommittee
			if !isDrawn && !slices.Contains(group.Nodes, c.names[key]) && !slices.Contains(group.Runners, c.names[key]) {
				continue
			}
			dealers, members = dealers|dealer, members|member
			s.honestDealers, s.honestMembers = s.honestDealers&^dealer, s.honestMembers&^member
			if isActive && group.Behavior != cheat.LyingReplica && group.Behavior != cheat.CorruptRelay {
				s.groups[key] = group
			}
		}
	}
	return s
}

// listOperators returns each dealer and member once.
func (s *sessionPlan) listOperators() []signature.PublicKey {
	operators := make([]signature.PublicKey, 0, len(s.Members)+1)
	for _, member := range slices.Concat(s.Members, s.GetDealers()) {
		if !slices.Contains(operators, member.SigningKey) {
			operators = append(operators, member.SigningKey)
		}
	}
	return operators
}

// selectKey returns the set of key's index in committee, which is empty if it has none.
func selectKey(committee []protocol.Member, key signature.PublicKey) (selected protocol.IndexSet) {
	if index := protocol.FindIndex(committee, key); index != 0 {
		selected.Add(index)
	}
	return selected
}

// selectDealers returns the dealers that cheat in this session as part of group.
func (s *sessionPlan) selectDealers(group *cheat.Group) (dealers protocol.IndexSet) {
	for dealer := range s.GetAllIndices().All() {
		if s.groups[s.GetDealer(dealer).SigningKey] == group {
			dealers.Add(dealer)
		}
	}
	return dealers
}

// newStream returns bytes that are the same for every cheater.
func (s *sessionPlan) newStream(purpose string) *rand.ChaCha8 {
	return rand.NewChaCha8(protocol.ComputeDigest("adversary", binary.BigEndian.AppendUint64(nil, s.plan.Seed),
		s.SessionID[:], []byte(purpose)))
}

func (s *sessionPlan) newRandom(purpose string) *rand.Rand { return rand.New(s.newStream(purpose)) }

// drawVariant selects one of count variants of a behavior.
func (s *sessionPlan) drawVariant(count int) int { return s.newRandom("variant").IntN(count) }

// drawIndices returns count of the candidates, or all if there are fewer.
func (s *sessionPlan) drawIndices(purpose string, candidates protocol.IndexSet, count int) (drawn protocol.IndexSet) {
	indices := candidates.ListIndices()
	for _, index := range s.newRandom(purpose).Perm(len(indices))[:min(count, len(indices))] {
		drawn.Add(protocol.Index(indices[index]))
	}
	return drawn
}

// drawVictims returns the honest members that group targets. Unless the group
// fixes their number, it is 1, f or n/2: the splits 1/30, 10/21 and 15/16.
func (s *sessionPlan) drawVictims(group *cheat.Group) protocol.IndexSet {
	count := group.VictimCount
	if count == 0 {
		count = []int{1, s.GetFaultLimit(), len(s.Members) / 2}[s.newRandom("victim count").IntN(3)]
	}
	return s.drawIndices("victims "+string(group.Behavior), s.honestMembers, count)
}

// findFirstIndex returns the lowest index, or 0 if the set is empty.
func findFirstIndex(indices protocol.IndexSet) protocol.Index {
	for index := range indices.All() {
		return index
	}
	return 0
}
