package client

import (
	"bytes"
	"context"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// respondWithReshare answers for "vault" with a reshare of origin that has the vault's hash and pin. It is the only
// entry of a certified log.
func (f *forgeryFixture) respondWithReshare(origin *protocoltest.Session) *keyforgev1.KeyCertificate {
	vault, originRecord := f.Fixture.GetVault("vault"), origin.IssueUnanimous()
	descriptor := *f.NewReshare(origin, originRecord, 0).Descriptor
	descriptor.VaultHash, descriptor.Pin, descriptor.Members = vault.Hash, vault.Pin, origin.Members
	reshare := f.LoadSession(&descriptor, origin.DeriveShares(originRecord))
	entry := wire.Encode(&record.Record{Body: &record.Issue{SessionID: reshare.SessionID, Key: *reshare.IssueUnanimous()}})
	checkpoint := record.Checkpoint{Size: 1, Root: protocol.Digest(tlog.RecordHash(entry))}
	checkpoint.Approvals = ledgertest.SignAsReplicas(f.Genesis, checkpoint.ComputeDigest(f.Genesis.ClusterID), 3)

	certificate := f.addResponse("vault", 0)
	certificate.LedgerIndex, certificate.Issue = 0, &keyforgev1.ProvedEntry{Entry: entry}
	certificate.SessionDescriptor = wire.Encode(&descriptor)
	certificate.OriginDescriptor, certificate.OriginRecord = wire.Encode(origin.Descriptor), wire.Encode(originRecord)
	f.proof.Checkpoint = wire.Encode(&checkpoint)
	return certificate
}

// Three replicas can have honest holders reshare a key that they know into a tenant's vault, with the tenant's pin.
func TestEnrolledClientRefusesAForeignKeyThatWasResharedIntoItsVault(t *testing.T) {
	loadVariant := func(
		f *forgeryFixture, own *protocoltest.Session, change func(*protocol.Descriptor),
	) *protocoltest.Session {
		descriptor := *own.Descriptor
		change(&descriptor)
		return f.LoadSession(&descriptor, nil)
	}
	loadForeign := func(f *forgeryFixture, own *protocoltest.Session) *protocoltest.Session {
		return loadVariant(f, own, func(d *protocol.Descriptor) { d.VaultHash[0]++ })
	}
	for expectedText, respond := range map[string]func(f *forgeryFixture, own *protocoltest.Session){
		"": func(f *forgeryFixture, own *protocoltest.Session) { f.respondWithReshare(own) },
		"its generation 0: descriptor": func(f *forgeryFixture, own *protocoltest.Session) {
			f.respondWithReshare(loadForeign(f, own)).OriginDescriptor = nil
		},
		"is generation 0 of another vault": func(f *forgeryFixture, own *protocoltest.Session) {
			f.respondWithReshare(loadForeign(f, own))
		},
		"is generation 1": func(f *forgeryFixture, own *protocoltest.Session) {
			certificate := f.respondWithReshare(loadForeign(f, own))
			certificate.OriginDescriptor = certificate.GetSessionDescriptor()
		},
		"has another public key": func(f *forgeryFixture, own *protocoltest.Session) {
			certificate := f.respondWithReshare(loadForeign(f, own))
			certificate.OriginDescriptor, certificate.OriginRecord = wire.Encode(own.Descriptor),
				wire.Encode(own.IssueUnanimous())
		},
		"key record of session": func(f *forgeryFixture, own *protocoltest.Session) {
			f.respondWithReshare(loadForeign(f, own)).OriginDescriptor = wire.Encode(own.Descriptor)
		},
		"has no pin": func(f *forgeryFixture, own *protocoltest.Session) {
			f.respondWithReshare(loadVariant(f, own, func(d *protocol.Descriptor) { d.Pin = protocol.Digest{} }))
		},
	} {
		f := newForgeryFixture(t)
		own := f.startOwnVault(t)
		respond(f, own)
		key, err := f.client.CreateKey(t.Context(), "vault", CreateOptions{})
		requireErrorText(t, err, expectedText)
		if err == nil && !bytes.Equal(key.PublicKey, own.IssueUnanimous().PublicKey) {
			t.Errorf("the client accepted public key %s", key.PublicKey)
		}
	}
}

func TestGenerationZeroOfAPinnedKeyNeedsAdmittedMembers(t *testing.T) {
	f := newForgeryFixture(t)
	own := f.startOwnVault(t)
	f.CommitBody(ledgertest.NewEquivocation(own, 1)) // Generation 2 has neither this member nor this dealer.
	reshare := f.OpenSession("vault", group.Ed25519)
	reshared, recoveryData := reshare.IssueDisputed(0b1110, 0b0001)
	f.CommitIssue(reshare, reshared, recoveryData)
	f.IssueKey("vault", group.Ed25519)
	f.forgeAdmission(own.GetMember(1))
	f.addResponse("vault", 2)
	for _, link := range f.client.replicas.links {
		service := credentialService{link.Service, f}
		link.Service, link.hedgedService = service, service
	}
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "administrator quorum")
}

// startOwnVault enrolls the client's keys, and returns the session of a pinned key.
func (f *forgeryFixture) startOwnVault(t *testing.T) *protocoltest.Session {
	f.reportOwnChain()
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant,
		protocoltest.NewKey(ledgertest.Tenant).GetSigner(), ownSpendingKey, nil))
	own := f.OpenSession("vault", group.Ed25519)
	f.CommitIssue(own, own.IssueUnanimous(), nil)
	return own
}

// credentialService serves the credentials of the fixture's operators.
type credentialService struct {
	serviceClient
	fixture *forgeryFixture
}

func (s credentialService) GetCredentials(
	_ context.Context, request *keyforgev1.GetCredentialsRequest,
) (*keyforgev1.GetCredentialsResponse, error) {
	response := new(keyforgev1.GetCredentialsResponse)
	for _, id := range request.GetIds() {
		response.Credentials = append(response.Credentials, wire.Encode(&s.fixture.Operators[id.GetOperatorId()].Credential))
	}
	return response, nil
}
