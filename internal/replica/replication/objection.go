package replication

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Before a process supersedes the earlier boots of its replica, it sends a claim, which the peers relay to every
// process with its key. One whose disk outranks the claimant's signs an objection, and the claimant exits. The
// signature covers the claimant's boot, so only a live process can stop it. See journal/machine-generations.md.

// objectionTimeoutTicks exceeds the time in which a live process dials a peer that has started, and answers a claim.
const objectionTimeoutTicks = 15

var (
	rejoinNumberKey = []byte{'j'}
	// ErrReplaced results from an objection. A process that was restarted after it would take over at the next outage
	// of the one that has objected.
	ErrReplaced = errors.New("another process with this replica's key is running, and its disk is more " +
		"recent: disable the service here, or stop that process and empty this data directory to move the replica here")
)

// rejoinNumber is the number of the last incarnation that started to catch up on a disk, or zero.
type rejoinNumber uint64

func (r *rejoinNumber) Transcode(c *wire.Codec) { wire.Uint(c, r) }

// claimState determines how long a boot waits for an objection. Its arrays are indexed by ReplicaID-1.
type claimState struct {
	deadlineTick uint64
	// isRunning marks the peers whose last announcement, of any boot, had phaseRunning.
	isRunning [ReplicaCount]bool
	// confirmsLastRejoin marks the running peers that know no local boot after Node.rejoinNumber.
	confirmsLastRejoin [ReplicaCount]bool
	// hasUpgradedPeer is set once precedesEras has held for an announcement.
	hasUpgradedPeer bool
}

// bootClaim is accepted from any boot, because a peer confirms at most one of the processes that it connects.
type bootClaim struct {
	replica      ReplicaID
	boot         nonce
	rejoinNumber rejoinNumber
	diskNumber   diskNumber
	// objection is zero until another process of replica has signed the fields above.
	objection signature.Signature
}

func (*bootClaim) getKind() messageKind { return kindBootClaim }

func (m *bootClaim) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.replica)
	c.Fixed(m.boot[:])
	m.rejoinNumber.Transcode(c)
	m.diskNumber.Transcode(c)
	c.Fixed(m.objection[:])
}

func (n *Node) computeObjectionDigest(m *bootClaim) protocol.Digest {
	return protocol.ComputeDigest("boot-objection", n.config.GenesisDigest[:], []byte{byte(m.replica)}, m.boot[:],
		binary.BigEndian.AppendUint64(nil, uint64(m.rejoinNumber)), binary.BigEndian.AppendUint64(nil, uint64(m.diskNumber)))
}

// recordRejoin stores the number of the local boot as the disk's rejoinNumber.
func (n *Node) recordRejoin() {
	n.recordDiskNumber()
	n.rejoinNumber = rejoinNumber(n.incarnations[n.config.ID-1].number)
	encoded := wire.Encode(&n.rejoinNumber)
	n.log.queue.addMutation(func(writer kv.Writer) { writer.Set(rejoinNumberKey, encoded) })
	n.log.flushWrites(func() {})
}

func (n *Node) sendClaim(to *peer, m *bootClaim) {
	n.config.SendOnAllLinks(to.id, n.newEnvelope(nonce{}, m).encode())
}

// updateClaimState precedes recordChallenge, so the timeout starts with the challenge that completes the challengers.
func (n *Node) updateClaimState(from *peer, e *envelope, m *announcement) {
	if !n.hasEnoughChallengers() {
		n.claim.deadlineTick = n.tickCount + objectionTimeoutTicks
	}
	n.claim.hasUpgradedPeer = n.claim.hasUpgradedPeer || precedesEras(from.id, e, m)
	n.claim.isRunning[from.id-1] = m.phase == phaseRunning
	n.claim.confirmsLastRejoin[from.id-1] = m.phase == phaseRunning &&
		e.incarnations != nil && e.incarnations[n.config.ID-1].number <= uint64(n.rejoinNumber)
}

// tickClaim sends the local claim with each announcement, and at each tick while the timeout runs.
func (n *Node) tickClaim() {
	n.startAnsweringChallenges(nil)
	if n.answersChallenges || n.tickCount%announcementTicks != 0 && !n.hasEnoughChallengers() {
		return
	}
	for _, p := range n.peers {
		n.sendClaim(p, &bootClaim{replica: n.config.ID, boot: n.boot, rejoinNumber: n.rejoinNumber, diskNumber: n.diskNumber})
	}
}

func (n *Node) handleClaim(from *peer, m *bootClaim) {
	switch {
	case m.replica == from.id:
		n.sendClaim(from, m)
	case m.replica != n.config.ID:
	case m.objection == signature.Signature{}:
		if m.boot != n.boot && n.outranksClaim(m) {
			m.objection = n.config.SigningKey.Sign(n.computeObjectionDigest(m))
			n.sendClaim(from, m)
		}
	case !n.answersChallenges && m.boot == n.boot && m.rejoinNumber == n.rejoinNumber && m.diskNumber == n.diskNumber &&
		signature.Verify(n.config.SigningKey.GetPublicKey(), n.computeObjectionDigest(m), m.objection):
		n.stopOnError(ErrReplaced)
	}
}

// hasClusterHistory reports whether this replica or a challenger holds more than the genesis.
func (n *Node) hasClusterHistory() bool {
	return n.log.lastIndex > genesisEntryID.Index ||
		slices.ContainsFunc(n.peers, func(p *peer) bool { return p.hasHistory })
}

// awaitsObjection reports whether an objection may still arrive. None is expected at a cluster's first start, or if
// QuorumSize running peers know no boot after the disk's last rejoin.
func (n *Node) awaitsObjection() bool {
	confirmationCount := 0
	for _, p := range n.peers {
		if n.isChallenger(p) && n.claim.confirmsLastRejoin[p.id-1] {
			confirmationCount++
		}
	}
	return n.tickCount < n.claim.deadlineTick && n.hasClusterHistory() && confirmationCount < QuorumSize
}
