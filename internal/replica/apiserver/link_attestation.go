package apiserver

import (
	"context"
	"sync"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// AttestLink implements keyforgev1.KeyforgeServiceHandler.
func (s *server) AttestLink(
	ctx context.Context, request *keyforgev1.AttestLinkRequest,
) (*keyforgev1.AttestLinkResponse, error) {
	tenant, err := s.getPossiblyRevokedTenant(ctx)
	if err != nil {
		return nil, err
	}
	var nonce protocol.Digest
	if err := copyFixedField(nonce[:], request.GetNonce(), "nonce"); err != nil {
		return nil, err
	}
	if err := s.waitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	result, err := s.Backend.AttestLink(ctx, tenant, nonce)
	if err != nil {
		return nil, err
	}
	view, response := s.Backend.GetView(), new(keyforgev1.AttestLinkResponse)
	for _, sibling := range result.NonceProof {
		response.NonceProof = append(response.NonceProof, sibling[:])
	}
	var removed []*state.Operator
	for _, operator := range result.Operators {
		isInGenesis, attestation := int(operator.ID) < len(view.Genesis.Operators), new(keyforgev1.LinkAttestation)
		if signed, isAttested := result.Signatures[operator.SigningKey]; isAttested {
			attestation.Signature = signed[:]
		}
		switch isActive := operator.Status == state.StatusActive; {
		case isInGenesis && !isActive:
			removed = append(removed, operator)
		case !isInGenesis && !isActive:
			continue
		case !isInGenesis:
			attestation.Admission = wire.Encode(&operator.Admission)
		}
		response.Attestations = append(response.Attestations, attestation)
	}
	response.Removals, err = s.retirements.listRemovals(view, removed)
	return response, err
}

// retirementCache saves reading every administrator action in each call. It is safe for concurrent use.
type retirementCache struct {
	mutex sync.Mutex
	// records holds encoded records by the names of the operators that they retire.
	records map[string][]byte
}

// listRemovals returns the distinct encoded records that have retired or ejected operators.
func (c *retirementCache) listRemovals(view *ledger.View, operators []*state.Operator) (removals [][]byte, _ error) {
	isListed := make(map[string]bool)
	for _, operator := range operators {
		encoded, err := c.findRemoval(view, operator)
		if err != nil {
			return nil, err
		}
		if encoded != nil && !isListed[string(encoded)] {
			removals, isListed[string(encoded)] = append(removals, encoded), true
		}
	}
	return removals, nil
}

func (c *retirementCache) findRemoval(view *ledger.View, operator *state.Operator) ([]byte, error) {
	if operator.Verdict != nil {
		conviction, err := view.GetRecord(operator.Verdict.LedgerIndex)
		if err != nil {
			return nil, err
		}
		return wire.Encode(conviction), nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records[operator.Name] == nil {
		if err := c.loadRetirements(view); err != nil {
			return nil, err
		}
	}
	return c.records[operator.Name], nil
}

func (c *retirementCache) loadRetirements(view *ledger.View) error {
	indices, err := view.ListActionIndices()
	if err != nil {
		return err
	}
	c.records = make(map[string][]byte)
	for _, index := range indices {
		stored, err := view.GetRecord(index)
		if err != nil {
			return err
		}
		if signed, isAction := stored.Body.(*record.SignedAction); isAction {
			encoded := wire.Encode(stored)
			for _, name := range record.ListRetiredNames(signed.Action) {
				c.records[name] = encoded
			}
		}
	}
	return nil
}
