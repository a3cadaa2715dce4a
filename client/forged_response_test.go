package client

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// scriptedService is every replica of a client. It answers each call for a key with the next of its certificates, and
// repeats the last one.
type scriptedService struct {
	serviceClient // Nil: the tests call no other method.
	certificates  []*keyforgev1.KeyCertificate
	proof         *keyforgev1.LedgerProof
	fixture       *ledgertest.Fixture
}

func proveLog(log *ledger.CertifiedLog, pin *keyforgev1.Pin) *keyforgev1.LedgerProof {
	proof := &keyforgev1.LedgerProof{Checkpoint: wire.Encode(log.GetSigned())}
	if pin.GetSize() > 0 {
		proof.ConsistencyProof = protocoltest.Require(log.ProveConsistency(pin.GetSize()))
	}
	return proof
}

func (s *scriptedService) popCertificate() *keyforgev1.KeyCertificate {
	certificate := s.certificates[0]
	s.certificates = s.certificates[min(1, len(s.certificates)-1):]
	return certificate
}

func (s *scriptedService) GetKey(context.Context, *keyforgev1.GetKeyRequest) (*keyforgev1.GetKeyResponse, error) {
	return &keyforgev1.GetKeyResponse{Certificate: s.popCertificate(), Ledger: s.proof}, nil
}

// GetKeys confirms the generation that each lookup names.
func (*scriptedService) GetKeys(
	_ context.Context, request *keyforgev1.GetKeysRequest,
) (*keyforgev1.GetKeysResponse, error) {
	return &keyforgev1.GetKeysResponse{Results: slices.Repeat([]*keyforgev1.KeyResult{{}}, len(request.GetLookups()))}, nil
}

func (s *scriptedService) CreateKey(
	context.Context, *keyforgev1.CreateKeyRequest,
) (*keyforgev1.CreateKeyResponse, error) {
	return &keyforgev1.CreateKeyResponse{Certificate: s.popCertificate(), Ledger: s.proof}, nil
}

func (s *scriptedService) ReshareKey(
	context.Context, *keyforgev1.ReshareKeyRequest,
) (*keyforgev1.ReshareKeyResponse, error) {
	return &keyforgev1.ReshareKeyResponse{Certificate: s.popCertificate(), Ledger: s.proof}, nil
}

func (s *scriptedService) ListVerdicts(
	_ context.Context, request *keyforgev1.ListVerdictsRequest,
) (*keyforgev1.ListVerdictsResponse, error) {
	return &keyforgev1.ListVerdictsResponse{
		Ledger: proveLog(ledgertest.CertifyView(s.fixture.GetView(), 3), request.GetPin())}, nil
}

func (*scriptedService) GetVault(context.Context, *keyforgev1.GetVaultRequest) (*keyforgev1.GetVaultResponse, error) {
	return &keyforgev1.GetVaultResponse{VaultId: "vault", State: StateClosing, CloseTime: "2030-01-01T00:00:00Z"}, nil
}

// forgeryFixture certifies every record of its ledger, as a dishonest majority of the replicas would.
type forgeryFixture struct {
	*ledgertest.Fixture
	scriptedService
	client *Client
}

func newForgeryFixture(t *testing.T) *forgeryFixture {
	f := &forgeryFixture{Fixture: ledgertest.NewFixture(protocoltest.NewCluster(5, 4, 3), kvtest.NewMemory())}
	f.fixture = f.Fixture
	credentials := protocoltest.Require(identity.NewClientCredentials("tenant", protocoltest.NewKey(ledgertest.Tenant)))
	f.client = protocoltest.Require(New(Config{Endpoints: []string{"replica.test:1"},
		Certificate: NewCertificate(credentials.Certificate),
		Genesis:     protocoltest.EncodeGenesis(f.Genesis),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}))
	t.Cleanup(func() { _ = f.client.Close() })
	for _, link := range f.client.replicas.links {
		link.Service, link.hedgedService = &f.scriptedService, &f.scriptedService
	}
	return f
}

