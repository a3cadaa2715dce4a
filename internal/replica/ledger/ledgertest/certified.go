package ledgertest

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// CertifyView returns view's log with the signatures of the first signatureCount replicas.
func CertifyView(view *ledger.View, signatureCount int) *ledger.CertifiedLog {
	checkpoint := view.ComputeCheckpoint()
	checkpoint.Approvals = SignAsReplicas(view.Genesis, checkpoint.ComputeDigest(view.Genesis.ClusterID), signatureCount)
	return ledger.NewCertifiedLog(view,
		protocoltest.Require(validity.VerifyCertifiedCheckpoint(view.Genesis, checkpoint, signatureCount)))
}

// SignAsReplicas returns the signatures of the first signatureCount replicas of genesis.
func SignAsReplicas(
	genesis *protocol.Genesis, digest protocol.Digest, signatureCount int,
) (approvals []protocol.Approval) {
	for signer, party := range genesis.Referees[:signatureCount] {
		approvals = append(approvals,
			protocol.Approval{Signer: uint8(signer), Signature: protocoltest.NewKey(party.Name).Sign(digest)})
	}
	return approvals
}
