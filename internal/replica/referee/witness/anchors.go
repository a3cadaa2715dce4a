package witness

import (
	"errors"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// anchorState is the writer's part that gives new and emptied stores their first positions. An anchored store confirms
// ledgers and denies segments, so only a confirmed ledger may supply its anchor.
type anchorState struct {
	// anchorRequests holds the nonce of each operator's last request, while the ledger is unconfirmed.
	anchorRequests map[protocol.OperatorID]uint64
}

func (w *writer) handleAnchorRequest(from machine.Peer, request *message.LedgerSizeRequest) {
	if w.anchorRequests == nil {
		w.anchorRequests = make(map[protocol.OperatorID]uint64)
	}
	w.anchorRequests[from.Operator.ID] = request.Nonce
	w.serveAnchorRequests()
}

func (w *writer) serveAnchorRequests() {
	if _, hasLeader := w.GetLeader(); len(w.anchorRequests) == 0 || !hasLeader || !w.isConfirmed() {
		return
	}
	requests := w.anchorRequests
	w.anchorRequests = nil
	w.RequestReadBarrier(func(err error) { w.sendAnchors(requests, err) })
}

// sendAnchors sends nothing after an error, because the witnesses retry.
func (w *writer) sendAnchors(requests map[protocol.OperatorID]uint64, barrierErr error) {
	if barrierErr != nil && !errors.Is(barrierErr, errRecoveryUnwitnessed) || !w.isConfirmed() {
		return
	}
	view := w.GetView()
	size := view.GetSize()
	if w.hasUnwitnessedReplicas() { // The first segment waits for these anchors.
		size = getBaseSize(view)
	}
	w.RequestCertification(size, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		if err != nil {
			return
		}
		for _, id := range slices.Sorted(maps.Keys(requests)) {
			if operators := view.GetRegistry().Operators; int(id) < len(operators) {
				w.Send(operators[id].SigningKey, &message.LedgerSizeResponse{Nonce: requests[id], Term: view.GetTerm(),
					Checkpoint: *log.GetSigned()})
			}
		}
	})
}
