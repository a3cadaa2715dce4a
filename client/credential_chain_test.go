package client

import (
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"math"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var (
	ownSpendingKey = protocoltest.NewKey("spending").GetSigner()
	ownRecoveryKey = ledgertest.GetRecoveryKey(ledgertest.Tenant)
	foreignKey     = protocoltest.NewKey("foreign").GetSigner()
)

func formatPublicKey(signer crypto.Signer) string {
	return hex.EncodeToString(ledgertest.EncodeKey(signer))
}

// chainService reports status, and confirms every replacement without an effect.
type chainService struct {
	*scriptedService
	status *SpendingKeyStatus
}

func (s chainService) GetSpendingKey(context.Context, *keyforgev1.GetSpendingKeyRequest) (*SpendingKeyStatus, error) {
	return s.status, nil
}

func (chainService) ReplaceSpendingKey(
	context.Context, *keyforgev1.ReplaceSpendingKeyRequest,
) (*keyforgev1.ReplaceSpendingKeyResponse, error) {
	return new(keyforgev1.ReplaceSpendingKeyResponse), nil
}

func (chainService) EnrollSpendingKey(
	context.Context, *keyforgev1.EnrollSpendingKeyRequest,
) (*keyforgev1.EnrollSpendingKeyResponse, error) {
	return new(keyforgev1.EnrollSpendingKeyResponse), nil
}

func (chainService) CancelEnrollment(
	context.Context, *keyforgev1.CancelEnrollmentRequest,
) (*keyforgev1.CancelEnrollmentResponse, error) {
	return new(keyforgev1.CancelEnrollmentResponse), nil
}

// reportOwnChain makes the replicas report the chain of the tenant's own keys, whatever their ledger holds.
func (f *forgeryFixture) reportOwnChain() *SpendingKeyStatus {
	status := &SpendingKeyStatus{Tenant: ledgertest.Tenant, SupportsRecoveryKey: true,
		ActiveKey: formatPublicKey(ownSpendingKey), FirstSpendingKey: formatPublicKey(ownSpendingKey),
		RecoveryKey: formatPublicKey(ownRecoveryKey), TenantSalt: f.GetView().DeriveTenantSalt(ledgertest.Tenant).String()}
	for _, link := range f.client.replicas.links {
		service := chainService{&f.scriptedService, status}
		link.Service, link.hedgedService = service, service
	}
	return status
}

func (f *forgeryFixture) enrollOwnKeys(ctx context.Context) error {
	defer f.client.pin.latest.Store(new(record.Checkpoint)) // The responses of addResponse have no consistency proof.
	return getError(f.client.EnrollCredentials(ctx,
		Enrollment{SpendingKey: NewPrivateKey(ownSpendingKey), RecoveryKey: ownRecoveryKey.Public()}))
}

func requireErrorText(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v, expected %q", err, expectedText)
	}
}

func TestEnrolledClientRefusesAKeyWithAnotherPinOrWithoutOne(t *testing.T) {
	for name, c := range map[string]struct {
		// ledgerKey is the spending key of the ledger's chain, or nil.
		ledgerKey    crypto.Signer
		startIndex   uint64
		expectedText string
	}{
		"its own pin":                 {ownSpendingKey, 0, ""},
		"another pin":                 {foreignKey, 1000, "is not that of the credential chain"},
		"no pin":                      {nil, 0, "has no pin"},
		"no pin, before a late chain": {nil, 1000, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForgeryFixture(t)
			f.reportOwnChain().ChainStartIndex = c.startIndex
			requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
			if c.ledgerKey != nil {
				f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant,
					protocoltest.NewKey(ledgertest.Tenant).GetSigner(), c.ledgerKey, nil))
			}
			f.IssueKey("vault", group.Ed25519)
			f.addResponse("vault", 0)
			key, err := f.client.CreateKey(t.Context(), "vault", CreateOptions{})
			requireErrorText(t, err, c.expectedText)
			if err == nil && key.Pinned != (c.ledgerKey != nil) || err != nil && !errors.Is(err, ErrVerification) {
				t.Errorf("the key is %+v with error %v", key, err)
			}
		})
	}
}

func TestClientTrustsOnlyAChainThatItsOwnKeysMade(t *testing.T) {
	f, ctx := newForgeryFixture(t), t.Context()
	f.reportOwnChain().RecoveryKey = formatPublicKey(foreignKey)
	requireErrorText(t, f.enrollOwnKeys(ctx), "is not the recovery key")
	f.reportOwnChain().ActiveKey = formatPublicKey(foreignKey)
	requireErrorText(t, f.enrollOwnKeys(ctx), "only a signature by its recovery key")
	status := f.reportOwnChain()
	status.FirstSpendingKey, status.LinkSequence = formatPublicKey(foreignKey), 1
	requireErrorText(t, f.enrollOwnKeys(ctx), "is invalid")
	if chain := f.client.GetTrustedChain(); chain != nil {
		t.Fatalf("the client trusts %+v after three failures", chain)
	}

	f.reportOwnChain()
	requireErrorText(t, f.enrollOwnKeys(ctx), "")
	next := protocoltest.NewKey("next").GetSigner().Public()
	requireErrorText(t, getError(f.client.ReplaceSpendingKey(ctx, next, ownRecoveryKey)), "two others show")
	f.reportOwnChain().LinkSequence = math.MaxUint64 - 1
	requireErrorText(t, getError(f.client.ReplaceSpendingKey(ctx, next, ownRecoveryKey)), "is invalid")
	f.reportOwnChain().FirstSpendingKey = formatPublicKey(foreignKey)
	requireErrorText(t, getError(f.client.ReplaceSpendingKey(ctx, next, ownRecoveryKey)), "which this client enrolled")
}

