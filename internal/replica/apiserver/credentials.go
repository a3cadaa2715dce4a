package apiserver

import (
	"context"
	"slices"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const maxCredentialCount = 256

// GetCredentials implements keyforgev1.KeyforgeServiceHandler. A credential never changes, so only a missing one needs
// a read barrier.
func (s *server) GetCredentials(
	ctx context.Context, request *keyforgev1.GetCredentialsRequest,
) (*keyforgev1.GetCredentialsResponse, error) {
	if count := len(request.GetIds()); count > maxCredentialCount {
		return nil, refusal.New(refusal.InvalidArgument, "ids has %d elements, expected at most %d", count,
			maxCredentialCount)
	}
	var ids []record.EpochID
	for _, id := range request.GetIds() {
		ids = append(ids, record.EpochID{Operator: protocol.OperatorID(id.GetOperatorId()), Epoch: id.GetEpoch()})
	}
	encoded, err := encodeCredentials(s.Backend.GetView(), ids)
	if err != nil {
		if err = s.waitForReadBarrier(ctx); err == nil {
			encoded, err = encodeCredentials(s.Backend.GetView(), ids)
		}
	}
	return &keyforgev1.GetCredentialsResponse{Credentials: encoded}, err
}

// listCredentialIDs returns those of the members, then those of a reshare's dealers.
func listCredentialIDs(descriptor *protocol.Descriptor) (ids []record.EpochID) {
	operators := descriptor.Members
	if descriptor.IsReshare() {
		operators = slices.Concat(operators, descriptor.GetDealers())
	}
	for _, member := range operators {
		ids = append(ids, record.EpochID{Operator: member.Operator, Epoch: member.Epoch})
	}
	return ids
}

func encodeCredentials(view *ledger.View, ids []record.EpochID) (encoded [][]byte, err error) {
	for _, id := range ids {
		credential, err := view.GetCredential(id)
		if err != nil {
			return nil, convertNotFound(err, "operator %d has no epoch %d", id.Operator, id.Epoch)
		}
		encoded = append(encoded, wire.Encode(&credential))
	}
	return encoded, nil
}
