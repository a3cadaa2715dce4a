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
		o.RequestCertification(view.GetSize(), record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
			if err != nil {
				return
			}
			o.ServeQuery(from.Key, func() (message.Message, error) {
				response := &message.CertifiedOutcomeResponse{QueryID: query.QueryID}
				return response, readCurrentClaim(&response.CertifiedOutcomes, view, log, query.PublicKey)
			})
		})
	})
}

func readCurrentClaim(
	result *message.CertifiedOutcomes, view Ledger, log *ledger.CertifiedLog, publicKey []byte,
) error {
	outcome, err := findCurrentOutcome(view, publicKey)
	if outcome == nil {
		return cmp.Or(err, proveClaims(result, log, nil))
	}
	claim, err := encodeClaim(view, outcome)
	result.Claims = [][]byte{claim}
	return cmp.Or(err, proveClaims(result, log, []uint64{outcome.LedgerIndex}))
}
