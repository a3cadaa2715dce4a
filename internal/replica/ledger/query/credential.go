package query

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// GetCredential returns the admission and keys of an epoch, retired or not.
func (v *View) GetCredential(id record.EpochID) (protocol.Credential, error) {
	operator, keys, err := v.GetEpochKeys(id)
	if err != nil {
		return protocol.Credential{}, err
	}
	return protocol.Credential{Admission: operator.Admission, EpochKeys: *keys}, nil
}

// ListCredentials returns the credentials of a committee, in index order.
func (v *View) ListCredentials(committee []record.EpochID) (credentials []protocol.Credential, err error) {
	credentials = make([]protocol.Credential, len(committee))
	for index, member := range committee {
		if credentials[index], err = v.GetCredential(member); err != nil {
			return nil, err
		}
	}
	return credentials, nil
}

// ListExchangeProofs returns the exchange proofs of the descriptor's dealers.
func (v *View) ListExchangeProofs(descriptor *protocol.Descriptor) (proofs protocol.ExchangeProofs, err error) {
	proofs = make(protocol.ExchangeProofs, 0, len(descriptor.Members)*protocol.ExchangeProofSize)
	for _, dealer := range descriptor.GetDealers() {
		_, keys, err := v.GetEpochKeys(record.EpochID{Operator: dealer.Operator, Epoch: dealer.Epoch})
		if err != nil {
			return nil, err
		}
		proofs = proofs.AppendProof(keys)
	}
	return proofs, nil
}
