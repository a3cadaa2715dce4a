package outcomes

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func (r *batchRead) readBatch() (message.Message, error) {
	r.through = r.log.GetSize() - 1
	if r.audit != nil {
		r.through = min(r.through, r.audit.Limit)
	}
	batch := &message.CertifiedOutcomeBatch{Request: r.request}
	var indices []uint64
	err := r.visitOutcomes(func(closed listedOutcome) (byteCount int, err error) {
		if _, isKnown := slices.BinarySearch(r.getKnownIndices(), closed.closeIndex); isKnown {
			return 0, nil
		}
		claim, err := r.readClaim(closed)
		if err != nil {
			return 0, err
		}
		batch.Claims, indices = append(batch.Claims, claim), append(indices, closed.closeIndex)
		return len(claim), nil
	})
	if err != nil {
		return nil, err
	}
	batch.Through = r.through
	if err := proveExtension(&batch.CertifiedOutcomes, r.view, r.log, r.request.PinnedSize); err != nil {
		return nil, err
	}
	return batch, proveClaims(&batch.CertifiedOutcomes, r.log, indices)
}

// proveExtension does nothing if pinnedSize is 0, or beyond log.
func proveExtension(
	outcomes *message.CertifiedOutcomes, view Ledger, log *ledger.CertifiedLog, pinnedSize uint64,
) error {
	if pinnedSize == 0 || pinnedSize > log.GetSize() {
		return nil
	}
	pinned, err := view.ComputePrefixCheckpoint(pinnedSize)
	if err == nil {
		outcomes.PinnedRoot = pinned.Root
		outcomes.ConsistencyProof, err = log.ProveConsistency(pinnedSize)
	}
	return err
}

func proveClaims(outcomes *message.CertifiedOutcomes, log *ledger.CertifiedLog, indices []uint64) (err error) {
	outcomes.Checkpoint = *log.GetSigned()
	if len(indices) > 0 {
		outcomes.BatchProof, err = log.ProveBatchInclusion(indices)
	}
	return err
}

func encodeClaim(view Ledger, outcome *protocol.Outcome, hints protocol.DecodingHints) ([]byte, error) {
	entry, err := view.GetEntry(outcome.LedgerIndex)
	claim := record.NewOutcomeClaim(outcome, entry)
	claim.Hints = hints
	return wire.Encode(claim), err
}
