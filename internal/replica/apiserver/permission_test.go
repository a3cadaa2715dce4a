package apiserver_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/console"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// connectAs returns a link to the leader with the certificate of name, without the SDK's checks and retries.
func (s *service) connectAs(t *testing.T, name string) keyforgev1.KeyforgeServiceClient {
	credentials := protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name)))
	link := apilink.New(apilink.Options{Address: s.endpoints[0],
		TLS: identity.NewReplicaClientConfig(credentials.Certificate, protocol.NewAuthorityTracker(s.fixture.Genesis))})
	t.Cleanup(link.Close)
	return link.Service
}

func (b fixtureBackend) GetStatus() *status.Replica {
	return &status.Replica{WitnessShortage: b.witnessShortage.Load()}
}

func sendEmptyRequest[Request, Response any](
	ctx context.Context, method func(context.Context, *Request) (*Response, error),
) error {
	_, err := method(ctx, new(Request))
	return err
}

func TestAdministrativeMethodsRefuseTenantsAndAuditors(t *testing.T) {
	s, ctx := startVersion3Service(t), t.Context()
	s.fixture.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
	for _, name := range []string{"alice", "auditor"} {
		link := s.connectAs(t, name)
		backup := protocoltest.Require(link.BackUpReferee(ctx, new(keyforgev1.BackUpRefereeRequest)))
		backup.Receive()
		for method, err := range map[string]error{
			"BackUpReferee":     backup.Err(),
			"ValidateRecovery":  sendEmptyRequest(ctx, link.ValidateRecovery),
			"RecoverReplica":    sendEmptyRequest(ctx, link.RecoverReplica),
			"SubmitAdminAction": sendEmptyRequest(ctx, link.SubmitAdminAction),
			"TransferLeader":    sendEmptyRequest(ctx, link.TransferLeader),
		} {
			if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "needs an administrator") {
				t.Errorf("%s by %s: the error is %v, expected a refusal of the certificate", method, name, err)
			}
		}
	}
}

func TestCallerHeaderOfANonReplicaIsIgnored(t *testing.T) {
	s := startService(t)
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
	for name, expected := range map[string]connect.Code{
		"bob":             connect.CodeNotFound,
		"administrator-1": connect.CodePermissionDenied,
		"coordinator-1":   connect.CodeUnauthenticated,
		"operator-1":      connect.CodeUnauthenticated,
	} {
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Keyforge-Caller", ledgertest.NewParty("alice").Key.String())
		_, err := s.connectAs(t, name).GetKey(ctx, &keyforgev1.GetKeyRequest{VaultId: "v"})
		if connect.CodeOf(err) != expected {
			t.Errorf("the error for %s is %v, expected code %v", name, err, expected)
		}
	}
}

func TestOnlyAdministratorsAndAuditorsSeeTenantsAndTheConsole(t *testing.T) {
	s := startVersion3Service(t)
	for _, name := range []string{"auditor", "revoked"} {
		s.fixture.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty(name)})
	}
	s.fixture.CommitAction(&record.RevokeAuditor{Name: "revoked"})
	for name, isPermitted := range map[string]bool{"administrator-1": true, "auditor": true, "revoked": false,
		"bob": false} {
		response, err := s.connectAs(t, name).GetStatus(t.Context(), &keyforgev1.GetStatusRequest{Local: true})
		if (len(response.GetTenants()) > 0) != isPermitted {
			t.Errorf("%s received %d tenants and error %v", name, len(response.GetTenants()), err)
		}
		certificate := protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name))).Certificate
		transport := &http.Transport{DisableKeepAlives: true,
			TLSClientConfig: identity.NewReplicaClientConfig(certificate, protocol.NewAuthorityTracker(s.fixture.Genesis))}
		page, err := transport.RoundTrip(protocoltest.Require(http.NewRequestWithContext(t.Context(),
			http.MethodGet, "https://"+s.endpoints[0]+console.Path+"evidence?index=1", nil)))
		if err != nil {
			t.Fatal(err)
		}
		// The ledger has no verdict, so a caller that may read the console receives 404.
		page.Body.Close()
		if (page.StatusCode == http.StatusNotFound) != isPermitted {
			t.Errorf("%s received status %d from the console", name, page.StatusCode)
		}
	}
}

// enrollAlice must follow her first vault.
func (s *service) enrollAlice() {
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	s.endEnrollmentDelay(s.commitDelayedEnrollment("spending"))
}

func TestOnlyAVaultThatCanSpendHasADepositAddress(t *testing.T) {
	s := startVersion3Service(t)
	key := protocoltest.Require(s.openClient(t, "alice", client.Config{}).CreateKey(t.Context(), "v",
		client.CreateOptions{}))
	link, request := s.connectAs(t, "alice"), &keyforgev1.GetAddressRequest{VaultId: "v", Chain: client.Solana}
	requireErrorText(t, selectError(link.GetAddress(t.Context(), request)), "has no active spending key")
	s.endEnrollmentDelay(s.commitDelayedEnrollment("spending"))
	protocoltest.Require(link.GetAddress(t.Context(), request))
	s.fixture.CommitBody(ledgertest.NewClosingRequest(s.fixture.GetView(), key.PublicKey, "alice", false, ledgertest.Now))
	_, err := link.GetAddress(t.Context(), request)
	requireErrorText(t, err, "is closing")
}
