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

// credentialCacheSize covers 8,192 operators, each with an entry for its credential and one for its use as a member.
const credentialCacheSize = 2 * 8192

// maxCredentialSize bounds the encoding of a Credential: its approvals, and less than 1 KiB of names, keys and proofs.
const maxCredentialSize = MaxAdministratorCount*(2+len(Approval{}.Signature)) + 1<<10

// EncodedCredential is the encoding of a Credential. A reshare's requests carry 31 of them, which most dealers have
// verified before, so nobody decodes one to relay or to recognize it.
type EncodedCredential []byte

// Transcode implements wire.Value.
func (e *EncodedCredential) Transcode(c *wire.Codec) { c.Bytes((*[]byte)(e), maxCredentialSize) }

// HasName reports whether a valid credential admits an operator with name. The encoding starts with that.
func (e EncodedCredential) HasName(name string) bool {
	return len(e) > len(name) && int(e[0]) == len(name) && string(e[1:][:len(name)]) == name
}

// EncodeCredentials returns the encoding of each credential.
func EncodeCredentials(credentials []Credential) []EncodedCredential {
	encoded := make([]EncodedCredential, len(credentials))
	for index := range credentials {
		encoded[index] = wire.Encode(&credentials[index])
	}
	return encoded
}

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
	return v.verifyCredentials(session.Members, EncodeCredentials(credentials), session.getEncryptionCurve())
}

// VerifyDealers is VerifyCommittee for the session's dealers.
func (v *CredentialVerifier) VerifyDealers(session *Session, credentials []Credential) error {
	return v.verifyCredentials(session.GetDealers(), EncodeCredentials(credentials),
		session.listDealerEncryptionCurves()...)
}

// listDealerEncryptionCurves allows for a reshare's dealers, who have the keys of the previous descriptor's version.
func (d *Descriptor) listDealerEncryptionCurves() []group.ID {
	if d.IsReshare() {
		return []group.ID{d.getEncryptionCurve(), d.Curve}
	}
	return []group.ID{d.getEncryptionCurve()}
}

func (v *CredentialVerifier) verifyCredentials(
	members []Member, credentials []EncodedCredential, encryptionCurves ...group.ID,
) error {
	if len(credentials) != len(members) {
		return fmt.Errorf("%d credentials for %d members", len(credentials), len(members))
	}
	var curves IndexSet
	for _, curve := range encryptionCurves {
		curves.Add(Index(curve))
	}
	var unknownIndices []int
	var unknownDigests []Digest
	for index, credential := range credentials {
		// The digest covers all arguments of verifyCredential.
		member := &members[index]
		digest := ComputeDigest("credential", credential, member.SigningKey[:], encodeInteger(member.Epoch),
			member.ExchangeKey, member.EncryptionKey, encodeInteger(curves))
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
		if errs[position] = v.verifyCredential(credentials[index], members, index, encryptionCurves); errs[position] != nil {
			hasFailed.Store(true)
			return
		}
		v.verified.Add(unknownDigests[position], struct{}{})
	})
	return cmp.Or(errs...)
}

func (v *CredentialVerifier) verifyCredential(
	encoded EncodedCredential, members []Member, index int, encryptionCurves []group.ID,
) error {
	credential, member := new(Credential), &members[index]
	err := wire.Decode(encoded, credential)
	if err != nil {
		return fmt.Errorf("member %d: %w", index+1, err)
	}
	isNamed := func(curve group.ID) bool { return credential.EpochKeys.isNamedBy(member, curve) }
	if credential.Admission.SigningKey != member.SigningKey || !slices.ContainsFunc(encryptionCurves, isNamed) {
		return fmt.Errorf("the credential of operator %q does not match the keys of member %d", credential.Admission.Name,
			index+1)
	}
	digest := ComputeDigest("admitted-credential", encoded)
	if _, isAdmitted := v.verified.Get(digest); !isAdmitted {
		if err := credential.Verify(v.authority); err != nil {
			return fmt.Errorf("member %d: %w", index+1, err)
		}
		v.verified.Add(digest, struct{}{})
	}
	return nil
}
