package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	credentialCacheSize = 8192
	// warmHitCount is the number of consecutive committees without a new credential after which requests
	// stop asking for attached credentials.
	warmHitCount = 64
)

type credentialID struct {
	operator protocol.OperatorID
	epoch    uint32
}

// keyVerifier turns certificates into keys. The members' credentials are larger than the record and
// recur in many keys, so it verifies each one once, and has them attached only while its cache is cold.
type keyVerifier struct {
	authority   protocol.AuthoritySource
	tenant      *tenantIdentity
	chains      *chainStore
	replicas    *replicaSet
	admissions  *protocol.CredentialVerifier
	credentials *lru.Cache[credentialID, *protocol.Credential]
	// coldMutex serializes the verification of fetched credentials, which concurrent requests would duplicate.
	coldMutex sync.Mutex
	hitCount  atomic.Uint64
}

func (v *keyVerifier) isCacheCold() bool { return v.hitCount.Load() < warmHitCount }

func newKeyVerifier(
	authority protocol.AuthoritySource, tenant *tenantIdentity, chains *chainStore, replicas *replicaSet,
) *keyVerifier {
	credentials, _ := lru.New[credentialID, *protocol.Credential](credentialCacheSize) // Fails only for a size below 1.
	return &keyVerifier{authority: authority, tenant: tenant, chains: chains, replicas: replicas,
		admissions:  protocol.NewCredentialVerifier(authority),
		credentials: credentials}
}

// verifyCertificate checks that checkpoint holds the key, and that admitted operators produced it for its vault.
func (v *keyVerifier) verifyCertificate(
	ctx context.Context, certificate *keyforgev1.KeyCertificate, checkpoint *validity.CertifiedCheckpoint,
) (*Key, error) {
	verified, err := v.verifyRecord(certificate, checkpoint)
	var key *Key
	if err == nil {
		key, err = convertVerifiedKey(verified, certificate)
	}
	if err != nil {
		return nil, newVerificationError("certificate of vault %q: %w", certificate.GetVaultId(), err)
	}
	session, attached := verified.GetSession(), certificate.GetCredentials()
	if key.Committee, err = v.verifyCommittee(ctx, session, session.Members, attached,
		v.admissions.VerifyCommittee); err != nil {
		return nil, err
	}
	if session.IsReshare() {
		if _, err = v.verifyCommittee(ctx, session, session.GetDealers(),
			attached[min(len(session.Members), len(attached)):], v.admissions.VerifyDealers); err != nil {
			return nil, err
		}
	}
	if !session.NeedsOrigin() {
		return key, nil
	}
	origin, err := v.verifyOrigin(certificate, verified)
	if err != nil {
		return nil, newVerificationError("certificate of vault %q: its generation 0: %w", certificate.GetVaultId(), err)
	}
	if _, err := v.verifyCommittee(ctx, origin, origin.Members, nil, v.admissions.VerifyCommittee); err != nil {
		return nil, err
	}
	return key, nil
}

// verifyOrigin returns the session that created the public key of current, for the same vault. Its dealers' signatures
// show that, so it needs no proof of inclusion.
func (v *keyVerifier) verifyOrigin(
	certificate *keyforgev1.KeyCertificate, current *validity.Key,
) (*protocol.Session, error) {
	descriptor, keyRecord := new(protocol.Descriptor), new(protocol.KeyRecord)
	if err := wire.Decode(certificate.GetOriginDescriptor(), descriptor); err != nil {
		return nil, fmt.Errorf("descriptor: %w", err)
	}
	switch err := wire.Decode(certificate.GetOriginRecord(), keyRecord); {
	case err != nil:
		return nil, fmt.Errorf("record: %w", err)
	case descriptor.Generation != 0:
		return nil, fmt.Errorf("the descriptor is generation %d", descriptor.Generation)
	case descriptor.VaultHash != current.GetSession().VaultHash:
		return nil, errors.New("the descriptor is generation 0 of another vault")
	case descriptor.Scheme != current.GetSession().Scheme:
		return nil, fmt.Errorf("the descriptor has another scheme, %s", descriptor.Scheme)
	case !bytes.Equal(keyRecord.PublicKey, current.GetRecord().PublicKey):
		return nil, fmt.Errorf("the record has another public key, %x", keyRecord.PublicKey)
	}
	if err := v.chains.verifyPin(certificate.GetTenant(), certificate.GetVaultId(), descriptor); err != nil {
		return nil, err
	}
	origin, err := validity.VerifyKey(v.authority, descriptor, keyRecord)
	if err != nil {
		return nil, err
	}
	return origin.GetSession(), nil
}

