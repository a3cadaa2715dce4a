package machine

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// PeerSizes holds the largest ledger size that each other replica has signed on its current link, by index in the
// genesis. A new link resets it, because the peer may have been restored from a backup.
type PeerSizes [protocol.RefereeCount]uint64

// TrackPeerSizes follows message.CheckpointSignature.
func TrackPeerSizes(owner Scoped) *PeerSizes {
	sizes := new(PeerSizes)
	HandleMessage(owner, RoleReplica, func(from Peer, signed *message.CheckpointSignature) {
		sizes[from.Index] = max(sizes[from.Index], signed.Size)
	})
	resetSize := func(peer Peer) {
		if peer.Role == RoleReplica {
			sizes[peer.Index] = 0
		}
	}
	HandleEvent(owner, func(event Connected) { resetSize(event.Peer) })
	HandleEvent(owner, func(event Disconnected) { resetSize(event.Peer) })
	return sizes
}

// GetRequiredSize returns the largest size that two peers have signed. One of them is honest, so a shorter ledger is
// stale, whatever the leader claims.
func (p *PeerSizes) GetRequiredSize() uint64 {
	sorted := *p
	slices.Sort(sorted[:])
	return sorted[len(sorted)-2]
}
