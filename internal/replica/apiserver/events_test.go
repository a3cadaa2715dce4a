package apiserver_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

var eventCount = flag.Int("event-count", 700, "the number of signatures in TestLongEventListingIsComplete")

func (s *service) issueTenantKey(tenant, vaultID string) {
	s.issueKey(log.Owner{Tenant: tenant, VaultID: vaultID}, vaultID, group.Ed25519)
}

func formatEvents(t *testing.T, events iter.Seq2[*client.Event, error]) (texts []string, cursors []uint64) {
	t.Helper()
	for event, err := range events {
		requireSuccess(t, err)
		texts, cursors = append(texts, fmt.Sprint(event.Kind, " ", event.VaultID)), append(cursors, event.Cursor)
	}
	return texts, cursors
}

// The keys precede the index, which later records complete.
func TestEventListingIsCompleteAndResumableBeforeDuringAndAfterTheBackfill(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		var expected []string
		issueKeys := func(count int) {
			for range count {
				vaultID := fmt.Sprint("vault-", len(expected))
				s.issueTenantKey("alice", vaultID)
				s.issueTenantKey("bob", "other-"+vaultID)
				expected = append(expected, "issued "+vaultID)
			}
		}
		c := s.connectClient(t, "alice", s.endpoints...)
		checkListing := func() {
			t.Helper()
			actual, cursors := formatEvents(t, c.ListEvents(t.Context(), client.EventOptions{}))
			if !slices.Equal(actual, expected) {
				t.Fatalf("the listing is %q, expected %q", actual, expected)
			}
			for _, count := range []int{1, len(expected) / 2, len(expected)} {
				rest, _ := formatEvents(t, c.ListEvents(t.Context(), client.EventOptions{After: cursors[count-1]}))
				if !slices.Equal(rest, expected[count:]) {
					t.Fatalf("the listing after %d events is %q", count, rest)
				}
			}
		}
		issueKeys(2) // Their vault hashes do not bind the tenant.
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
		issueKeys(70)
		checkListing()
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		checkListing()
		issueKeys(2)
		if view := s.fixture.GetView(); view.VaultChangeIndexSize != view.Size {
			t.Fatalf("the index covers %d of %d entries", view.VaultChangeIndexSize, view.Size)
		}
		checkListing()
		err := findFirstError(c.ListEvents(t.Context(), client.EventOptions{After: s.fixture.GetView().Size}))
		requireError(t, err, client.ErrConflict, "start again from 0")
	})
}

func TestEventWatchOutlastsAStaleReplicaAndAnOutage(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		s.replicas[0].staleView.Store(s.fixture.GetView())
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var history []string
		options := client.EventOptions{OnOutage: func(cause error) {
			history = append(history, fmt.Sprint("outage ", cause != nil))
		}}
		go func() {
			time.Sleep(7 * time.Second)
			s.issueTenantKey("alice", "first")
			time.Sleep(time.Second)
			s.leader.Store(-1)
			time.Sleep(time.Minute)
			s.issueTenantKey("alice", "second")
			s.leader.Store(1)
		}()
		startTime := time.Now()
		for event, err := range s.connectClient(t, "alice", s.endpoints...).WatchEvents(ctx, options) {
			if errors.Is(err, context.DeadlineExceeded) {
				break
			}
			requireSuccess(t, err)
			history = append(history, event.VaultID)
			if event.VaultID == "first" && time.Since(startTime) > 7500*time.Millisecond {
				t.Errorf("the event of second 7 arrived after %v", time.Since(startTime))
			}
		}
		if actual := strings.Join(history, ", "); actual != "first, outage true, outage false, second" {
			t.Errorf("the history is %s", actual)
		}
	})
}

func TestEventsReportAClosingAndALossyRecovery(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		f := s.fixture
		f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		publicKey := s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519).IssueUnanimous().PublicKey
		request := ledgertest.NewClosingRequest(f.GetView(), publicKey, "alice", false, ledgertest.Now)
		f.CommitBody(request)
		for number := range uint32(record.LastClosingStep + 1) {
			f.CommitBody(ledgertest.NewClosingStep(f.GetView(), request.ClosingID, number))
		}
		c := s.connectClient(t, "alice", s.endpoints...)
		listEvents := func(after uint64, expected ...string) (lastCursor uint64) {
			t.Helper()
			actual, cursors := formatEvents(t, c.ListEvents(t.Context(), client.EventOptions{After: after}))
			if !slices.Equal(actual, expected) {
				t.Fatalf("the events after %d are %q, expected %q", after, actual, expected)
			}
			return cursors[len(cursors)-1]
		}
		cursor := listEvents(0, "issued v", "closing v", "closed v")
		f.CommitAction(ledgertest.NewRecovery(f.GetView(), 5, true))
		f.ResumeTenant("alice")
		lostCursor := cursor + 1000 // That of an event which the recovery has lost.
		listEvents(lostCursor, "recovery ")
		cursor = listEvents(cursor, "recovery ")
		s.issueTenantKey("alice", "next")
		listEvents(cursor, "issued next")
	})
}

func TestLongEventListingIsComplete(t *testing.T) {
	s, credential := startService(t), protocoltest.NewKey("credential").GetSigner()
	f := s.fixture
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), "alice", protocoltest.NewKey("alice").GetSigner(), credential, nil))
	publicKey := s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519).IssueUnanimous().PublicKey
	for number := range uint32(*eventCount) {
		authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: publicKey,
			Expiry: uint64(ledgertest.Now.UnixMilli())}
		binary.BigEndian.PutUint32(authorization.RequestID[:], number+1)
		f.CommitBody(&record.SpendingRequest{Tenant: "alice",
			Authorization: ledgertest.SignAuthorization(f.Genesis.ClusterID, credential, authorization)})
	}
	startTime, count := time.Now(), 0
	for event, err := range s.openClient(t, "alice", client.Config{}).ListEvents(t.Context(), client.EventOptions{}) {
		requireSuccess(t, err)
		if event.VaultID != "v" || count > 0 && int(binary.BigEndian.Uint32(event.RequestID)) != count {
			t.Fatalf("event %d is %+v", count, event)
		}
		count++
	}
	if t.Logf("%d events took %v", count, time.Since(startTime)); count != *eventCount+1 {
		t.Errorf("the listing has %d events, expected %d", count, *eventCount+1)
	}
}