func TestClientRequiresPinsOnceItSeesTheEndOfTheDelay(t *testing.T) {
	f := newForgeryFixture(t)
	status := f.reportOwnChain()
	status.PendingKey, status.PendingRecoveryKey = status.GetActiveKey(), status.GetRecoveryKey()
	status.ActiveKey, status.RecoveryKey = "", ""
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	f.IssueKey("vault", group.Ed25519)
	f.IssueKey("later", group.Ed25519)
	f.addResponse("vault", 0)
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "")

	f.reportOwnChain().ChainStartIndex = f.Fixture.GetVault("later").LastOpenIndex
	protocoltest.Require(f.client.GetSpendingKey(t.Context()))
	f.certificates = nil
	f.addResponse("later", 0)
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "later")), "has no pin")
}

func TestChainFileKeepsEachTenantsChain(t *testing.T) {
	settings := &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
	for index, tenant := range []string{"alice", "bob"} {
		store := protocoltest.Require(loadChainStore(settings, []byte{byte(index)}))
		requireErrorText(t, store.saveChain(&TrustedChain{Tenant: tenant}), "")
	}
	alice, rotated := protocoltest.Require(loadChainStore(settings, []byte{0})),
		protocoltest.Require(loadChainStore(settings, []byte{2}))
	if alice.findChain("a false name") == nil || alice.findChain("a false name").Tenant != "alice" ||
		rotated.findChain("bob") == nil || rotated.findChain("carol") != nil {
		t.Errorf("the file holds %+v, expected one chain per tenant", *alice.chains.Load())
	}
	settings.TrustedChain = &TrustedChain{Tenant: "configured"}
	configured := protocoltest.Require(loadChainStore(settings, []byte{0}))
	if chain := configured.findChain("alice"); chain.Tenant != "configured" {
		t.Errorf("the chain of %s precedes Config.TrustedChain", chain.Tenant)
	}
}

