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
		if err != nil {
			return
		}
		view := o.GetView()
		var outcome *protocol.Outcome
		o.OffloadQuery(from.Key, func() (_ message.Message, err error) {
			outcome, err = findCurrentOutcome(view, query.PublicKey)
			return nil, err
		}, func(_ message.Message, err error) {
			if err != nil {
				o.ReportFailure(err)
			} else {
				o.answerQuery(from, query, view, outcome)
			}
		})
	})
}

// answerQuery waits only for the certification of outcome, so that an uncertified later entry keeps no holder from its
// share. Without an outcome, it waits for all of view.
func (o *server) answerQuery(
	from machine.Peer, query *message.CertifiedOutcomeQuery, view Ledger, outcome *protocol.Outcome,
) {
	size := view.GetSize()
	if outcome != nil {
		size = outcome.LedgerIndex + 1
	}
	o.RequestCertification(size, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
		if err != nil {
			return
		}
		o.ServeQuery(from.Key, func() (message.Message, error) {
			response := &message.CertifiedOutcomeResponse{QueryID: query.QueryID}
			if outcome == nil {
				return response, proveClaims(&response.CertifiedOutcomes, log, nil)
			}
			claim, err := encodeClaim(view, outcome)
			response.Claims = [][]byte{claim}
			return response, cmp.Or(err, proveClaims(&response.CertifiedOutcomes, log, []uint64{outcome.LedgerIndex}))
		})
	})
}
