package apiserver_test

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func startVersion3Service(t *testing.T) *service {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	return s
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

func TestClientDropsAReplacedReplicaAndRemembersIt(t *testing.T) {
	s := startVersion3Service(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	alice := s.openClient(t, "alice", client.Config{CheckpointFile: checkpointPath})
	if _, err := alice.GetKey(ctx, "absent"); !errors.Is(err, client.ErrNotFound) {
		t.Fatal(err)
	}
	replaced := protocol.Party{Name: "referee-2", Key: ledgertest.NewParty("new").Key}
	s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2", replaced))
	// The first response carries the change, over the connection that the client then closes.
	_, _ = alice.GetKey(ctx, "absent")
	_, err := alice.GetKey(ctx, "absent")
	requireErrorText(t, err, "not a referee replica")
	// If a probe's response has carried the change, that goroutine may still be saving it.
	stored := protocol.NewAuthorityTracker(s.fixture.Genesis)
	for err = nil; err == nil && stored.GetAuthority().Number == 0 && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		err = authorityfile.LoadChanges(stored, checkpointPath+".authority")
	}
	if err != nil || stored.GetAuthority().Referees[1] != replaced {
		t.Errorf("the client did not store the change; error: %v", err)
	}
}

func TestConnectionToAReplacedKeyIsNotUsedWhileTheChangeIsSaved(t *testing.T) {
	s := startVersion3Service(t)
	tracker, isSaving := protocol.NewAuthorityTracker(s.fixture.Genesis), make(chan struct{})
	tracker.AddSubscriber(func(*protocol.Authority) { // Like the client's file, it precedes the link.
		close(isSaving)
		<-t.Context().Done()
	})
	credentials := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice")))
	link := apilink.New(apilink.Options{Address: s.endpoints[1], Authority: tracker,
		TLS: identity.NewReplicaClientConfig(credentials.Certificate, tracker)})
	defer link.Close()
	protocoltest.Require(link.Service.GetCredentials(t.Context(), new(keyforgev1.GetCredentialsRequest)))
	s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2",
		protocol.Party{Name: "referee-2", Key: ledgertest.NewParty("new").Key}))
	go tracker.AdvanceTo(s.fixture.GetView().GetAuthority())
	<-isSaving
	if _, err := link.Service.GetCredentials(t.Context(), new(keyforgev1.GetCredentialsRequest)); err == nil {
		t.Error("the replaced replica has answered")
	}
}

func TestAuditorOnlyReads(t *testing.T) {
	s := startVersion3Service(t)
	s.fixture.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
	auditor := s.openClient(t, "auditor", client.Config{})
	if err := auditor.ExportLedger(t.Context(), io.Discard); err != nil {
		t.Fatal(err)
	}
	_, err := auditor.GetKey(t.Context(), "vault")
	requireErrorText(t, err, "vaults belong to tenants")
	_, err = auditor.SubmitAdminAction(t.Context(), nil)
	requireErrorText(t, err, "needs an administrator's")
	requireErrorText(t, auditor.BackUpReferee(t.Context(), io.Discard), "needs an administrator's")
	s.fixture.CommitAction(&record.RevokeAuditor{Name: "auditor"})
	requireErrorText(t, auditor.ExportLedger(t.Context(), io.Discard), "auditor auditor is revoked")
}

func TestOnlyCurrentAdministratorsReachTheRecoveryCheck(t *testing.T) {
	s := startVersion3Service(t)
	s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "dana", "erin"))
	for name, expected := range map[string]string{
		"administrator-2": "is not that of a tenant or an administrator",
		"dana":            "0 signatures, expected at least 2",
	} {
		request := &keyforgev1.RecoverReplicaRequest{Authorization: wire.Encode(&record.SignedAction{
			Action: &record.RecoverLedger{RestartTerm: 1, Size: 1}, Expiry: 1 << 45})}
		requireErrorText(t, s.openClient(t, name, client.Config{}).RecoverReplica(t.Context(), 0, request), expected)
	}
}

