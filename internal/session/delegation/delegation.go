// Package delegation holds what a node knows of the replicas' separate workers. See journal/workers.md.
package delegation

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// RefreshInterval separates the repetitions of a replica's list.
	RefreshInterval = 10 * time.Second
	// Lifetime is how long a list counts after its arrival.
	Lifetime = 30 * time.Second
	// A replica can introduce knownWorkerCount delegations at once, and then one per newWorkerInterval. Each costs the
	// receiver a verification, memory and connection attempts.
	knownWorkerCount  = 4 * protocol.MaxWorkerCount
	newWorkerInterval = time.Minute
	// Among minDedicationCount ready workers, one with outcomes or pads takes no sessions: they need half of its time.
	minDedicationCount = 6
)

// Change is called for each worker that enters or leaves the list of the replica at an index in the genesis.
type Change func(replica int, worker protocol.Delegation, isListed bool)

// Table holds the latest list of each replica. Except for FindReplica, its methods must be called inside the loop.
type Table struct {
	authority protocol.AuthoritySource
	onChange  Change
	lists     [protocol.RefereeCount]list
	owners    atomic.Pointer[map[signature.PublicKey]owner]
}

// owner is a replica, with the key that it had when its list arrived.
type owner struct {
	index int
	key   signature.PublicKey
}

type list struct {
	owner
	workers   []message.ListedWorker
	readyKeys []signature.PublicKey
	expiry    time.Duration
	// hasConsent caches Delegation.HasConsent, and limiter admits its entries. Both are nil before the first list.
	hasConsent *simplelru.LRU[protocol.Delegation, bool]
	limiter    *rate.Limiter
}

// NewTable returns a table without workers. onChange may be nil.
func NewTable(authority protocol.AuthoritySource, onChange Change) *Table {
	t := &Table{authority: authority, onChange: onChange}
	t.owners.Store(new(map[signature.PublicKey]owner))
	return t
}

// FindReplica returns the index in the genesis of the replica that peer is, or that lists peer, or -1.
func (t *Table) FindReplica(peer signature.PublicKey) int {
	authority := t.authority.GetAuthority()
	if listing, found := (*t.owners.Load())[peer]; found && authority.Referees[listing.index].Key == listing.key {
		return listing.index
	}
	return protocol.FindParty(authority.Genesis.Referees, peer)
}

// GetList returns the workers of replica.
func (t *Table) GetList(replica int) *message.WorkerList {
	return &message.WorkerList{Replica: uint8(replica), Workers: t.lists[replica].workers}
}

// ListReadyWorkers returns those workers of replica that take work. The caller must not modify the result.
func (t *Table) ListReadyWorkers(replica int) []signature.PublicKey {
	return t.lists[replica].readyKeys
}

// FindWorker returns the worker to which replica has given duty.
func (t *Table) FindWorker(replica int, duty message.Duty) (worker signature.PublicKey, found bool) {
	for _, listed := range t.lists[replica].workers {
		if listed.Duty == duty {
			return listed.Key, true
		}
	}
	return worker, false
}

// IsEmpty reports whether no replica lists a worker.
func (t *Table) IsEmpty() bool { return len(*t.owners.Load()) == 0 }

// ReplaceList takes a list from replica, and leaves out the workers that it must not name.
func (t *Table) ReplaceList(replica int, workers []message.ListedWorker, now time.Duration) {
	authority, l := t.authority.GetAuthority(), &t.lists[replica]
	var accepted []message.ListedWorker
	for _, worker := range workers {
		hasKey := func(other message.ListedWorker) bool { return other.Key == worker.Key }
		listing, isListed := (*t.owners.Load())[worker.Key]
		if (!isListed || listing.index == replica) && !slices.ContainsFunc(accepted, hasKey) &&
			!isServerKey(authority, worker.Key) && l.checkConsent(authority.Genesis, replica, worker.Delegation, now) {
			accepted = append(accepted, worker)
		}
	}
	l.owner, l.expiry = owner{replica, authority.Referees[replica].Key}, now+Lifetime
	t.setWorkers(l, accepted)
}

// isServerKey reports whether key is, or was, that of a replica or a coordinator.
func isServerKey(authority *protocol.Authority, key signature.PublicKey) bool {
	for ; authority != nil; authority = authority.Previous {
		if protocol.ContainsParty(authority.Referees, key) || protocol.ContainsParty(authority.Coordinators, key) {
			return true
		}
	}
	return false
}

func (l *list) checkConsent(genesis *protocol.Genesis, replica int, d protocol.Delegation, now time.Duration) bool {
	if l.hasConsent == nil {
		l.hasConsent, _ = simplelru.NewLRU[protocol.Delegation, bool](knownWorkerCount, nil) // The size is positive.
		l.limiter = rate.NewLimiter(rate.Every(newWorkerInterval), knownWorkerCount)
	}
	hasConsent, isKnown := l.hasConsent.Get(d)
	if !isKnown && l.limiter.AllowN(eventloop.ConvertLoopTime(now), 1) {
		hasConsent = d.HasConsent(genesis, replica)
		l.hasConsent.Add(d, hasConsent)
	}
	return hasConsent
}

// RemoveExpired empties each list that is too old, or whose replica's key has been replaced since.
func (t *Table) RemoveExpired(now time.Duration) {
	for index := range t.lists {
		if l := &t.lists[index]; len(l.workers) > 0 &&
			(now >= l.expiry || t.authority.GetAuthority().Referees[index].Key != l.key) {
			t.setWorkers(l, nil)
		}
	}
}

func (t *Table) setWorkers(changed *list, workers []message.ListedWorker) {
	previous := changed.workers
	changed.workers, changed.readyKeys = workers, nil
	for _, worker := range workers {
		if worker.IsReady && !worker.IsSlow {
			changed.readyKeys = append(changed.readyKeys, worker.Key)
		}
	}
	if len(changed.readyKeys) >= minDedicationCount {
		changed.readyKeys = slices.DeleteFunc(changed.readyKeys, func(key signature.PublicKey) bool {
			return slices.ContainsFunc(workers, func(w message.ListedWorker) bool {
				return w.Key == key && w.Duty != message.DutyNone && w.Duty != message.DutySegments
			})
		})
	}
	owners := make(map[signature.PublicKey]owner)
	for index := range t.lists {
		for _, worker := range t.lists[index].workers {
			owners[worker.Key] = t.lists[index].owner
		}
	}
	t.owners.Store(&owners)
	t.reportDifference(changed.index, previous, workers, false)
	t.reportDifference(changed.index, workers, previous, true)
}

// reportDifference calls onChange for those of workers that others lacks.
func (t *Table) reportDifference(replica int, workers, others []message.ListedWorker, isListed bool) {
	for _, worker := range workers {
		isEqual := func(other message.ListedWorker) bool { return other.Delegation == worker.Delegation }
		if t.onChange != nil && !slices.ContainsFunc(others, isEqual) {
			t.onChange(replica, worker.Delegation, isListed)
		}
	}
}
