package outcomes

import (
	"cmp"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// findCurrentOutcome returns nil if the ledger has no such key.
func findCurrentOutcome(view Ledger, publicKey []byte) (*protocol.Outcome, error) {
	vault, err := view.FindVaultByPublicKey(publicKey)
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return view.GetOutcome(vault.GetCurrentGeneration().OpenIndex)
}

// handleQuery sends nothing without a quorum: the operator retries.
func (o *server) handleQuery(from machine.Peer, query *message.CertifiedOutcomeQuery) {
	o.RequestReadBarrier(func(err error) {
		if err == nil {
			o.answerQuery(from, query, o.GetView(), 1)
		}
	})
}

// answerQuery uses a checkpoint of at least minSize entries. It waits for a larger one only if that lacks the key's
// outcome or, for an unknown key, any entry of view. A later entry therefore keeps no holder from its share.
func (o *server) answerQuery(from machine.Peer, query *message.CertifiedOutcomeQuery, view Ledger, minSize uint64) {
	o.RequestCertification(minSize, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		if err != nil {
			return
		}
		requiredSize, latest := view.GetSize(), o.GetView() // Only latest is sure to contain log.
		o.OffloadQuery(from.Key, func() (message.Message, error) {
			outcome, err := findCurrentOutcome(view, query.PublicKey)
			if outcome != nil {
				requiredSize = outcome.LedgerIndex + 1
			}
			if err != nil || log.GetSize() < requiredSize {
				return nil, err
			}
			response := &message.CertifiedOutcomeResponse{QueryID: query.QueryID}
			if 0 < query.ProvenIndex && query.ProvenIndex < log.GetSize() {
				response.InclusionProof, err = log.ProveInclusion(query.ProvenIndex)
			}
			return response, cmp.Or(err, readClaim(&response.CertifiedOutcomes, view, log, outcome),
				proveExtension(&response.CertifiedOutcomes, latest, log, query.PinnedSize))
		}, func(response message.Message, err error) {
			switch {
			case err != nil:
				o.ReportFailure(err)
			case response == nil:
				o.answerQuery(from, query, view, requiredSize)
			default:
				o.Send(from.Key, response)
			}
		})
	})
}

// readClaim sets only the checkpoint of result if outcome is nil.
func readClaim(
	result *message.CertifiedOutcomes, view Ledger, log *ledger.CertifiedLog, outcome *protocol.Outcome,
) error {
	if outcome == nil {
		return proveClaims(result, log, nil)
	}
	claim, err := encodeClaim(view, outcome, nil)
	result.Claims = [][]byte{claim}
	return cmp.Or(err, proveClaims(result, log, []uint64{outcome.LedgerIndex}))
}
