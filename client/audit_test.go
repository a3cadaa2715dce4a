package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// auditLedger has an enrollment, a key and three signing authorizations.
type auditLedger struct {
	*ledger.CertifiedLog
	enrollmentIndex uint64
	requestIndices  []uint64
}

var getAuditLedger = sync.OnceValue(func() *auditLedger {
	cluster, credential := ledgertest.NewCluster(4, 4, 3), protocoltest.NewKey("credential").GetSigner()
	cluster.Genesis.ProtocolVersion = protocol.Version4
	cluster.Genesis.Tenants = []protocol.Party{ledgertest.NewParty(ledgertest.Tenant)}
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	result := &auditLedger{enrollmentIndex: f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant,
		protocoltest.NewKey(ledgertest.Tenant).GetSigner(), credential, nil)).Index}
	publicKey := f.IssueKey("vault", group.Ed25519).Command.Body.(*record.Issue).Key.PublicKey
	for number := range byte(3) {
		result.requestIndices = append(result.requestIndices, f.CommitBody(&record.SpendingRequest{Tenant: ledgertest.Tenant,
			Authorization: ledgertest.SignAuthorization(f.Genesis.ClusterID, credential, protocol.Authorization{
				Purpose: protocol.PurposeSign, PublicKey: publicKey, RequestID: protocol.RequestID{number},
				Expiry: uint64(ledgertest.Now.UnixMilli())})}).Index)
	}
	result.CertifiedLog = ledgertest.CertifyView(f.GetView(), record.CertificationQuorum)
	return result
})

// ListAuditEvents answers first on the lying replica, whose lie the request's vault ID selects.
func (r *stubReplica) ListAuditEvents(
	_ context.Context, request *keyforgev1.ListAuditEventsRequest,
) (*keyforgev1.ListAuditEventsResponse, error) {
	log, lie := getAuditLedger(), request.GetVaultId()
	if r.name != lyingReplicaName {
		lie = ""
		time.Sleep(10 * time.Millisecond)
	}
	response := &keyforgev1.ListAuditEventsResponse{Tenant: ledgertest.Tenant,
		Ledger: &keyforgev1.LedgerProof{Checkpoint: wire.Encode(log.GetSigned())}}
	indices := slices.DeleteFunc(slices.Clone(log.requestIndices),
		func(index uint64) bool { return index < request.GetStartIndex() })
	switch lie {
	case "omit":
		indices = nil
	case "unrelated":
		indices = append(indices, log.enrollmentIndex)
	case "subject":
		indices, response.Tenant = nil, "other"
	case "stall":
		indices, response.HasMore, response.NextIndex = nil, true, request.GetStartIndex()
	case "short":
		indices, response.HasMore, response.NextIndex = nil, true, request.GetStartIndex()+1
	}
	for _, index := range indices {
		proved := protocoltest.Require(log.ProveEntry(index))
		if lie == "forge" {
			index += 100
		}
		response.Events = append(response.Events, &keyforgev1.AuditEvent{LedgerIndex: index,
			Proof: &keyforgev1.ProvedEntry{Entry: proved.Entry, InclusionProof: proved.Proof}})
	}
	return response, nil
}

func TestOneReplicaNeitherHidesNorAddsAnAuditEvent(t *testing.T) {
	expected := getAuditLedger().requestIndices
	for _, lie := range []string{"none", "omit", "unrelated", "subject", "stall", "short", "forge"} {
		runInVirtualTime(t, func(t *testing.T) {
			client, _ := startStubReplicas(t, "")
			var actual []uint64
			for event, err := range client.ListAuditEvents(t.Context(), AuditOptions{VaultID: lie}) {
				actual = append(actual, protocoltest.Require(event, err).LedgerIndex)
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("with the lie %q, the listing has %v, expected %v", lie, actual, expected)
			}
		})
	}
}

func TestSignatureNeedsTheCertifiedRecordOfItsRequest(t *testing.T) {
	client, _ := startStubReplicas(t, "")
	log := getAuditLedger()
	index := log.requestIndices[0]
	authorization := protocoltest.Require(log.GetView().GetRecord(index)).Body.(*record.SpendingRequest).Authorization
	own, other := protocoltest.Require(log.ProveEntry(index)), protocoltest.Require(log.ProveEntry(index+1))
	if actual, err := client.verifyRequestRecord(wire.Encode(own), authorization); actual != index {
		t.Errorf("the ledger index is %d with error %v, expected %d", actual, err, index)
	}
	own.Index++
	for _, encoded := range [][]byte{nil, wire.Encode(own), wire.Encode(other)} {
		if _, err := client.verifyRequestRecord(encoded, authorization); err == nil {
			t.Errorf("the record %x was accepted", encoded)
		}
	}
}

type countingSigner struct {
	crypto.Signer
	callCount int
}

func (s *countingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.callCount++
	return s.Signer.Sign(random, digest, options)
}

func TestFailingSignatureCallsTheSpendingKeyOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		for _, replica := range replicas {
			replica.setRefusal(func() error { return newWireRefusal(keyforgev1.Reason_REASON_IN_PROGRESS, "no holders", 500) })
		}
		client.keys.Add("vault", &Key{Curve: Ed25519, PublicKey: Hex(stubVaultKey.Public().(ed25519.PublicKey))})
		client.tenantSalt.Store(new(make(Hex, SaltSize)))
		credential := &countingSigner{Signer: protocoltest.NewKey("credential").GetSigner()}
		_, err := client.Sign(t.Context(), "vault", nil, credential, SignOptions{})
		if !errors.Is(err, ErrIncomplete) || !strings.Contains(err.Error(), "with request ID") || credential.callCount != 1 {
			t.Errorf("the error is %v after %d calls of the key, expected ErrIncomplete after 1", err, credential.callCount)
		}
	})
}

func TestKeyThatEnrollsAndEndorsesItselfIsCalledOnce(t *testing.T) {
	credential := &countingSigner{Signer: protocoltest.NewKey("credential").GetSigner()}
	signatures, err := collectSignatures(t.Context(), protocol.Digest{}, stubVaultKey, credential, credential)
	if err != nil || len(signatures) != 3 || signatures[1] != signatures[2] || credential.callCount != 1 {
		t.Errorf("%d calls returned %v and error %v, expected one call for the last two", credential.callCount, signatures,
			err)
	}
}

// A lying replica can prove the closing of any tenant's vault, because that record names only a key.
func TestVaultChangeOfOneReplicaJoinsNoPage(t *testing.T) {
	newPage := func(endIndex uint64, closingIndices ...uint64) *auditPage {
		page := &auditPage{tenant: ledgertest.Tenant, endIndex: endIndex}
		for _, index := range closingIndices {
			page.events = append(page.events, &AuditEvent{Kind: auditlog.KindClosing, LedgerIndex: index})
		}
		return page
	}
	if joined := joinPages(newPage(9, 3), newPage(9, 3, 5)); joined != nil {
		t.Errorf("the joined page has %d events, expected no page", len(joined.events))
	}
	if joined := joinPages(newPage(4, 3), newPage(9, 3, 5)); joined == nil || len(joined.events) != 1 {
		t.Errorf("the page is %v, expected the one event on which both agree", joined)
	}
}
