package protocol

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// JoinRequest is an operator's public application to a pool. It is not bound to a cluster.
type JoinRequest struct {
	Name          string              `json:"name"`
	FailureDomain string              `json:"failure_domain"`
	SigningKey    signature.PublicKey `json:"signing_key"`
	Signature     signature.Signature `json:"signature"`
}

// NewJoinRequest signs a join request.
func NewJoinRequest(name, failureDomain string, key *signature.PrivateKey) JoinRequest {
	request := JoinRequest{Name: name, FailureDomain: failureDomain, SigningKey: key.GetPublicKey()}
	request.Signature = key.Sign(request.computeDigest())
	return request
}

func (r *JoinRequest) computeDigest() Digest {
	return ComputeDigest("join-request", []byte(r.Name), []byte(r.FailureDomain), r.SigningKey[:])
}

// Transcode implements wire.Value.
func (r *JoinRequest) Transcode(c *wire.Codec) {
	c.String(&r.Name, MaxNameSize)
	c.String(&r.FailureDomain, MaxNameSize)
	c.Fixed(r.SigningKey[:])
	c.Fixed(r.Signature[:])
}

// Verify checks the names, the signing key and the proof that the operator holds it.
func (r *JoinRequest) Verify() error {
	if err := errors.Join(ValidateName("operator name", r.Name), ValidateName("failure domain",
		r.FailureDomain)); err != nil {
		return err
	}
	if err := signature.ValidatePublicKey(r.SigningKey); err != nil {
		return fmt.Errorf("signing key of operator %s: %w", r.Name, err)
	}
	if !signature.Verify(r.SigningKey, r.computeDigest(), r.Signature) {
		return fmt.Errorf("the join request of operator %s has an invalid signature", r.Name)
	}
	return nil
}

// Admission is a join request that a quorum of administrators signed for one cluster.
type Admission struct {
	JoinRequest
	Approvals []Approval `json:"approvals"`
}

// Transcode implements wire.Value.
func (a *Admission) Transcode(c *wire.Codec) {
	a.JoinRequest.Transcode(c)
	wire.List(c, &a.Approvals, MaxAdministratorCount)
}

// ComputeDigest returns what administrators sign.
func (a *Admission) ComputeDigest(clusterID ClusterID) Digest {
	request := a.computeDigest()
	return ComputeDigest("admission", clusterID[:], request[:])
}

// Verify checks the join request and the current administrators' signatures.
func (a *Admission) Verify(source AuthoritySource) error {
	if err := a.JoinRequest.Verify(); err != nil {
		return err
	}
	authority := source.GetAuthority()
	if err := authority.VerifyAdministratorQuorum(a.ComputeDigest(authority.Genesis.ClusterID), a.Approvals); err != nil {
		return fmt.Errorf("admission of operator %s: %w", a.Name, err)
	}
	return nil
}

// keyPurpose is the index of a key in EpochKeys.Keys.
type keyPurpose uint8

// purposeExchange is the Diffie-Hellman key. The encryption key for a curve has the curve's ID as its purpose.
const purposeExchange keyPurpose = 0

const purposeCount = 3

var groupByPurpose = [purposeCount]group.Group{group.Ed25519Group, group.Ed25519Group, group.Secp256k1Group}