func TestClientThatIgnoresItsCheckpointKeepsItsTrustedChain(t *testing.T) {
	f := newForgeryFixture(t)
	credentials := protocoltest.Require(identity.NewClientCredentials("tenant", protocoltest.NewKey(ledgertest.Tenant)))
	settings := Config{Endpoints: []string{"replica.test:1"}, Certificate: NewCertificate(credentials.Certificate),
		Genesis: protocoltest.EncodeGenesis(f.Genesis), CheckpointFile: filepath.Join(t.TempDir(), "checkpoint"),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
	store := protocoltest.Require(loadChainStore(&settings, f.client.chains.certificateKey))
	requireErrorText(t, store.saveChain(&TrustedChain{Tenant: ledgertest.Tenant}), "")

	settings.IgnoreCheckpoint = true
	client := protocoltest.Require(New(settings))
	defer client.Close()
	if chain := client.GetTrustedChain(); chain == nil || client.pin.file.state != nil {
		t.Errorf("the trusted chain is %v and the pin's file %v, expected only a chain", chain, client.pin.file.state)
	}
}

func TestOfflineSignerSeesWhatItGrants(t *testing.T) {
	f := newForgeryFixture(t)
	f.reportOwnChain()
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	for _, link := range f.client.replicas.links { // Any request now panics.
		link.Service, link.hedgedService = nil, nil
	}
	var description string
	signer := &OfflineSigner{PublicKey: ownRecoveryKey.Public(), RequestSignature: func(text string) (Hex, error) {
		request := protocoltest.Require(ParseRecoveryRequest(text))
		description = request.String()
		requireErrorText(t, getError(request.SignRequest(foreignKey)), "the request is for recovery key")
		requireErrorText(t, getError(ParseRecoveryRequest(text+"00")), "trailing")
		return request.SignRequest(ownRecoveryKey)
	}}
	options := GrantOptions{PublicKey: lostPublicKey}
	granted := protocoltest.Require(f.client.GrantExport(t.Context(), "lost", signer, options))
	grant := protocoltest.Require(protocol.ParseGrant(granted.Grant.String()))
	if !strings.Contains(description, "holders of key "+hex.EncodeToString(options.PublicKey)+" export") ||
		grant.Authorization.Signature.VerifyDigest(grant.Authorization.ComputeDigest(f.Genesis.ClusterID)) != nil {
		t.Errorf("the grant is %+v, and its description %q", grant, description)
	}
	signer.RequestSignature = func(string) (Hex, error) { return make(Hex, 64), nil }
	requireErrorText(t, getError(f.client.GrantExport(t.Context(), "lost", signer, options)), "is invalid")
}

// blockingChainService answers no read once isBlocked is set, as release 0.5.0 does during an outage of the witnesses.
type blockingChainService struct {
	chainService
	isBlocked, isSubmitted *atomic.Bool
}

func (s blockingChainService) GetSpendingKey(
	ctx context.Context, _ *keyforgev1.GetSpendingKeyRequest,
) (*SpendingKeyStatus, error) {
	if s.isBlocked.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.status, nil
}

func (s blockingChainService) ReplaceSpendingKey(
	ctx context.Context, _ *keyforgev1.ReplaceSpendingKeyRequest,
) (*keyforgev1.ReplaceSpendingKeyResponse, error) {
	if ctx.Err() == nil {
		s.isSubmitted.Store(true)
	}
	return new(keyforgev1.ReplaceSpendingKeyResponse), ctx.Err()
}

func TestBlockedReadDoesNotPreventASignedReplacement(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, time.Minute} {
		runInVirtualTime(t, func(t *testing.T) {
			f := newForgeryFixture(t)
			service := blockingChainService{chainService{&f.scriptedService, f.reportOwnChain()}, new(atomic.Bool),
				new(atomic.Bool)}
			for _, link := range f.client.replicas.links {
				link.Service, link.hedgedService = service, service
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := f.client.ReplaceSpendingKey(ctx, foreignKey.Public(), &OfflineSigner{PublicKey: ownRecoveryKey.Public(),
				RequestSignature: func(text string) (Hex, error) {
					service.isBlocked.Store(true)
					return protocoltest.Require(ParseRecoveryRequest(text)).SignRequest(ownRecoveryKey)
				}})
			if !errors.Is(err, context.DeadlineExceeded) || !service.isSubmitted.Load() {
				t.Errorf("with timeout %v, the link is submitted: %t, with error %v", timeout, service.isSubmitted.Load(), err)
			}
		})
	}
}

// The replicas report a last resort that is ahead of the host's clock, because that is slow or because they lie.
func TestOnlyTheMachineWithTheRecoveryKeyLimitsTheReportedTime(t *testing.T) {
	for _, c := range []struct {
		lead             time.Duration
		signer           crypto.Signer
		usesReportedTime bool
	}{{4 * time.Minute, ownRecoveryKey, true}, {time.Hour, ownRecoveryKey, false}, {time.Hour, new(OfflineSigner), true}} {
		status := &SpendingKeyStatus{NextPolicyEpoch: uint32(time.Now().Add(c.lead).Unix())}
		for _, statesPolicy := range []bool{false, true} {
			link := protocol.ChainLink{Sequence: computeLinkSequence(status, new(TrustedChain), c.signer, statesPolicy)}
			if (link.GetTime() >= uint64(status.GetNextPolicyEpoch())) != c.usesReportedTime {
				t.Errorf("with a lead of %v, the link of a %T has time %d, and the reported one is %d", c.lead, c.signer,
					link.GetTime(), status.GetNextPolicyEpoch())
			}
		}
	}
}

func TestOfflineMachineRefusesARequestThatHidesItsEffect(t *testing.T) {
	forgedChain := protocol.CredentialChain{Latest: &protocol.ChainLink{Sequence: math.MaxUint64 - 1}}
	inOneHour := uint64(time.Now().Add(time.Hour).UnixMilli())
	closing := new(closingStatement)
	closing.IsReopening = true
	distantClosing, distantExpiry := new(closingStatement), uint64(time.Now().Add(2*time.Hour).UnixMilli())
	distantClosing.Expiry = record.Timestamp(distantExpiry)
	for expectedText, s := range map[string]statement{
		"expected at most":   &linkStatement{Link: protocol.ChainLink{Sequence: math.MaxUint64}},
		"distrust the host":  &linkStatement{Link: protocol.ChainLink{Sequence: inOneHour}},
		"is invalid":         &linkStatement{Chain: forgedChain, Link: protocol.ChainLink{Sequence: math.MaxUint64}},
		"expected an export": &exportStatement{protocol.Authorization{Purpose: protocol.PurposeSign}},
		"expected within 1h": distantClosing,
		"the request expires": &exportStatement{protocol.Authorization{Purpose: protocol.PurposeExport,
			Expiry: distantExpiry}},
		"reopens a vault": closing,
		"no later policy epoch": &linkStatement{Link: protocol.ChainLink{Sequence: 1, SpendingKey: []byte{1},
			Policy: new(protocol.ApprovalPolicy)}},
		"it encodes a time": &linkStatement{Link: protocol.ChainLink{
			Sequence: new(protocol.ChainLink).ComputeNextEpochSequence(time.Now().Add(time.Hour))}},
		"with a new key": &linkStatement{Link: protocol.ChainLink{Sequence: 1, Policy: new(protocol.ApprovalPolicy)}},
	} {
		// Encoding ignores the failures that decoding reports.
		text := hex.EncodeToString(wire.Append(nil, &encodedRequest{statement: s}))
		requireErrorText(t, getError(ParseRecoveryRequest(text)), expectedText)
	}
}
