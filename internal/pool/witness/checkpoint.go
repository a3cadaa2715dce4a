package witness

import "github.com/fuller-keyforge/keyforge/internal/spec/message"

// relayCheckpoint shows a replica that entries are witnessed, whose own witnesses may have left.
func (w *Witness) relayCheckpoint(replica int, request *message.CheckpointRequest) {
	var ledger message.FenceResponse
	w.options.DescribeLedger(&ledger)
	if ledger.Checkpoint.Size >= request.MinSize && len(ledger.Checkpoint.Approvals) > 0 {
		w.sendMessage(replica, &message.RelayedCheckpoint{Checkpoint: ledger.Checkpoint})
	}
}