// EpochKeys are the public keys that one epoch secret derives, signed by the operator.
type EpochKeys struct {
	Epoch uint32
	// Keys holds the Diffie-Hellman key, then the verifiable-encryption keys for Ed25519 and secp256k1.
	Keys [purposeCount][]byte
	// Proofs holds a proof of possession for each key.
	Proofs    [purposeCount][]byte
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (k *EpochKeys) Transcode(c *wire.Codec) {
	wire.Uint(c, &k.Epoch)
	for purpose := range k.Keys {
		c.Bytes(&k.Keys[purpose], maxPointSize)
		c.Bytes(&k.Proofs[purpose], maxProofSize)
	}
	c.Fixed(k.Signature[:])
}

func (k *EpochKeys) computeDigest(clusterID ClusterID, signingKey signature.PublicKey) Digest {
	return ComputeDigest("epoch", clusterID[:], signingKey[:], encodeInteger(k.Epoch),
		k.Keys[0], k.Proofs[0], k.Keys[1], k.Proofs[1], k.Keys[2], k.Proofs[2])
}

func (k *EpochKeys) computeProofLabel(clusterID ClusterID, signingKey signature.PublicKey, purpose keyPurpose) []byte {
	label := ComputeDigest("epoch-key", clusterID[:], signingKey[:], encodeInteger(k.Epoch), encodeInteger(purpose))
	return label[:]
}

// Verify checks the operator's signature and every proof of possession.
func (k *EpochKeys) Verify(clusterID ClusterID, signingKey signature.PublicKey) error {
	if !signature.Verify(signingKey, k.computeDigest(clusterID, signingKey), k.Signature) {
		return fmt.Errorf("epoch %d has an invalid signature", k.Epoch)
	}
	for purpose, g := range groupByPurpose {
		if !vss.VerifyPossession(g, k.computeProofLabel(clusterID, signingKey, keyPurpose(purpose)), k.Keys[purpose],
			k.Proofs[purpose]) {
			return fmt.Errorf("key %d of epoch %d has an invalid proof of possession", purpose, k.Epoch)
		}
	}
	return nil
}

// GetExchangeKey returns the Diffie-Hellman key.
func (k *EpochKeys) GetExchangeKey() []byte { return k.Keys[purposeExchange] }

// ListCanonicalKeys returns the keys in an encoding that is unique per group element, for duplicate detection.
func (k *EpochKeys) ListCanonicalKeys() ([][]byte, error) {
	keys := make([][]byte, purposeCount)
	for purpose, g := range groupByPurpose {
		point, err := g.DecodePoint(k.Keys[purpose])
		if err != nil {
			return nil, fmt.Errorf("key %d of epoch %d: %w", purpose, k.Epoch, err)
		}
		keys[purpose] = point.AppendPublic(nil)
	}
	return keys, nil
}

// NewMember returns the descriptor entry of an operator that takes part with these keys. The curve must be valid.
func (k *EpochKeys) NewMember(
	operator OperatorID, signingKey signature.PublicKey, version Version, curve group.ID,
) Member {
	return Member{Operator: operator, SigningKey: signingKey, Epoch: k.Epoch, ExchangeKey: k.Keys[purposeExchange],
		EncryptionKey: k.Keys[version.selectEncryptionCurve(curve)]}
}

// isNamedBy reports whether member names exactly these keys.
func (k *EpochKeys) isNamedBy(member *Member, encryptionCurve group.ID) bool {
	return member.Epoch == k.Epoch && bytes.Equal(member.ExchangeKey, k.Keys[purposeExchange]) &&
		bytes.Equal(member.EncryptionKey, k.Keys[encryptionCurve])
}

// Credential links a member's keys to the administrators, independently of the referee.
type Credential struct {
	Admission Admission
	EpochKeys EpochKeys
}

// Transcode implements wire.Value.
func (r *Credential) Transcode(c *wire.Codec) {
	r.Admission.Transcode(c)
	r.EpochKeys.Transcode(c)
}

// Verify checks the epoch keys, and the admission, which outlasts the administrators who signed it.
func (r *Credential) Verify(source AuthoritySource) error {
	authority := source.GetAuthority()
	if err := authority.VerifyHistorical(func(a *Authority) error { return r.Admission.Verify(a) }); err != nil {
		return err
	}
	if err := r.EpochKeys.Verify(authority.Genesis.ClusterID, r.Admission.SigningKey); err != nil {
		return fmt.Errorf("operator %s: %w", r.Admission.Name, err)
	}
	return nil
}
