package apiserver_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// openService returns a client without the SDK's retries and checks, for a follower.
func (s *service) openService(t *testing.T, name string) keyforgev1.KeyforgeServiceClient {
	certificate := protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name))).Certificate
	link := apilink.New(apilink.Options{Address: s.endpoints[1], TLS: identitytest.NewClientConfig(certificate,
		[]signature.PublicKey{s.fixture.Genesis.Referees[1].Key})})
	t.Cleanup(link.Close)
	for !link.IsConnected() {
		time.Sleep(time.Millisecond)
	}
	return link.Service
}

func getReason(err error) keyforgev1.Reason {
	if refused := apilink.ParseRefusal(err); refused != nil {
		return keyforgev1.Reason(refused.Reason)
	}
	return keyforgev1.Reason_REASON_UNSPECIFIED
}

func TestConcurrentReadsAreBatchedAndFailOverBetweenFollowers(t *testing.T) {
	s := startService(t)
	alice := s.openClient(t, "alice", client.Config{Endpoints: s.endpoints})
	expected := make(map[string]*client.Key)
	for _, vaultID := range []string{"0", "1", "2"} {
		expected[vaultID] = protocoltest.Require(s.openClient(t, "alice", client.Config{}).CreateKey(t.Context(), vaultID,
			client.CreateOptions{}))
	}
	s.issueKey(log.Owner{Tenant: "bob", VaultID: "3"}, "3", group.Ed25519)

	// The leader holds the direct reads until a follower serves a batch, and the first batch is refused.
	var batchCount atomic.Int32
	followerServed, markServed := context.WithCancel(t.Context())
	defer markServed()
	s.onReadBarrier.Store(new(func(_ context.Context, index int) error {
		if index == 0 {
			<-followerServed.Done()
		} else if batchCount.Add(1) == 1 {
			return &refusal.Error{Reason: refusal.NoQuorum}
		}
		markServed()
		return nil
	}))
	const readCount = 400
	var readers sync.WaitGroup
	for number := range readCount {
		readers.Go(func() {
			vaultID := fmt.Sprint(number % 4)
			if key, err := alice.GetKey(t.Context(), vaultID); expected[vaultID] == nil {
				requireError(t, err, client.ErrNotFound, `"3" has no key`)
			} else if !reflect.DeepEqual(key, expected[vaultID]) {
				t.Errorf("vault %s has key %+v and error %v, expected %+v", vaultID, key, err, expected[vaultID])
			}
		})
	}
	readers.Wait()
	if batchCount.Load() > readCount/2 {
		t.Errorf("%d reads took %d requests", readCount, batchCount.Load())
	}
}

func TestGetKeysRefusesInvalidRequests(t *testing.T) {
	service := startService(t).openService(t, "alice")
	lookups := slices.Repeat([]*keyforgev1.KeyLookup{{VaultId: "v"}}, apilink.MaxLookupCount+1)
	for request, expected := range map[*keyforgev1.GetKeysRequest]keyforgev1.Reason{
		{
			Lookups: lookups}: keyforgev1.Reason_REASON_INVALID_ARGUMENT,
		{Lookups: []*keyforgev1.KeyLookup{
			{}}}: keyforgev1.Reason_REASON_INVALID_ARGUMENT,
		{Lookups: lookups[1:],
			Pin: &keyforgev1.Pin{Size: 1}}: keyforgev1.Reason_REASON_INVALID_ARGUMENT,
		{Lookups: lookups[1:], Pin: &keyforgev1.Pin{Size: 1, Root: make([]byte, 32)}}: keyforgev1.Reason_REASON_LEDGER_BEHIND,
	} {
		if _, err := service.GetKeys(t.Context(), request); getReason(err) != expected {
			t.Errorf("%d lookups with pin %v returned %v, expected %v", len(request.GetLookups()), request.GetPin(), err,
				expected)
		}
	}
}

func TestConcurrentListingsAreLimitedPerCaller(t *testing.T) {
	s := startService(t)
	alice, bob := s.openService(t, "alice"), s.openService(t, "bob")
	entered, released := make(chan struct{}), make(chan struct{})
	s.onReadBarrier.Store(new(func(context.Context, int) error {
		entered <- struct{}{}
		<-released
		return nil
	}))
	listKeys := func(service keyforgev1.KeyforgeServiceClient) {
		if _, err := service.ListKeys(t.Context(), new(keyforgev1.ListKeysRequest)); err != nil {
			t.Error(err)
		}
	}
	var listings sync.WaitGroup
	for range 16 {
		listings.Go(func() { listKeys(alice) })
		<-entered
	}
	s.onReadBarrier.Store(nil)
	if _, err := alice.ListKeys(t.Context(),
		new(keyforgev1.ListKeysRequest)); getReason(err) != keyforgev1.Reason_REASON_OVERLOADED {
		t.Errorf("the 17th listing returned %v, expected REASON_OVERLOADED", err)
	}
	listKeys(bob)
	close(released)
	listings.Wait()
	listKeys(alice)
}

