package certification

import (
	"math"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// requestRelayedCheckpoint serves a replica that has links to too few signers.
func (c *collector) requestRelayedCheckpoint() {
	minSize := uint64(math.MaxUint64)
	for _, r := range c.requests {
		if r.Quorum == record.CertificationQuorum {
			minSize = min(minSize, r.Size)
		}
	}
	if minSize <= c.syncedSize {
		sendToPeers(c.Context, &message.CheckpointRequest{MinSize: minSize})
	}
}

func (c *collector) relayCheckpoint(from machine.Peer, request *message.CheckpointRequest) {
	if c.isCertified(request.MinSize, record.CertificationQuorum) {
		c.Send(from.Key, &message.RelayedCheckpoint{Checkpoint: *c.logByQuorum[record.CertificationQuorum].GetSigned()})
	}
}

// handleRelayedCheckpoint keeps each peer's smallest checkpoint, so that a replica that always lags reaches one.
func (c *collector) handleRelayedCheckpoint(from machine.Peer, relayed *message.RelayedCheckpoint) {
	if pending := c.relayed[from.Index]; pending == nil || relayed.Size <= pending.Size {
		c.relayed[from.Index] = &relayed.Checkpoint
	}
	c.adoptRelayedCheckpoints()
}

func (c *collector) adoptRelayedCheckpoints() {
	for index, candidate := range c.relayed {
		if candidate != nil && candidate.Size <= c.syncedSize {
			c.relayed[index] = nil
			c.adoptCheckpoint(candidate)
		}
	}
}

// adoptCheckpoint accepts only synced entries, after the check that follows a start. It reports no conflict: a relay
// can replay the signatures of an abandoned branch, which must not make this replica withdraw.
func (c *collector) adoptCheckpoint(candidate *record.Checkpoint) {
	if !c.hasSynced(candidate.Size) || c.witnessedSize == 0 ||
		c.isCertified(candidate.Size, record.CertificationQuorum) {
		return
	}
	view := c.GetView()
	local, err := view.ComputePrefixCheckpoint(candidate.Size)
	if err != nil {
		c.ReportFailure(err)
		return
	}
	if local.Root != candidate.Root {
		return
	}
	if checkpoint := validity.AssembleCheckpoint(view, *candidate, record.CertificationQuorum); checkpoint != nil {
		c.Publish(machine.CheckpointRelayed{Boundary: segment.NewBoundary(candidate)})
		c.setCertifiedLog(record.CertificationQuorum, view.AttachCheckpoint(checkpoint))
	}
}
