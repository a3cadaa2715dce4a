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

// planSession returns nil if the descriptor is invalid, or unless isRelevant accepts sessionPlan.groups.
func (c *cheater) planSession(
	signed *protocol.SignedDescriptor, isRelevant func(map[signature.PublicKey]*cheat.Group) bool,
) *sessionPlan {
	s := &sessionPlan{Session: &protocol.Session{Descriptor: &signed.Descriptor}, plan: c.Coalition.GetPlan()}
	if len(s.GetDealers()) != len(s.Members) {
		return nil
	}
	if c.drawCheaters(s); !isRelevant(s.groups) {
		return nil
	}
	session, err := protocol.NewHintedSession(&signed.Descriptor, signed.PreviousHints)
	if err != nil {
		return nil
	}
	s.Session, s.reported = session, make(map[reportKey]bool)
	return s
}

// participant is a node with its indices in a session. Each set has at most one.
type participant struct {
	key            *signature.PublicKey
	dealer, member protocol.IndexSet
}

// drawCheaters sets the groups and the honest indices of s, whose descriptor has not been validated.
func (c *cheater) drawCheaters(s *sessionPlan) {
	nodes := s.appendOperators(make([]participant, 0, 2*protocol.MaxCommitteeSize+1))
	s.newRandom("cheaters").Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = append(nodes, participant{&c.key, selectKey(s.GetDealers(), c.key), selectKey(s.Members, c.key)})
	s.honestDealers, s.honestMembers = s.GetAllIndices(), s.GetAllIndices()
	for index := range s.plan.Groups {
		group := &s.plan.Groups[index]
		isCurrent := c.isGroupActive(s.plan, group)
		if !isCurrent && group.PerCommittee > 0 {
			continue // Its members are available to the groups of other periods.
		}
		isActive := isCurrent &&
			(group.Probability >= 1 || s.newRandom("probability "+strconv.Itoa(index)).Float64() < group.Probability)
		var dealers, members protocol.IndexSet
		for _, node := range nodes {
			// In a reshare, PerCommittee limits the old and the new committee separately.
			isDrawn := (node.dealer&s.honestDealers != 0 || node.member&s.honestMembers != 0) &&
				(dealers|node.dealer).Count() <= group.PerCommittee && (members|node.member).Count() <= group.PerCommittee
			if !isDrawn && !c.isNamed(group.Nodes, node.key) && !c.isNamed(group.Runners, node.key) {
				continue
			}
			dealers, members = dealers|node.dealer, members|node.member
			s.honestDealers, s.honestMembers = s.honestDealers&^node.dealer, s.honestMembers&^node.member
			if isActive && group.Behavior != cheat.LyingReplica && group.Behavior != cheat.CorruptRelay {
				if s.groups == nil {
					s.groups = make(map[signature.PublicKey]*cheat.Group, group.PerCommittee)
				}
				s.groups[*node.key] = group
			}
		}
	}
}

func (c *cheater) isNamed(names []string, key *signature.PublicKey) bool {
	return len(names) > 0 && slices.Contains(names, c.names[*key])
}

// appendOperators appends the members, and then the dealers that are no members.
func (s *sessionPlan) appendOperators(nodes []participant) []participant {
	for index := range s.Members {
		node := participant{key: &s.Members[index].SigningKey}
		node.member.Add(protocol.Index(index + 1))
		if node.dealer = node.member; s.IsReshare() {
			node.dealer = selectKey(s.GetDealers(), *node.key)
		}
		nodes = append(nodes, node)
	}
	if !s.IsReshare() {
		return nodes
	}
	for index := range s.GetDealers() {
		if node := (participant{key: &s.GetDealers()[index].SigningKey}); selectKey(s.Members, *node.key) == 0 {
			node.dealer.Add(protocol.Index(index + 1))
			nodes = append(nodes, node)
		}
	}
	return nodes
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
