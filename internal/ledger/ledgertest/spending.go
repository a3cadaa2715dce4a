package ledgertest

import (
	"crypto"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

// NewEnroll returns the next enrollment of tenant, as an honest leader with view proposes it. predecessor may be nil.
func NewEnroll(view *ledger.View, tenant string, identity, credential, predecessor crypto.Signer) *record.Enroll {
	enroll := &record.Enroll{ID: protocoltest.Require(view.GetEnrollment(tenant)).ID}
	enroll.ID.Sequence++
	digest := enroll.ID.ComputeEnrollmentDigest(view.Genesis.ClusterID,
		protocoltest.Require(protocol.NewSpendingKey(identity.Public())),
		protocoltest.Require(protocol.NewSpendingKey(credential.Public())), enroll.RecoveryKey)
	enroll.Identity = protocoltest.Require(protocol.NewSpendingSignature(identity, digest))
	enroll.Credential = protocoltest.Require(protocol.NewSpendingSignature(credential, digest))
	if predecessor != nil {
		enroll.Predecessor = new(protocoltest.Require(protocol.NewSpendingSignature(predecessor, digest)))
	}
	enroll.IsDelayed = protocoltest.Require(view.RequiresEnrollmentDelay(enroll))
	return enroll
}

// SignAuthorization returns authorization with the signature of credential.
func SignAuthorization(
	clusterID protocol.ClusterID, credential crypto.Signer, authorization protocol.Authorization,
) protocol.Authorization {
	authorization.Signature = protocoltest.Require(protocol.NewSpendingSignature(credential,
		authorization.ComputeDigest(clusterID)))
	return authorization
}