func (v *keyVerifier) verifyRecord(
	certificate *keyforgev1.KeyCertificate, checkpoint *validity.CertifiedCheckpoint,
) (*validity.Key, error) {
	issue, err := verifyProvedEntry[*record.Issue](checkpoint, certificate.GetLedgerIndex(), certificate.GetIssue())
	if err != nil {
		return nil, err
	}
	var descriptor protocol.Descriptor
	if err := wire.Decode(certificate.GetSessionDescriptor(), &descriptor); err != nil {
		return nil, err
	}
	if err := v.tenant.verifyOwner(certificate, descriptor.VaultHash); err != nil {
		return nil, err
	}
	if err := v.chains.verifyPin(certificate.GetTenant(), certificate.GetVaultId(), &descriptor); err != nil {
		return nil, err
	}
	return validity.VerifyKey(v.authority, &descriptor, &issue.GetBody().Key)
}

func verifyProvedEntry[B record.Body](
	checkpoint *validity.CertifiedCheckpoint, index uint64, proved *keyforgev1.ProvedEntry,
) (*validity.Certified[B], error) {
	return validity.VerifyInclusion[B](checkpoint, index, proved.GetEntry(), proved.GetInclusionProof())
}

// verifyCommittee checks that the administrators admitted members, and returns their names.
// attached starts with the members' encoded credentials, or is empty.
func (v *keyVerifier) verifyCommittee(
	ctx context.Context, session *protocol.Session, members []protocol.Member, attached [][]byte,
	verifyCredentials func(*protocol.Session, []protocol.Credential) error,
) ([]string, error) {
	credentials := make([]protocol.Credential, len(members))
	var missing []int
	for index, member := range members {
		if cached, found := v.credentials.Get(credentialID{member.Operator, member.Epoch}); found {
			credentials[index] = *cached
		} else {
			missing = append(missing, index)
		}
	}
	v.hitCount.Add(1)
	if len(missing) > 0 {
		v.hitCount.Store(0)
		encoded, err := v.fetchCredentials(ctx, members, missing, attached)
		if err != nil {
			return nil, err
		}
		for encodedIndex, index := range missing {
			if err := wire.Decode(encoded[encodedIndex], &credentials[index]); err != nil {
				return nil, newVerificationError("credential of member %d: %w", index+1, err)
			}
		}
		v.coldMutex.Lock()
		defer v.coldMutex.Unlock()
	}
	if err := verifyCredentials(session, credentials); err != nil {
		return nil, newVerificationError("committee of session %s: %w", session.SessionID, err)
	}
	for _, index := range missing {
		credential := credentials[index]
		v.credentials.Add(credentialID{members[index].Operator, members[index].Epoch}, &credential)
	}
	names := make([]string, len(members))
	for index := range credentials {
		names[index] = credentials[index].Admission.Name
	}
	return names, nil
}

// fetchCredentials returns the encoded credentials of the members at the indices in missing.
func (v *keyVerifier) fetchCredentials(
	ctx context.Context, members []protocol.Member, missing []int, attached [][]byte,
) (encoded [][]byte, err error) {
	if len(attached) >= len(members) {
		for _, index := range missing {
			encoded = append(encoded, attached[index])
		}
		return encoded, nil
	}
	request := new(keyforgev1.GetCredentialsRequest)
	for _, index := range missing {
		request.Ids = append(request.Ids, &keyforgev1.CredentialID{OperatorId: uint32(members[index].Operator),
			Epoch: members[index].Epoch})
	}
	response, err := invokeWithRetry(ctx, v.replicas, func(service serviceClient) (*keyforgev1.GetCredentialsResponse,
		error) {
		return service.GetCredentials(ctx, request)
	})
	if err != nil {
		return nil, fmt.Errorf("fetch the committee's credentials: %w", err)
	}
	if len(response.GetCredentials()) != len(missing) {
		return nil, newVerificationError("requested %d credentials, received %d", len(missing),
			len(response.GetCredentials()))
	}
	return response.GetCredentials(), nil
}
