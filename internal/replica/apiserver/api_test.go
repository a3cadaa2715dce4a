package apiserver_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func requireError(t *testing.T, err, expectedClass error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expectedClass) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("received %v, expected %v with %q", err, expectedClass, expectedText)
	}
}

func TestVerifiedCachedAndRenderedKeysAreEqual(t *testing.T) {
	s := startService(t)
	verifying, trusting := s.openClient(t, "alice", client.Config{}),
		s.openClient(t, "alice", client.Config{SkipKeyVerification: true})
	for _, curve := range []string{client.Ed25519, client.Secp256k1} {
		created := protocoltest.Require(verifying.CreateKey(t.Context(), curve, client.CreateOptions{Curve: curve}))
		rendered := protocoltest.Require(trusting.GetKey(t.Context(), curve))
		if !reflect.DeepEqual(created, rendered) {
			t.Errorf("the SDK derived %+v, the server %+v", created, rendered)
		}
		created.Commitments[0][0]++
		if cached := protocoltest.Require(verifying.GetKey(t.Context(), curve)); !reflect.DeepEqual(cached, rendered) {
			t.Errorf("the cache returned %+v, expected %+v", cached, rendered)
		}
	}
	_, err := verifying.CreateKey(t.Context(), client.Secp256k1, client.CreateOptions{})
	requireError(t, err, client.ErrConflict, "curve secp256k1")
}

func TestTenantsAreIsolated(t *testing.T) {
	s := startService(t)
	alice, bob := s.openClient(t, "alice", client.Config{}), s.openClient(t, "bob", client.Config{})
	first := protocoltest.Require(alice.CreateKey(t.Context(), "v", client.CreateOptions{}))
	_, err := bob.GetKey(t.Context(), "v")
	requireError(t, err, client.ErrNotFound, "no key")
	_, err = bob.ExportKey(t.Context(), "v")
	requireError(t, err, client.ErrNotFound, "no key")
	for key, err := range bob.ListKeys(t.Context(), "") {
		t.Errorf("bob's listing has %v and error %v", key, err)
	}
	if second := protocoltest.Require(bob.CreateKey(t.Context(), "v",
		client.CreateOptions{})); slices.Equal(first.PublicKey, second.PublicKey) {
		t.Error("two tenants received one key")
	}

	s.fixture.CommitBody(s.fixture.SignAction(&record.RevokeTenant{Name: "alice"}))
	_, err = alice.GetKey(t.Context(), "v")
	requireError(t, err, client.ErrAccessDenied, "revoked")
	_, err = s.openClient(t, "carol", client.Config{}).CreateKey(t.Context(), "v", client.CreateOptions{})
	requireError(t, err, client.ErrAccessDenied, "not that of a tenant")
	_, err = bob.SubmitAdminAction(t.Context(), nil)
	requireError(t, err, client.ErrAccessDenied, "administrator")
}

func TestListKeysSpansPages(t *testing.T) {
	s := startService(t)
	var expected, actual []string
	for number := range 260 {
		expected = append(expected, fmt.Sprintf("v%03d", number))
		s.issueKey(log.Owner{Tenant: "alice", VaultID: expected[number]}, expected[number], group.Ed25519)
	}
	for key, err := range s.openClient(t, "alice", client.Config{}).ListKeys(t.Context(), expected[0]) {
		actual = append(actual, protocoltest.Require(key, err).VaultID)
	}
	if !slices.Equal(actual, expected[1:]) {
		t.Errorf("listed %q, expected %q", actual, expected[1:])
	}
}

func TestSDKRefusesTheKeyOfAnotherVault(t *testing.T) {
	s := startService(t)
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "other", group.Ed25519)
	var err error
	for _, err = range s.openClient(t, "alice", client.Config{}).ListKeys(t.Context(), "") {
		break
	}
	requireError(t, err, client.ErrVerification, "belongs to another vault")
}

func TestSDKRefusesALedgerThatDoesNotExtendItsPin(t *testing.T) {
	settings := client.Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
	alice := startService(t).openClient(t, "alice", settings)
	protocoltest.Require(alice.CreateKey(t.Context(), "v", client.CreateOptions{}))
	if err := alice.Close(); err != nil {
		t.Fatal(err)
	}

	restored := startService(t)
	alice, size := restored.openClient(t, "alice", settings), restored.fixture.GetView().Size
	_, err := alice.CreateKey(t.Context(), "v", client.CreateOptions{})
	requireError(t, err, client.ErrLedgerDiverged, "stale backup")
	if actual := restored.fixture.GetView().Size; actual != size {
		t.Errorf("the refused create changed the ledger size from %d to %d", size, actual)
	}
	for _, vaultID := range []string{"a", "b"} {
		restored.issueKey(log.Owner{Tenant: "alice", VaultID: vaultID}, vaultID, group.Ed25519)
		_, err = alice.GetKey(t.Context(), vaultID)
		requireError(t, err, client.ErrLedgerDiverged, "does not extend")

		size = restored.fixture.GetView().Size
		_, err = alice.CreateKey(t.Context(), "v", client.CreateOptions{})
		requireError(t, err, client.ErrLedgerDiverged, "does not extend")
		if actual := restored.fixture.GetView().Size; actual != size {
			t.Fatalf("a ledger that has regrown to the pinned size issued a second key: its size changed from %d to %d", size,
				actual)
		}
	}
}

func TestWatchYieldsEachVerdictOnce(t *testing.T) {
	s := startService(t)
	session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
	skipped := s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1)).Index
	expected := []uint64{s.fixture.CommitBody(ledgertest.NewEquivocation(session, 2)).Index}
	var actual []uint64
	for verdict, err := range s.openClient(t, "bob", client.Config{}).WatchVerdicts(t.Context(), skipped) {
		actual = append(actual, protocoltest.Require(verdict, err).LedgerIndex)
		if len(actual) == 2 {
			break
		}
		expected = append(expected, s.fixture.CommitBody(ledgertest.NewEquivocation(session, 3)).Index)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("received the verdicts %v, expected %v", actual, expected)
	}
}