func TestOnlyTheCurrentReplicaKeyForwardsForATenant(t *testing.T) {
	s := startVersion3Service(t)
	node := protocol.Party{Name: "referee-2", Key: ledgertest.NewParty("new").Key}
	s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2", node))
	for _, name := range []string{"referee-2", "new"} {
		credentials := protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name)))
		link := apilink.New(apilink.Options{Address: s.endpoints[0],
			TLS: identity.NewReplicaClientConfig(credentials.Certificate, protocol.NewAuthorityTracker(s.fixture.Genesis))})
		ctx, call := connect.NewClientContext(t.Context())
		call.RequestHeader().Set("Keyforge-Caller", ledgertest.NewParty("alice").Key.String())
		_, err := link.Service.GetCredentials(ctx, new(keyforgev1.GetCredentialsRequest))
		link.Close()
		if (err == nil) != (name == "new") {
			t.Errorf("the error for key %s is %v", name, err)
		}
	}
}

func TestReplacedReplicaRefusesAForwardedRequestAsRetryable(t *testing.T) {
	s := startVersion3Service(t)
	node := protocol.Party{Name: "referee-2", Key: ledgertest.NewParty("new").Key}
	s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2", node))
	credentials := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice")))
	link := apilink.New(apilink.Options{Address: s.endpoints[1],
		TLS: identity.NewReplicaClientConfig(credentials.Certificate, protocol.NewAuthorityTracker(s.fixture.Genesis))})
	defer link.Close()
	_, err := link.Service.CreateKey(t.Context(), &keyforgev1.CreateKeyRequest{VaultId: "v"})
	if refused := apilink.ParseRefusal(err); refused == nil || refused.Reason != refusal.NoQuorum {
		t.Fatalf("the error is %v, expected a refusal with reason NoQuorum", err)
	}
}

// SubmitAdminAction is that of a leader which confirms each action, and commits none.
func (*virtualReplica) SubmitAdminAction(context.Context, record.Body) (uint64, error) { return 1, nil }

func TestEveryReplicaAdoptsAChangeThatTheLeaderWithholds(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		authority := s.fixture.GetView().GetAuthority()
		submitChange := func(signed *record.SignedAction) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			administrator := s.connectClient(t, s.getAdministratorName(), s.endpoints...)
			_, err := administrator.SubmitAdminAction(ctx, wire.Encode(&record.Record{Body: signed}))
			return err
		}
		requireChangeCount := func(expected int) {
			t.Helper()
			for _, endpoint := range s.endpoints {
				reader := s.connectClient(t, s.getAdministratorName(), endpoint)
				protocoltest.Require(reader.GetReplicaStatus(t.Context(), 0))
				if count := len(reader.ListAuthorityChanges()); count != expected {
					t.Errorf("%s knows %d changes, expected %d", endpoint, count, expected)
				}
			}
		}
		tenantKey := protocol.Party{Name: "referee-2", Key: ledgertest.NewParty("alice").Key}
		for expected, signed := range map[string]*record.SignedAction{
			"administrator quorum": {Action: ledgertest.NewVRFKeyChange(authority, "vrf-2")},
			"already belongs": ledgertest.SignCurrentAction(authority,
				ledgertest.NewVRFKeyChange(authority, "vrf-2", tenantKey)),
		} {
			requireErrorText(t, submitChange(signed), expected)
		}
		requireChangeCount(0)
		requireErrorText(t, submitChange(ledgertest.SignCurrentAction(authority,
			ledgertest.NewVRFKeyChange(authority, "vrf-2"))), "no leader has committed it")
		requireChangeCount(1)
		requireErrorText(t, submitChange(ledgertest.SignCurrentAction(authority,
			ledgertest.NewVRFKeyChange(authority, "other"))), "has number 1, expected 2")
	})
}
