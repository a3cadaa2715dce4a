package dkls

import (
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// maxSetupCount limits the setups per direction and peer. A peer that runs twice uses one in each process.
const maxSetupCount = 4

// SetupCache holds one operator's setups with its peers, across keys and runs, and their failed checks.
// It is safe for concurrent use, and has no encoding.
//
// A peer can guess n bits of a setup's Δ, and learns from the check whether it was right. So the cache serializes the
// checks of all attempts, and none of a peer's passes after one has failed.
type SetupCache struct {
	signingKey *signature.PrivateKey
	// checkMutex is held from the start of a step's checks until their results have been recorded.
	checkMutex sync.Mutex
	// mutex guards the fields below, and those of each peerSetups.
	mutex sync.Mutex
	peers map[signature.PublicKey]*peerSetups
	// erasureCount counts the calls of EraseSetups.
	erasureCount uint64
}

type peerSetups struct {
	// The lists end with the most recently used setup.
	senders   []*senderSetup
	receivers []*receiverSetup
	exchange  *pendingExchange
	// offerNonces has those of the peer's latest offers.
	offerNonces []Digest
	// hasFailedCheck ends all caching with the peer. evidence is set if that check was in the fresh pass.
	hasFailedCheck bool
	evidence       *Evidence
}

// NewSetupCache returns the empty cache of the operator with signingKey.
func NewSetupCache(signingKey *signature.PrivateKey) *SetupCache {
	return &SetupCache{signingKey: signingKey, peers: make(map[signature.PublicKey]*peerSetups)}
}

// accessPeer runs access under the mutex.
func (c *SetupCache) accessPeer(peer signature.PublicKey, access func(*peerSetups)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.peers[peer] == nil {
		c.peers[peer] = new(peerSetups)
	}
	access(c.peers[peer])
}

// EraseSetups erases every setup, including those that running attempts would add. With recorded traffic, a setup
// reveals the shares that it has multiplied, so it must not outlive their epoch. Failed checks are not forgotten.
func (c *SetupCache) EraseSetups() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.erasureCount++
	for _, peer := range c.peers {
		peer.eraseSetups()
	}
}

func (c *SetupCache) getErasureCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.erasureCount
}

func (p *peerSetups) eraseSetups() {
	for _, setup := range p.senders {
		eraseValue(setup)
	}
	for _, setup := range p.receivers {
		eraseValue(setup)
	}
	eraseValue(p.exchange)
	p.senders, p.receivers, p.exchange = nil, nil, nil
}

// eraseValue overwrites what pointer refers to, unless it is nil.
func eraseValue[T any](pointer *T) {
	if pointer != nil {
		var zero T
		*pointer = zero
	}
}

// PeerStatus describes the setups with one peer.
type PeerStatus struct {
	CanSend, CanReceive bool
	// HasFailedCheck means that the cache takes no setup with the peer.
	HasFailedCheck bool
}

// NeedsExchange reports whether a setup is missing, and an exchange could create it.
func (s PeerStatus) NeedsExchange() bool { return !s.HasFailedCheck && (!s.CanSend || !s.CanReceive) }

// GetPeerStatus describes the setups with peer.
func (c *SetupCache) GetPeerStatus(peer signature.PublicKey) (status PeerStatus) {
	c.accessPeer(peer, func(p *peerSetups) {
		status = PeerStatus{len(p.senders) > 0, len(p.receivers) > 0, p.hasFailedCheck}
	})
	return status
}

func (c *SetupCache) findEvidence(peer signature.PublicKey) (evidence *Evidence) {
	c.accessPeer(peer, func(p *peerSetups) { evidence = p.evidence })
	return evidence
}

// appendSetup adds a copy of setup, and erases the least recently used one beyond maxSetupCount.
func appendSetup[T any](setups []*T, setup *T) []*T {
	if len(setups) == maxSetupCount {
		eraseValue(setups[0])
		setups = slices.Delete(setups, 0, 1)
	}
	return append(setups, new(*setup))
}

// addSetups copies the setups that are not nil into the cache, unless erasureCount is outdated.
func (c *SetupCache) addSetups(
	peer signature.PublicKey, erasureCount uint64, sender *senderSetup, receiver *receiverSetup,
) {
	c.accessPeer(peer, func(p *peerSetups) {
		if p.hasFailedCheck || erasureCount != c.erasureCount {
			return
		}
		if sender != nil {
			p.senders = appendSetup(p.senders, sender)
		}
		if receiver != nil {
			p.receivers = appendSetup(p.receivers, receiver)
		}
	})
}

// copySenderSetup returns a copy of the setup with id, or nil.
func (c *SetupCache) copySenderSetup(peer signature.PublicKey, id Digest) (setup *senderSetup) {
	c.accessPeer(peer, func(p *peerSetups) {
		if index := slices.IndexFunc(p.senders, func(s *senderSetup) bool { return s.id == id }); index >= 0 {
			found := p.senders[index]
			p.senders, setup = append(slices.Delete(p.senders, index, index+1), found), new(*found)
		}
	})
	return setup
}

// copyReceiverSetup returns a copy of the newest setup, or nil.
func (c *SetupCache) copyReceiverSetup(peer signature.PublicKey) (setup *receiverSetup) {
	c.accessPeer(peer, func(p *peerSetups) {
		if len(p.receivers) > 0 {
			setup = new(*p.receivers[len(p.receivers)-1])
		}
	})
	return setup
}

// removeReceiverSetup erases a setup that the peer no longer has.
func (c *SetupCache) removeReceiverSetup(peer signature.PublicKey, id Digest) {
	c.accessPeer(peer, func(p *peerSetups) {
		if index := slices.IndexFunc(p.receivers, func(s *receiverSetup) bool { return s.id == id }); index >= 0 {
			eraseValue(p.receivers[index])
			p.receivers = slices.Delete(p.receivers, index, index+1)
		}
	})
}

// peerCheck is the check of one peer's part.
type peerCheck struct {
	peer signature.PublicKey
	// run reports whether the part passes. buildEvidence follows a failure in the fresh pass.
	run           func() bool
	buildEvidence func() *Evidence

	// The results. In the fresh pass, a check that has not passed has evidence: its own, or that of an earlier one.
	hasPassed bool
	evidence  *Evidence
}

// runChecks runs the checks of one step, except those that an earlier failure of their peer rules out for pass. If
// passesAll is not nil, it may vouch for all of them at once.
func (c *SetupCache) runChecks(pass Pass, checks []*peerCheck, passesAll func() bool) {
	c.checkMutex.Lock()
	defer c.checkMutex.Unlock()
	var admitted []*peerCheck
	for _, check := range checks {
		c.accessPeer(check.peer, func(p *peerSetups) {
			switch {
			case pass == PassCached && p.hasFailedCheck:
			case p.evidence != nil:
				check.evidence = p.evidence
			default:
				admitted = append(admitted, check)
			}
		})
	}
	// A peer that is ruled out must not learn the result from the time that the others' checks take.
	hasPassedAll := passesAll != nil && len(checks) > 1 && len(admitted) == len(checks) && passesAll()
	parallel.RunEach(len(admitted), func(position int) {
		check := admitted[position]
		if check.hasPassed = hasPassedAll || check.run(); check.hasPassed {
			return
		}
		if pass == PassFresh {
			check.evidence = check.buildEvidence()
		}
		c.accessPeer(check.peer, func(p *peerSetups) {
			p.eraseSetups()
			p.hasFailedCheck, p.evidence = true, check.evidence
		})
	})
}
