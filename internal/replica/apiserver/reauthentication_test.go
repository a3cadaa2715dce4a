package apiserver_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// delayedBody runs onFirstRead before it yields its content.
type delayedBody struct {
	io.Reader
	onFirstRead func()
}

func (b *delayedBody) Read(buffer []byte) (int, error) {
	if run := b.onFirstRead; run != nil {
		b.onFirstRead = nil
		run()
	}
	return b.Reader.Read(buffer)
}

func TestRevocationBetweenHeadersAndBodyRefusesTheCall(t *testing.T) {
	s := startService(t)
	credentials := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice")))
	// The server sends 100 Continue once it has authenticated the call, and only then does the client read the body.
	transport := &http.Transport{ExpectContinueTimeout: time.Hour, TLSClientConfig: identitytest.NewClientConfig(
		credentials.Certificate, []signature.PublicKey{s.fixture.Genesis.Referees[0].Key})}
	defer transport.CloseIdleConnections()
	const content = `{"authorization":{"request_id":"AAAAAAAAAAAAAAAAAAAAAA=="}}`
	request := protocoltest.Require(http.NewRequestWithContext(t.Context(), http.MethodPost,
		"https://"+s.endpoints[0]+"/keyforge.v1.KeyforgeService/AuthorizeExport", &delayedBody{strings.NewReader(content),
			func() { s.fixture.CommitBody(s.fixture.SignAction(&record.RevokeTenant{Name: "alice"})) }}))
	request.ContentLength = int64(len(content))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Expect", "100-continue")
	s.requireResponse(t, "AuthorizeExport", content, "4242")
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body := string(protocoltest.Require(io.ReadAll(response.Body))); !strings.Contains(body, "alice is revoked") {
		t.Errorf("AuthorizeExport returned %.200q, expected a refusal of the revoked certificate", body)
	}
	s.requireResponse(t, "CancelEnrollment", `{}`, "4242")
}

func TestCanceledClosingIsShownAsOpenAndDelaysTheNextOne(t *testing.T) {
	s := startService(t)
	owner, f := log.Owner{Tenant: "alice", VaultID: "vault"}, s.fixture
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	s.issueKey(owner, owner.VaultID, group.Ed25519)
	vault := protocoltest.Require(f.GetView().FindVault(owner))
	key := protocoltest.Require(f.GetView().GetKeyRecord(vault.GetCurrentGeneration().IssueIndex))
	// The first certificate requests the closing, and the one with the name "second" calls the API.
	f.CommitBody(ledgertest.NewClosingRequest(f.GetView(), key.PublicKey, "alice", false, time.Now().Add(time.Minute)))
	rotated := protocol.Party{Name: "alice", Key: protocoltest.NewKey("second").GetPublicKey()}
	f.CommitBody(f.SignAction(&record.AddTenantKey{Party: rotated}))
	s.requireResponseAs(t, "second", "GetVault", `{"vault_id":"vault"}`, `"closing"`)
	f.CommitBody(f.SignAction(&record.RevokeTenantKey{Party: ledgertest.NewParty("alice")}))
	s.requireResponseAs(t, "second", "GetVault", `{"vault_id":"vault"}`, `"open"`)
	s.requireResponseAs(t, "second", "GetKey", `{"vault_id":"vault"}`, `"open"`)
	s.requireResponseAs(t, "second", "CloseKey", `{"vault_id":"vault","signature":`+formatZeroBytes(64)+`}`,
		"REASON_IN_PROGRESS")
}

func TestRemovalOfAnAdministratorEndsItsRunningBackup(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		f := s.fixture
		f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		s.setConditions(nettest.Conditions{BytesPerSecond: 1_000_000})
		administrator := s.connectClient(t, s.getAdministratorName(), s.endpoints...)
		time.AfterFunc(time.Second, func() {
			f.CommitAction(ledgertest.NewAdministratorChange(f.GetView().GetAuthority(), "dana"))
		})
		var received bytes.Buffer
		err := administrator.BackUpReferee(t.Context(), &received)
		if !strings.Contains(fmt.Sprint(err), "unauthenticated") || received.Len() == 0 || received.Len() >= backupSize {
			t.Fatalf("the backup ended after %d of %d bytes with error %v, expected a refusal in between", received.Len(),
				backupSize, err)
		}
		if err := s.connectClient(t, "dana", s.endpoints...).BackUpReferee(t.Context(), io.Discard); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRemovalOfAnAdministratorLeavesItsRightsAsATenant(t *testing.T) {
	expectedStatuses := map[string]int{"ListKeys": http.StatusOK, "TransferLeader": http.StatusForbidden}
	for procedure, expectedStatus := range expectedStatuses {
		s := startService(t)
		f, administrator := s.fixture, s.fixture.Genesis.Administrators[0]
		f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
		f.CommitBody(f.SignAction(&record.AddTenant{Party: administrator}))
		credentials := protocoltest.Require(
			identity.NewClientCredentials(administrator.Name, protocoltest.NewKey(administrator.Name)))
		transport := &http.Transport{ExpectContinueTimeout: time.Hour, TLSClientConfig: identitytest.NewClientConfig(
			credentials.Certificate, []signature.PublicKey{f.Genesis.Referees[0].Key})}
		defer transport.CloseIdleConnections()
		body := &delayedBody{strings.NewReader("{}"),
			func() { f.CommitAction(ledgertest.NewAdministratorChange(f.GetView().GetAuthority(), "dana")) }}
		request := protocoltest.Require(http.NewRequestWithContext(t.Context(), http.MethodPost,
			"https://"+s.endpoints[0]+"/keyforge.v1.KeyforgeService/"+procedure, body))
		request.ContentLength = 2
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Expect", "100-continue")
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != expectedStatus || body.onFirstRead != nil {
			t.Errorf("%s returned %s with %.200q, expected status %d after the removal", procedure, response.Status,
				protocoltest.Require(io.ReadAll(response.Body)), expectedStatus)
		}
	}
}
