package client

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/apilink"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

const (
	// maxDirectCallCount is the most concurrent creates, and separately reads, that a client sends
	// straight to the leader. That saves a round trip; above it, relieving the leader matters more.
	maxDirectCallCount = 4
	// failurePenalty is how long chooseFollower skips a replica after a failover from it.
	failurePenalty = 5 * time.Second
)

// replicaSet routes requests. The preferred replica is the leader if it is reachable, or else the last one that
// responded.
type replicaSet struct {
	links     []*replicaLink
	preferred atomic.Int32
	// choiceCount rotates the choice among equally loaded followers.
	choiceCount atomic.Uint32
	closed      atomic.Bool
}

type replicaLink struct {
	*apilink.Link
	inFlightCount atomic.Int32
	failureTime   atomic.Pointer[time.Time]
}

// replicaChooser returns the index of the replica for one attempt.
type replicaChooser func(*replicaSet) int32

func choosePreferred(s *replicaSet) int32 { return s.preferred.Load() }

// chooseFollower returns the usable replica with the fewest requests in flight, other than the preferred
// one. It never waits for a connection: without one, it returns the preferred replica.
func chooseFollower(s *replicaSet) int32 {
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

func (l *replicaLink) isUsable() bool {
	failureTime := l.failureTime.Load()
	return (failureTime == nil || time.Since(*failureTime) > failurePenalty) && l.IsConnected()
}

// callReplica makes one attempt at the replica that choose returns.
func callReplica[Response any](
	s *replicaSet, choose replicaChooser, call func(serviceClient) (Response, error),
) (response Response, index int32, err error) {
	index = choose(s)
	link := s.links[index]
	link.inFlightCount.Add(1)
	defer link.inFlightCount.Add(-1)
	response, err = call(link.Service)
	return response, index, err
}

// followLeader prefers the leader that a response names, once there is a connection to it.
// Until then the current replica keeps forwarding.
func (s *replicaSet) followLeader(header http.Header) {
	leader, err := strconv.ParseUint(header.Get(apilink.LeaderHeader), 10, 8)
	if err != nil || len(s.links) != protocol.RefereeCount || leader >= protocol.RefereeCount {
		return
	}
	if int32(leader) != s.preferred.Load() && s.links[leader].IsConnected() {
		s.preferred.Store(int32(leader))
	}
}

// failOver prefers another replica to the one at index, unless another request already has. It dials
// all other replicas at once, so that a second unresponsive replica adds no second timeout.
func (s *replicaSet) failOver(index int32) {
	s.links[index].failureTime.Store(new(time.Now()))
	count := int32(len(s.links))
	next := (index + 1) % count
	for offset := count - 1; offset > 0; offset-- {
		if candidate := (index + offset) % count; s.links[candidate].IsConnected() {
			next = candidate
		}
	}
	s.preferred.CompareAndSwap(index, next)
}

func (s *replicaSet) closeLinks() {
	s.closed.Store(true)
	for _, link := range s.links {
		link.Close()
	}
}
