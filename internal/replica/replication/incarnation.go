package replication

import (
	"bytes"
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Incarnations order the boots of one replica. Each replica stores the latest incarnation of all five, and processes a
// message only once it has merged the sender's table. So whoever holds a boot's rejoin entry, or has answered its poll,
// drops the messages of all earlier boots. See journal/one-process-per-replica.md.

// minChallengerCount is the number of peers with a history that must reach a process before it lets any peer confirm
// its boot, unless all peers do. Every rejoin needs one or the other.
const minChallengerCount = 2

var incarnationsKey = []byte{'i'}

// incarnation is the position of a boot among those of its replica. It has that replica's signature, so one peer
// suffices to relay it, and no peer can invent one.
type incarnation struct {
	// number is zero if no boot is known.
	number    uint64
	boot      nonce
	signature signature.Signature
}

func (i *incarnation) Transcode(c *wire.Codec) {
	wire.Uint(c, &i.number)
	c.Fixed(i.boot[:])
	c.Fixed(i.signature[:])
}

func (i *incarnation) isAfter(other *incarnation) bool {
	return i.number > other.number || i.number == other.number && bytes.Compare(i.boot[:], other.boot[:]) > 0
}

// incarnationTable holds the latest known incarnations, by ReplicaID-1.
type incarnationTable [ReplicaCount]incarnation

func (t *incarnationTable) Transcode(c *wire.Codec) {
	for index := range t {
		t[index].Transcode(c)
	}
}

func (n *Node) computeIncarnationDigest(id ReplicaID, i *incarnation) protocol.Digest {
	return protocol.ComputeDigest("incarnation", n.config.GenesisDigest[:], []byte{byte(id)},
		binary.BigEndian.AppendUint64(nil, i.number), i.boot[:])
}

func (n *Node) verifyIncarnation(id ReplicaID, i *incarnation) bool {
	key := n.config.GetPublicKey(id)
	if id == n.config.ID {
		key = n.config.SigningKey.GetPublicKey()
	}
	return i.number != 0 && signature.Verify(key, n.computeIncarnationDigest(id, i), i.signature)
}

// supersedesStored reports whether candidate replaces the stored incarnation of id. One that was signed with a replaced
// key is void.
func (n *Node) supersedesStored(id ReplicaID, candidate *incarnation) bool {
	stored := &n.incarnations[id-1]
	return *candidate != *stored && candidate.number != 0 &&
		(candidate.isAfter(stored) || !n.verifyIncarnation(id, stored)) && n.verifyIncarnation(id, candidate)
}

// startBoot draws a boot whose incarnation follows previous, and forgets what was known about the peers.
func (n *Node) startBoot(previous incarnation) {
	for _, p := range n.peers {
		p.closeOutgoingTransfer()
	}
	n.boot, n.peers, n.rejoin.poll = n.drawNonce(), nil, nil
	n.answersChallenges, n.claim = false, claimState{}
	for id := ReplicaID(1); id <= ReplicaCount; id++ {
		if id != n.config.ID {
			n.peers = append(n.peers, &peer{id: id, challenge: n.drawNonce(), downTick: n.tickCount + exitTicks,
				probes: newProbeState(id)})
		}
	}
	if !n.verifyIncarnation(n.config.ID, &previous) {
		previous = incarnation{}
	}
	n.signIncarnation(n.computeBootNumber(previous))
}

// signIncarnation gives number to the local boot.
func (n *Node) signIncarnation(number uint64) {
	own := incarnation{number: number, boot: n.boot}
	own.signature = n.config.SigningKey.Sign(n.computeIncarnationDigest(n.config.ID, &own))
	n.incarnations[n.config.ID-1] = own
	n.incarnationsVersion++
}

// recordChallenge reports whether the process may answer the challenge of from. The first answer supersedes all earlier
// boots. A peer sends to a replaced machine only while it cannot dial the replacement, and one such peer must not stop
// the replacement. Nor must peers with empty disks, which do not know its address.
func (n *Node) recordChallenge(from *peer, m *announcement) bool {
	from.challengeExpiryTick, from.hasHistory = n.tickCount+reachabilityTicks, m.appliedIndex > genesisEntryID.Index
	n.startAnsweringChallenges(from)
	return n.answersChallenges
}

// startAnsweringChallenges sets answersChallenges if that is due. The caller answers from, which may be nil.
func (n *Node) startAnsweringChallenges(from *peer) {
	if n.answersChallenges || !n.hasEnoughChallengers() || n.awaitsObjection() {
		return
	}
	n.answersChallenges = true
	if n.needsEra() && n.hasClusterHistory() {
		n.startEra() // A peer that starts later may know an earlier one.
	}
	for _, p := range n.peers {
		if p != from && n.isChallenger(p) {
			n.sendAnnouncement(p) // The response repeats the challenge.
		}
	}
}

func (n *Node) isChallenger(p *peer) bool { return n.tickCount < p.challengeExpiryTick }

func (n *Node) hasEnoughChallengers() bool {
	var count, historyCount int
	for _, p := range n.peers {
		if n.isChallenger(p) {
			count++
			if p.hasHistory {
				historyCount++
			}
		}
	}
	return historyCount >= minChallengerCount || count == len(n.peers)
}

// storeIncarnations queues the table before any later entry, term or vote, so it is durable whenever those are.
func (n *Node) storeIncarnations() {
	encoded := wire.Encode(&n.incarnations)
	n.log.queue.addMutation(func(writer kv.Writer) { writer.Set(incarnationsKey, encoded) })
	n.log.flushWrites(func() {})
}

// mergeIncarnations adopts the later entries of a peer's table. That of the peer itself counts only once its boot is
// confirmed. It reports whether the local boot continues.
func (n *Node) mergeIncarnations(from *peer, e *envelope, m *announcement) bool {
	table := e.incarnations
	if n.supersedesStored(n.config.ID, &table[n.config.ID-1]) {
		n.handleLaterIncarnation(from, e, m)
		return false
	}
	from.hasStoredLocalBoot = from.hasStoredLocalBoot || table[n.config.ID-1].boot == n.boot
	for _, p := range n.peers {
		candidate := &table[p.id-1]
		if (p != from || candidate.boot == p.boot) && n.supersedesStored(p.id, candidate) {
			n.adoptIncarnation(p, e)
		} else if *candidate == n.incarnations[p.id-1] && (p == from || n.peerDiskNumbers[p.id-1] == 0) {
			n.peerDiskNumbers[p.id-1] = e.diskNumbers[p.id-1]
		}
	}
	return true
}

// adoptIncarnation takes that of p from the table of e.
func (n *Node) adoptIncarnation(p *peer, e *envelope) {
	n.incarnations[p.id-1], n.peerDiskNumbers[p.id-1] = e.incarnations[p.id-1], e.diskNumbers[p.id-1]
	n.incarnationsVersion++
	n.storeIncarnations()
	if n.isSuperseded(p.id, p.boot) {
		p.phase, n.rejoin.poll = phaseStopped, nil
		n.markUnreachable(p)
	}
	for _, receiver := range n.peers {
		n.sendAnnouncement(receiver)
	}
}

// handleLaterIncarnation draws a new boot if the process has just started with an old or empty disk. An incarnation
// of a later era can be older than the process, and peers without a history are no evidence that it is not.
func (n *Node) handleLaterIncarnation(from *peer, e *envelope, m *announcement) {
	later := e.incarnations[n.config.ID-1]
	isSameEra := later.getEra() == n.incarnations[n.config.ID-1].getEra()
	holderCount := 0
	for _, p := range n.peers {
		if p.hasStoredLocalBoot && (p.hasHistory || isSameEra) {
			holderCount++
		}
	}
	// A lost machine has a log, so it exits when a process without one, which awaits a recovery, follows its boot.
	awaitsRecovery := isSameEra && !n.log.initialized && (n.applied == detachedEntryID || n.rejoin.refused)
	if n.hasStartedCatchUp || holderCount >= QuorumSize && !awaitsRecovery {
		if isSameEra {
			n.recordSupersession(from, e, m)
		} else { // The peers of a lost machine address its boot too.
			n.stopOnError(errSuperseded)
		}
		return
	}
	n.startBoot(later)
	n.storeIncarnations()
	for _, p := range n.peers {
		n.sendAnnouncement(p)
	}
}

// isSuperseded reports whether boot is set, and is not the latest one of id.
func (n *Node) isSuperseded(id ReplicaID, boot nonce) bool {
	return boot != nonce{} && boot != n.incarnations[id-1].boot
}
