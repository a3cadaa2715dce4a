package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const credentialCacheSize = 8192

// CredentialVerifier checks committees against the administrators' admissions, and remembers valid
// credentials. It is safe for concurrent use.
type CredentialVerifier struct {
	genesis   *Genesis
	authority AuthoritySource
	verified  *lru.Cache[Digest, struct{}]
}

// NewCredentialVerifier returns a verifier with an empty cache.
func NewCredentialVerifier(authority AuthoritySource) *CredentialVerifier {
	verified, _ := lru.New[Digest, struct{}](credentialCacheSize) // Fails only for a size below 1.
	return &CredentialVerifier{genesis: authority.GetAuthority().Genesis, authority: authority, verified: verified}
}

// VerifyCommittee checks that credentials, in index order, admit exactly the session's members and keys.
func (v *CredentialVerifier) VerifyCommittee(session *Session, credentials []Credential) error {
	return v.verifyCredentials(session.Members, credentials, session.getEncryptionCurve())
}

// VerifyDealers is VerifyCommittee for the session's dealers.
func (v *CredentialVerifier) VerifyDealers(session *Session, credentials []Credential) error {
	return v.verifyCredentials(session.GetDealers(), credentials, session.listDealerEncryptionCurves()...)
}

// listDealerEncryptionCurves allows for a reshare's dealers, who have the keys of the previous descriptor's version.
func (d *Descriptor) listDealerEncryptionCurves() []group.ID {
	if d.IsReshare() {
		return []group.ID{d.getEncryptionCurve(), d.Curve}
	}
	return []group.ID{d.getEncryptionCurve()}
}

func (v *CredentialVerifier) verifyCredentials(
	members []Member, credentials []Credential, encryptionCurves ...group.ID,
) error {
	if len(credentials) != len(members) {
		return fmt.Errorf("%d credentials for %d members", len(credentials), len(members))
	}
	var encoded []byte
	var unknownIndices []int
	var unknownDigests []Digest
	for index := range credentials {
		credential, member := &credentials[index], &members[index]
		isNamed := func(curve group.ID) bool { return credential.EpochKeys.isNamedBy(member, curve) }
		if credential.Admission.SigningKey != member.SigningKey || !slices.ContainsFunc(encryptionCurves, isNamed) {
			return fmt.Errorf("the credential of operator %q does not match the keys of member %d", credential.Admission.Name,
				index+1)
		}
		encoded = wire.Append(encoded[:0], credential)
		digest := ComputeDigest("credential", encoded)
		if _, found := v.verified.Get(digest); !found {
			unknownIndices, unknownDigests = append(unknownIndices, index), append(unknownDigests, digest)
		}
	}
	errs := make([]error, len(unknownIndices))
	var hasFailed atomic.Bool // An invalid committee must not cost more than a few verifications.
	parallel.RunEach(len(unknownIndices), func(position int) {
		if hasFailed.Load() {
			return
		}
		index := unknownIndices[position]
		if err := credentials[index].Verify(v.authority); err != nil {
			errs[position] = fmt.Errorf("member %d: %w", index+1, err)
			hasFailed.Store(true)
			return
		}
		v.verified.Add(unknownDigests[position], struct{}{})
	})
	return cmp.Or(errs...)
}
