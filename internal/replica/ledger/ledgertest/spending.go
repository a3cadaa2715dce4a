package ledgertest

import (
	"crypto"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// GetRecoveryKey returns the recovery key that NewEnroll names for tenant.
func GetRecoveryKey(tenant string) crypto.Signer {
	return protocoltest.NewKey("recovery-" + tenant).GetSigner()
}

// EncodeKey returns the public key of signer.
func EncodeKey(signer crypto.Signer) protocol.SpendingKey {
	return protocoltest.Require(protocol.NewSpendingKey(signer.Public()))
}

// SignDigest returns the signature of signer.
func SignDigest(signer crypto.Signer, digest protocol.Digest) *protocol.SpendingSignature {
	return new(protocoltest.Require(protocol.NewSpendingSignature(signer, digest)))
}

// NewEnroll returns the next enrollment of tenant, as an honest leader with view proposes it. predecessor may be nil.
// From protocol version 4 it starts a credential chain, which only NewLink changes.
func NewEnroll(view *ledger.View, tenant string, identity, credential, predecessor crypto.Signer) *record.Enroll {
	var recoveryKey protocol.SpendingKey
	if view.Rules.PinsKeys {
		recoveryKey = EncodeKey(GetRecoveryKey(tenant))
	}
	return NewEnrollWithRecoveryKey(view, tenant, identity, credential, predecessor, recoveryKey)
}

// NewEnrollWithRecoveryKey is NewEnroll with any recovery key, or none.
func NewEnrollWithRecoveryKey(
	view *ledger.View, tenant string, identity, credential, predecessor crypto.Signer, recoveryKey protocol.SpendingKey,
) *record.Enroll {
	enroll := &record.Enroll{ID: protocoltest.Require(view.GetEnrollment(tenant)).ID, RecoveryKey: recoveryKey}
	enroll.ID.Sequence++
	digest := enroll.ID.ComputeEnrollmentDigest(view.Genesis.ClusterID, EncodeKey(identity), EncodeKey(credential),
		recoveryKey)
	enroll.Identity, enroll.Credential = *SignDigest(identity, digest), *SignDigest(credential, digest)
	if predecessor != nil {
		enroll.Predecessor = SignDigest(predecessor, digest)
	}
	enroll.IsDelayed = protocoltest.Require(view.RequiresEnrollmentDelay(enroll))
	return enroll
}

// ExtendChain returns chain with a next link for credential, which recoveryKey signs.
func ExtendChain(
	clusterID protocol.ClusterID, chain protocol.CredentialChain, credential, recoveryKey crypto.Signer,
) protocol.CredentialChain {
	link := &protocol.ChainLink{Sequence: chain.GetHighestLink().Sequence + 1, SpendingKey: EncodeKey(credential)}
	link.Signature = SignDigest(recoveryKey, link.ComputeDigest(chain.Root.ComputeDigest(clusterID))).Value
	return protocol.CredentialChain{Root: chain.Root, Latest: link}
}

// NewLink returns the record that makes credential the spending key of a tenant with a chain from NewEnroll.
func NewLink(view *ledger.View, tenant string, credential crypto.Signer) *record.ExtendChain {
	chain := protocoltest.Require(view.GetEnrollment(tenant)).Chain
	return &record.ExtendChain{Chain: ExtendChain(view.Genesis.ClusterID, *chain, credential, GetRecoveryKey(tenant))}
}

// SignAuthorization returns authorization with the signature of credential.
func SignAuthorization(
	clusterID protocol.ClusterID, credential crypto.Signer, authorization protocol.Authorization,
) protocol.Authorization {
	authorization.Signature = protocoltest.Require(protocol.NewSpendingSignature(credential,
		authorization.ComputeDigest(clusterID)))
	return authorization
}