// addResponse appends the certificate of one generation of a vault, in the current checkpoint.
func (f *forgeryFixture) addResponse(vaultID string, generation int) *keyforgev1.KeyCertificate {
	log, issued := ledgertest.CertifyView(f.GetView(), 3), f.Fixture.GetVault(vaultID).Generations[generation]
	descriptor, salt := protocoltest.Require(f.GetView().GetKey(issued)).Descriptor, ledgertest.DeriveSalt(vaultID)
	certificate := &keyforgev1.KeyCertificate{VaultId: vaultID, Tenant: ledgertest.Tenant, VaultSalt: salt[:],
		LedgerIndex: issued.IssueIndex, Issue: proveEntry(log, issued.IssueIndex), SessionDescriptor: wire.Encode(descriptor)}
	for _, member := range slices.Concat(descriptor.Members, descriptor.GetDealers()) {
		certificate.Credentials = append(certificate.Credentials, wire.Encode(&f.GetOperator(&member).Credential))
	}
	if descriptor.NeedsOrigin() {
		origin := protocoltest.Require(f.GetView().GetKey(f.Fixture.GetVault(vaultID).Generations[0]))
		certificate.OriginDescriptor, certificate.OriginRecord = wire.Encode(origin.Descriptor), wire.Encode(origin.Record)
	}
	f.certificates = append(f.certificates, certificate)
	f.proof = &keyforgev1.LedgerProof{Checkpoint: wire.Encode(log.GetSigned())}
	return certificate
}

// forgeAdmission invalidates the administrator's signature in the credential that later responses attach for member.
func (f *forgeryFixture) forgeAdmission(member *protocol.Member) {
	f.GetOperator(member).Credential.Admission.Approvals = []protocol.Approval{{}}
}

func getError[T any](_ T, err error) error { return err }

func TestForgedResponsesAreRefused(t *testing.T) {
	ctx := t.Context()
	getKey := func(f *forgeryFixture) error { return getError(f.client.GetKey(ctx, "vault")) }
	// The ledger has the keys of "vault", from session, and of "other".
	for name, c := range map[string]struct {
		expected   string
		runRequest func(f *forgeryFixture, session *protocoltest.Session) error
	}{
		"a certified record with an invalid endorsement": {"invalid signature",
			func(f *forgeryFixture, _ *protocoltest.Session) error {
				reshare := f.OpenSession("vault", group.Ed25519)
				forged := reshare.IssueUnanimous()
				forged.Endorsements[0] = forged.Endorsements[1]
				f.CommitIssue(reshare, forged, nil)
				f.addResponse("vault", 1)
				return getKey(f)
			}},
		"a member without an admission": {"administrator quorum", func(f *forgeryFixture, s *protocoltest.Session) error {
			f.forgeAdmission(s.GetMember(1))
			f.addResponse("vault", 0)
			return getKey(f)
		}},
		"a dealer without an admission": {"administrator quorum", func(f *forgeryFixture, s *protocoltest.Session) error {
			f.CommitBody(ledgertest.NewEquivocation(s, 1)) // The next generation replaces this member.
			reshare := f.OpenSession("vault", group.Ed25519)
			reshared, recoveryData := reshare.IssueDisputed(0b1110, 0b0001)
			f.CommitIssue(reshare, reshared, recoveryData)
			f.forgeAdmission(s.GetMember(1))
			f.addResponse("vault", 1)
			return getKey(f)
		}},
		"the key of another vault": {"received the key of vault", func(f *forgeryFixture, _ *protocoltest.Session) error {
			f.addResponse("other", 0)
			return getKey(f)
		}},
		"a changed public key": {"changed from", func(f *forgeryFixture, _ *protocoltest.Session) error {
			f.client.keys.Add("vault", &Key{PublicKey: Hex{1}})
			f.addResponse("vault", 0)
			return getKey(f)
		}},
		"a checkpoint that does not extend the pin": {"stale backup", func(f *forgeryFixture, _ *protocoltest.Session) error {
			f.client.pin.latest.Store(&record.Checkpoint{Size: 2, Root: protocol.Digest{1}})
			f.addResponse("vault", 0)
			f.proof.ConsistencyProof = protocoltest.Require(ledgertest.CertifyView(f.GetView(), 3).ProveConsistency(2))
			return getKey(f)
		}},
		"a checkpoint with an invalid signature": {"checkpoint of size",
			func(f *forgeryFixture, _ *protocoltest.Session) error {
				f.addResponse("vault", 0)
				f.proof.Checkpoint[len(f.proof.Checkpoint)-2] ^= 1
				return getKey(f)
			}},
		"a created key on another curve": {"requested curve", func(f *forgeryFixture, _ *protocoltest.Session) error {
			f.addResponse("vault", 0)
			return getError(f.client.CreateKey(ctx, "vault", CreateOptions{Curve: Secp256k1}))
		}},
		"a reshare that returns the old generation": {"generation 0", func(f *forgeryFixture, _ *protocoltest.Session) error {
			f.addResponse("vault", 0)
			return getError(f.client.ReshareKey(ctx, "vault"))
		}},
		"a search that names another vault": {"requested public key", func(f *forgeryFixture, _ *protocoltest.Session) error {
			f.addResponse("other", 0)
			f.addResponse("vault", 0)
			return getError(f.client.FindKey(ctx, protocoltest.Require(f.client.GetKey(ctx, "other")).PublicKey))
		}},
	} {
		f := newForgeryFixture(t)
		session := f.OpenSession("vault", group.Ed25519)
		f.CommitIssue(session, session.IssueUnanimous(), nil)
		f.IssueKey("other", group.Ed25519)
		if err := c.runRequest(f, session); !errors.Is(err, ErrVerification) || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("%s: the error is %v, expected ErrVerification with %q", name, err, c.expected)
		}
	}
}

