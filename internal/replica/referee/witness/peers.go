package witness

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// announcementInterval bounds the delay that a lost message.WitnessedPrefix causes.
const announcementInterval = time.Second

// peerState is the writer's knowledge of the other replicas.
type peerState struct {
	// peers is indexed like the replicas of the genesis.
	peers            [protocol.RefereeCount]peerPrefix
	announcementTime time.Duration
}

// peerPrefix holds what one peer has sent on its current link.
type peerPrefix struct {
	// verified is the last prefix that has the local term, and that the local ledger contains, or zero.
	verified message.WitnessedPrefix
	// oldest and latest are ahead of the local ledger, or nil. A replica that always lags reaches only oldest.
	oldest, latest *message.WitnessedPrefix
	// timestamp is that of the last prefix.
	timestamp uint64
}

func (w *writer) sendPrefix(replicaIndex int) {
	if w.isReadable() {
		prefix := &message.WitnessedPrefix{Term: w.witnessed.Term, End: w.witnessed.Boundary, IsCurrent: w.isCurrent,
			ConfirmedSize: w.confirmedSize, AwaitsWitnesses: w.awaitsWitnesses(), RequiredSize: w.requiredSize}
		w.describeLease(prefix, replicaIndex)
		w.Send(w.Genesis.Referees[replicaIndex].Key, prefix)
	}
}

func (w *writer) announcePrefix() {
	w.announcementTime = w.Now()
	for index := range w.peers {
		if index != w.ReplicaIndex {
			w.sendPrefix(index)
		}
	}
}

func (w *writer) repeatAnnouncement() {
	if w.Now()-w.announcementTime >= announcementInterval || !w.isCurrent || w.requiredSize > w.witnessed.Size {
		w.announcePrefix()
	}
}

func (w *writer) handlePeerPrefix(from machine.Peer, prefix *message.WitnessedPrefix) {
	if from.Index == w.ReplicaIndex {
		return
	}
	peer := &w.peers[from.Index]
	isFirst := peer.timestamp == 0
	if peer.latest, peer.timestamp = prefix, max(prefix.Timestamp, 1); peer.oldest == nil {
		peer.oldest = prefix
	}
	if isFirst { // A peer that has restarted has no lease until it gets a timestamp back.
		w.sendPrefix(from.Index)
	}
	if w.isReadable() {
		if w.proposer != nil {
			w.raiseRequiredSize(prefix.RequiredSize)
		}
		w.verifyPeerPrefixes()
		w.updateState()
	}
}

func (w *writer) verifyPeerPrefixes() {
	for index := range w.peers {
		peer := &w.peers[index]
		if w.verifyPeerPrefix(peer, peer.oldest) {
			peer.oldest = peer.latest
		}
		if w.verifyPeerPrefix(peer, peer.latest) {
			peer.oldest, peer.latest = nil, nil
		}
	}
}

// verifyPeerPrefix returns false if prefix is nil, or ahead of the local ledger.
func (w *writer) verifyPeerPrefix(peer *peerPrefix, prefix *message.WitnessedPrefix) (isDecided bool) {
	if prefix == nil || prefix.Term > w.witnessed.Term || prefix.End.Size > w.GetView().GetSize() {
		return false
	}
	if prefix.Term == w.witnessed.Term && w.containsBoundary(prefix.End) {
		peer.verified = *prefix
	}
	return true
}

// findPeerSize returns the largest size that two peers know to be witnessed, or 0. One of them is correct.
func (w *writer) findPeerSize() uint64 {
	var sizes [protocol.RefereeCount]uint64
	for index, peer := range w.peers {
		sizes[index] = peer.verified.End.Size
	}
	slices.Sort(sizes[:])
	return sizes[len(sizes)-segment.SignerCount]
}

// hasCurrentPeers reports whether two peers of the same term have passed the check after their starts.
func (w *writer) hasCurrentPeers() bool {
	count := 0
	for _, peer := range w.peers {
		if peer.verified.IsCurrent {
			count++
		}
	}
	return count >= segment.SignerCount
}

// adoptRelayedCheckpoint serves a replica with links to too few peers. Anybody can replay a certified checkpoint, so it
// does not pass the check after the start. Only one that contains the latest recovery is known to be of its term.
func (w *writer) adoptRelayedCheckpoint(relayed machine.CheckpointRelayed) {
	if relayed.Size > w.GetView().GetLatestRecovery().Index && w.containsBoundary(relayed.Boundary) {
		w.updateStateFrom(relayed.Size)
	}
}
