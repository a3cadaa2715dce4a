package witness

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// replacedSetState lets a replica pass a change of the set whose previous members have left. A single disk may have
// stored that the change is witnessed, which convinces no peer, but operators hold certified checkpoints.
type replacedSetState struct {
	// checkpointRequestCount selects the next member to ask.
	checkpointRequestCount int
}

// requestWitnessCheckpoint runs at each tick. It asks one member of the latest set while an earlier one is needed.
func (w *writer) requestWitnessCheckpoint() {
	sets := w.listSets()
	if len(sets) < 2 {
		return
	}
	keys := sets[len(sets)-1].keys
	for range keys {
		w.checkpointRequestCount++
		if key := keys[w.checkpointRequestCount%len(keys)]; w.IsConnected(key) {
			w.Send(key, &message.CheckpointRequest{MinSize: w.witnessed.Size + 1})
			return
		}
	}
}

// handleWitnessCheckpoint accepts only the current replica keys, because replaced ones may be compromised.
func (w *writer) handleWitnessCheckpoint(_ machine.Peer, relayed *message.RelayedCheckpoint) {
	if !w.isReadable() || relayed.Size <= w.witnessed.Size || len(w.listSets()) < 2 {
		return
	}
	if _, err := validity.VerifyCertifiedCheckpoint(w.GetView().GetAuthority(), &relayed.Checkpoint,
		record.CertificationQuorum); err == nil {
		w.adoptRelayedCheckpoint(machine.CheckpointRelayed{Boundary: segment.NewBoundary(&relayed.Checkpoint)})
	}
}
