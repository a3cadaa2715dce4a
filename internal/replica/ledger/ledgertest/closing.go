package ledgertest

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// NewClosingRequest returns the next request for publicKey, signed by the key with the name signer.
// The recovery key of a tenant with a credential chain approves a closing.
func NewClosingRequest(
	view *ledger.View, publicKey []byte, signer string, isReopening bool, expiry time.Time,
) *record.RequestClosing {
	key, vault := protocoltest.NewKey(signer), protocoltest.Require(view.FindVaultByPublicKey(publicKey))
	request := &record.RequestClosing{
		ClosingID:   record.ClosingID{PublicKey: publicKey, Sequence: view.GetClosingSequence(vault) + 1},
		IsReopening: isReopening, Expiry: record.NewTimestamp(expiry), TenantKey: key.GetPublicKey()}
	request.Signature = key.Sign(request.ComputeDigest(view.Genesis.ClusterID))
	if identity := view.Registry.FindTenantByKey(request.TenantKey); identity != nil && !isReopening &&
		protocoltest.Require(view.GetEnrollment(identity.Name)).Chain != nil {
		request.Approval = SignDigest(GetRecoveryKey(identity.Name), request.ComputeDigest(view.Genesis.ClusterID))
	}
	return request
}

// NewClosingStep returns step number of closing id, signed by the first replicas of the genesis.
func NewClosingStep(view *ledger.View, id record.ClosingID, number uint32) *record.AdvanceClosing {
	advance := new(record.AdvanceClosing)
	advance.ClosingID, advance.Number = id, number
	for signer, replica := range view.Genesis.Referees[:record.ClockQuorum] {
		advance.Approvals = append(advance.Approvals, protocol.Approval{Signer: uint8(signer),
			Signature: protocoltest.NewKey(replica.Name).Sign(advance.ComputeDigest(view.GetStatementScope()))})
	}
	return advance
}