// evictingService answers a reshare with another public key, which neither the cache nor the verifier can refuse.
type evictingService struct {
	*scriptedService
	client *Client
}

func (s evictingService) ReshareKey(
	context.Context, *keyforgev1.ReshareKeyRequest,
) (*keyforgev1.ReshareKeyResponse, error) {
	s.client.keys.Purge()
	s.client.verifier = nil
	return &keyforgev1.ReshareKeyResponse{Ledger: s.proof,
		Key: &keyforgev1.Key{VaultId: "vault", Generation: 1, PublicKey: "01"}}, nil
}

func TestReshareThatChangesThePublicKeyIsRefused(t *testing.T) {
	f := newForgeryFixture(t)
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	for _, link := range f.client.replicas.links {
		link.hedgedService = evictingService{&f.scriptedService, f.client}
	}
	if _, err := f.client.ReshareKey(t.Context(), "vault"); !errors.Is(err, ErrVerification) {
		t.Fatalf("the error is %v, expected ErrVerification", err)
	}
}

// CloseKey confirms a request, and changes nothing.
func (*scriptedService) CloseKey(context.Context, *keyforgev1.CloseKeyRequest) (*keyforgev1.CloseKeyResponse, error) {
	return new(keyforgev1.CloseKeyResponse), nil
}

func TestCloseKeyNeedsTheWholePublicKey(t *testing.T) {
	f := newForgeryFixture(t)
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	actual := protocoltest.Require(f.client.GetKey(t.Context(), "vault")).PublicKey
	for index, publicKey := range [][]byte{actual, actual[1:], make([]byte, len(actual)), nil} {
		if _, err := f.client.CloseKey(t.Context(), "vault", publicKey); (err == nil) != (index == 0) {
			t.Errorf("the error for public key %x is %v", publicKey, err)
		}
	}
}

func TestCheckpointFileNeedsAReplicaSignature(t *testing.T) {
	f, path := newForgeryFixture(t), filepath.Join(t.TempDir(), "checkpoint")
	for sizeOffset := range uint64(2) {
		checkpoint := f.SignCheckpoint()
		checkpoint.Size += sizeOffset
		if err := os.WriteFile(path, protocoltest.Require(json.Marshal(checkpoint)), 0o600); err != nil {
			t.Fatal(err)
		}
		_ = os.Remove(path + stateFileSuffix) // Otherwise the file is not imported again.
		state := protocoltest.Require(openStateFile(&Config{CheckpointFile: path}))
		if _, err := loadCheckpointPin(f.client.authority, nil, state); (err == nil) != (sizeOffset == 0) {
			t.Errorf("the error for size offset %d is %v", sizeOffset, err)
		}
	}
}

func TestVerdictPageWithAnUnprovedVerdictIsRefused(t *testing.T) {
	f := newForgeryFixture(t)
	page := &keyforgev1.ListVerdictsResponse{Verdicts: []*keyforgev1.Verdict{{LedgerIndex: 1, Operator: "operator-1"}}}
	_, err := f.client.verifyVerdictPage(0, page, ledgertest.CertifyView(f.GetView(), 3).CertifiedCheckpoint)
	if !errors.Is(err, ErrVerification) {
		t.Fatalf("the error is %v, expected ErrVerification", err)
	}
}
