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
		size := view.GetSize()
		if o.GetWitnessCondition().Shortage != nil { // Later entries must not withhold a certified outcome.
			size = 1
		}
		o.RequestCertification(size, record.CertificationQuorum, func(log *ledger.CertifiedLog, err error) {
			if err != nil {
				return
			}
			o.ServeQuery(from.Key, func() (message.Message, error) {
				return answerQuery(view, log, query)
			})
		})
	})
}

// answerQuery returns nil unless log covers the key's current outcome or, for an unknown key, all of view.
func answerQuery(view Ledger, log *ledger.CertifiedLog, query *message.CertifiedOutcomeQuery) (message.Message, error) {
	response := &message.CertifiedOutcomeResponse{QueryID: query.QueryID}
	outcome, err := findCurrentOutcome(view, query.PublicKey)
	switch {
	case err != nil:
		return nil, err
	case outcome == nil && log.GetSize() >= view.GetSize():
		return response, proveClaims(&response.CertifiedOutcomes, log, nil)
	case outcome == nil || outcome.LedgerIndex >= log.GetSize():
		return nil, nil
	}
	claim, err := encodeClaim(view, outcome)
	response.Claims = [][]byte{claim}
	return response, cmp.Or(err, proveClaims(&response.CertifiedOutcomes, log, []uint64{outcome.LedgerIndex}))
}