func TestUnknownCertificatesGetALimitedNumberOfReadBarriers(t *testing.T) {
	s := startService(t)
	unknown := s.openService(t, "carol")
	var barrierCount atomic.Int32
	s.onReadBarrier.Store(new(func(context.Context, int) error { barrierCount.Add(1); return nil }))
	startTime := time.Now()
	for range 500 {
		if _, err := unknown.GetKey(t.Context(), &keyforgev1.GetKeyRequest{VaultId: "v"}); err == nil {
			t.Fatal("an unknown certificate was accepted")
		}
	}
	if count, limit := float64(barrierCount.Load()), 100*(1+time.Since(startTime).Seconds()); count == 0 || count > limit {
		t.Errorf("the requests caused %.0f read barriers, expected 1 to %.0f", count, limit)
	}
}

func TestRevocationBehindTheBarrierRefusesAnAdministratorsVaults(t *testing.T) {
	s := startService(t)
	name := s.fixture.Genesis.Administrators[0].Name
	s.addTenant(name)
	s.issueKey(log.Owner{Tenant: name, VaultID: "v"}, "v", group.Ed25519)
	revokeTenant := sync.OnceFunc(func() { s.fixture.CommitBody(s.fixture.SignAction(&record.RevokeTenant{Name: name})) })
	s.onReadBarrier.Store(new(func(context.Context, int) error { revokeTenant(); return nil }))
	_, err := s.openClient(t, name, client.Config{}).GetKey(t.Context(), "v")
	requireError(t, err, client.ErrAccessDenied, "revoked")
}

func TestColdClientVerifiesAKeyWithOneReadBarrier(t *testing.T) {
	s := startService(t)
	session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
	service := s.openService(t, "alice")
	query := &keyforgev1.KeyQuery{Certificate: true, Credentials: true}
	attached := protocoltest.Require(service.GetKey(t.Context(), &keyforgev1.GetKeyRequest{VaultId: "v",
		Query: query})).GetCertificate().GetCredentials()
	var barrierCount atomic.Int32
	s.onReadBarrier.Store(new(func(context.Context, int) error { barrierCount.Add(1); return nil }))
	protocoltest.Require(s.openClient(t, "alice", client.Config{}).GetKey(t.Context(), "v"))

	request := new(keyforgev1.GetCredentialsRequest)
	for _, member := range session.Members {
		request.Ids = append(request.Ids, &keyforgev1.CredentialID{OperatorId: uint32(member.Operator), Epoch: member.Epoch})
	}
	if fetched := protocoltest.Require(service.GetCredentials(t.Context(), request)).GetCredentials(); !reflect.DeepEqual(
		fetched, attached) || barrierCount.Load() != 1 {
		t.Fatalf("%d attached and %d fetched credentials took %d barriers, expected equal lists and 1", len(attached),
			len(fetched), barrierCount.Load())
	}
	request.Ids[0].Epoch++
	if _, err := service.GetCredentials(t.Context(), request); getReason(err) != keyforgev1.Reason_REASON_NOT_FOUND ||
		barrierCount.Load() != 2 {
		t.Fatalf("an unknown epoch returned %v after %d barriers, expected REASON_NOT_FOUND after 2", err,
			barrierCount.Load())
	}
}

func TestOnlyAuthenticatedConnectionsStayOpen(t *testing.T) {
	s := startService(t)
	sendRequest := func(connection *tls.Conn) error {
		_, err := io.WriteString(connection, "GET /unknown HTTP/1.1\r\nHost: referee\r\n\r\n")
		if err == nil {
			_, err = connection.Read(make([]byte, 4096))
		}
		return err
	}
	openConnection := func(name string) *tls.Conn {
		certificate := protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name))).Certificate
		connection := protocoltest.Require(tls.Dial("tcp", s.endpoints[1], identitytest.NewClientConfig(certificate,
			[]signature.PublicKey{s.fixture.Genesis.Referees[1].Key})))
		t.Cleanup(func() { _ = connection.Close() })
		if err := errors.Join(connection.SetDeadline(time.Now().Add(time.Minute)), sendRequest(connection)); err != nil {
			t.Fatal(err)
		}
		return connection
	}
	tenant, unknown := openConnection("alice"), openConnection("carol")
	if _, err := io.Copy(io.Discard, unknown); err != nil {
		t.Fatalf("the unknown peer's connection ended with %v, expected the server to close it", err)
	}
	if err := sendRequest(tenant); err != nil {
		t.Fatalf("the tenant's connection failed: %v", err)
	}
}
