package client

import (
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxDirectCallCount is the most concurrent creates, and separately reads, that a client sends
	// straight to the leader. That saves a round trip; above it, relieving the leader matters more.
	maxDirectCallCount = 4
	// failurePenalty is how long requests avoid a replica that failed, stalled or reported an impairment.
	failurePenalty = 5 * time.Second
	// verificationPenalty is the same for a response that failed verification, which no probe detects.
	verificationPenalty = time.Minute
)

// replicaSet routes requests. The preferred replica is the leader if it is reachable, or else the last one that
// responded.
type replicaSet struct {
	// links starts with one link for each of the endpointCount endpoints. The others repeat their addresses.
	links         []*replicaLink
	endpointCount int
	preferred     atomic.Int32
	// hasRepeatedReplica is set once two links have reached one replica, which reveals load balancers.
	hasRepeatedReplica atomic.Bool
	// choiceCount rotates the choice among equally loaded followers.
	choiceCount atomic.Uint32
	closed      atomic.Bool
	// closing, if set, is closed by closeLinks.
	closing chan struct{}
	// certificates, if set, serves all links.
	certificates *identity.CertificateSource
}

func (s *replicaSet) hasSharedAddresses() bool {
	return s.endpointCount < protocol.RefereeCount || s.hasRepeatedReplica.Load()
}

func (s *replicaSet) addLink(options apilink.Options) {
	options.OnResponse, options.SingleConnection = s.followLeader, s.hasSharedAddresses()
	link := &replicaLink{Link: apilink.New(options), set: s, index: int32(len(s.links))}
	link.Service = apilink.NewService(identifyingClient{link.Link}, options.Address)
	link.hedgedService = apilink.NewService(hedgingClient{link}, options.Address)
	s.links = append(s.links, link)
}

// findNextLink returns the first other link after index, in cyclic order, that matches, or nil.
func (s *replicaSet) findNextLink(index int32, matches func(*replicaLink) bool) *replicaLink {
	for offset := 1; offset < len(s.links); offset++ {
		if link := s.links[(int(index)+offset)%len(s.links)]; matches(link) {
			return link
		}
	}
	return nil
}

// replicaChooser returns the index of the replica for one attempt.
type replicaChooser func(*replicaSet) int32

func choosePreferred(s *replicaSet) int32 { return s.preferred.Load() }

// chooseNearest is for calls that wait for a session. A follower at the client's site certifies a key while the
// leader still waits for its signature, which saves a round trip.
func chooseNearest(s *replicaSet) int32 { return s.replaceRemoteLink(s.preferred.Load()) }

// chooseFollower relieves the leader, unless that takes a request to another site.
func chooseFollower(s *replicaSet) int32 { return s.replaceRemoteLink(s.findLeastLoadedFollower()) }

// replaceRemoteLink returns index, unless a usable replica is much nearer.
func (s *replicaSet) replaceRemoteLink(index int32) int32 {
	if near := s.findNextLink(index, func(l *replicaLink) bool { return l.isMuchNearer(s.links[index]) }); near != nil {
		return near.index
	}
	return index
}

// findLeastLoadedFollower returns the usable replica with the fewest requests in flight, other than the preferred
// one. It never waits for a connection: without one, it returns the preferred replica.
func (s *replicaSet) findLeastLoadedFollower() int32 {
	preferred, count := s.preferred.Load(), uint32(len(s.links))
	chosen, rotation := preferred, s.choiceCount.Add(1)
	for offset := range count - 1 {
		index := int32((uint32(preferred) + 1 + (rotation+offset)%(count-1)) % count)
		if link := s.links[index]; (chosen == preferred ||
			link.inFlightCount.Load() < s.links[chosen].inFlightCount.Load()) && link.isUsable() {
			chosen = index
		}
	}
	return chosen
}

// callReplica makes one attempt at the replica that choose returns.
func callReplica[Response any](
	s *replicaSet, choose replicaChooser, call func(serviceClient) (Response, error),
) (response Response, index int32, err error) {
	index = choose(s)
	link := s.links[index]
	link.inFlightCount.Add(1)
	defer link.inFlightCount.Add(-1)
	response, err = call(link.hedgedService)
	return response, index, err
}

// followLeader prefers the leader that a response names, once it is usable.
// Until then the current replica keeps forwarding.
func (s *replicaSet) followLeader(header http.Header) {
	leader, err := strconv.ParseUint(header.Get(apilink.LeaderHeader), 10, 8)
	if err != nil || s.endpointCount != protocol.RefereeCount || leader >= protocol.RefereeCount {
		return
	}
	if int32(leader) != s.preferred.Load() && s.links[leader].isUsable() {
		s.preferred.Store(int32(leader))
	}
}

// failOver prefers another replica to the one at index, unless another request already has.
// Without a usable one it takes the one that failed least recently, so that a request tries each.
func (s *replicaSet) failOver(index int32) {
	s.links[index].applyPenalty()
	next := s.findNextLink(index, (*replicaLink).isUsable)
	if next == nil {
		next = slices.MinFunc(slices.Concat(s.links[index+1:], s.links[:index]), func(a, b *replicaLink) int {
			return a.getHealth().penaltyEnd.Compare(b.getHealth().penaltyEnd)
		})
	}
	s.preferred.CompareAndSwap(index, next.index)
}

func (s *replicaSet) closeLinks() {
	if !s.closed.Swap(true) && s.closing != nil {
		close(s.closing)
	}
	for _, link := range s.links {
		link.Close()
	}
	s.certificates.Close()
}
