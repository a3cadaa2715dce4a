package apiserver

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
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
	return response, addResponseParts(ctx, response, s.iterateAttestations(view, result))
}

// iterateAttestations yields a response for each attestation, and for each distinct record that has removed an operator
// of the genesis.
func (s *server) iterateAttestations(view *ledger.View, result linkattestation.Result) responseParts {
	return func(yield func(proto.Message, error) bool) {
		isListed := make(map[protocol.Digest]bool)
		for _, operator := range result.Operators {
			isInGenesis, attestation := int(operator.ID) < len(view.Genesis.Operators), new(keyforgev1.LinkAttestation)
			if signed, isAttested := result.Signatures[operator.SigningKey]; isAttested {
				attestation.Signature = signed[:]
			}
			part := &keyforgev1.AttestLinkResponse{Attestations: []*keyforgev1.LinkAttestation{attestation}}
			var err error
			attestation.IsRetiring = operator.Status == state.StatusRetiring
			switch {
			case isInGenesis && operator.IsRemoved():
				var removal []byte
				removal, err = s.retirements.findRemoval(view, operator)
				if digest := record.ComputeEntryDigest(removal); removal != nil && !isListed[digest] {
					part.Removals, isListed[digest] = [][]byte{removal}, true
				}
			case operator.IsRemoved():
				continue
			case !isInGenesis:
				attestation.Admission = wire.Encode(&operator.Admission)
			}
			if !yield(part, err) {
				return
			}
		}
	}
}

// retirementCache saves reading every administrator action in each call. It is safe for concurrent use.
type retirementCache struct {
	mutex sync.Mutex
	// records holds encoded records by the names of the operators that they retire.
	records map[string][]byte
}

// findRemoval returns the encoded record that has retired or ejected operator, or nil.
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
