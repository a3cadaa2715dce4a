package client

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// lyingReplicaName is that of the stub that a client calls first.
const lyingReplicaName = "referee-1"

var stubVaultKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func (r *stubReplica) Sign(_ context.Context, request *keyforgev1.SignRequest) (*keyforgev1.SignResponse, error) {
	if refuse := r.refuse.Load(); refuse != nil {
		return nil, (*refuse)()
	}
	if r.name == lyingReplicaName {
		request.Message = []byte("another message")
	}
	certified := certifyRequest(request)
	return &keyforgev1.SignResponse{Signature: ed25519.Sign(stubVaultKey, request.GetMessage()),
		Ledger:          &keyforgev1.LedgerProof{Checkpoint: wire.Encode(&certified.Checkpoint)},
		CertifiedRecord: wire.Encode(certified)}, nil
}

// certifyRequest returns a certified ledger whose only entry records the authorization of request.
func certifyRequest(request *keyforgev1.SignRequest) *record.CertifiedEntry {
	encoded, genesis := request.GetAuthorization(), protocoltest.NewCluster(4, 4, 3).Genesis
	entry := wire.Encode(&record.Record{Body: &record.SpendingRequest{Tenant: "tenant",
		Authorization: protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: encoded.GetPublicKey(),
			RequestID:     protocol.RequestID(encoded.GetRequestId()),
			MessageDigest: protocol.ComputeMessageDigest(protocol.Digest(request.GetSalt()), request.GetMessage()),
			Signature: protocol.SpendingSignature{Key: encoded.GetSignature().GetKey(),
				Value: encoded.GetSignature().GetValue()}}}})
	checkpoint := record.Checkpoint{Size: 1, Root: protocol.Digest(tlog.RecordHash(entry))}
	checkpoint.Approvals = ledgertest.SignAsReplicas(genesis, checkpoint.ComputeDigest(genesis.ClusterID),
		record.CertificationQuorum)
	return &record.CertifiedEntry{Checkpoint: checkpoint, Entry: entry}
}

func (r *stubReplica) GetSpendingKey(context.Context, *keyforgev1.GetSpendingKeyRequest) (*SpendingKeyStatus, error) {
	if r.name == lyingReplicaName {
		time.Sleep(5 * time.Millisecond)
		return new(SpendingKeyStatus), nil
	}
	if r.name != "referee-2" { // The false status arrives second.
		time.Sleep(10 * time.Millisecond)
	}
	return &SpendingKeyStatus{Sequence: 1, PendingKey: "01", TenantSalt: protocol.Digest{1}.String()}, nil
}

// CancelEnrollment confirms a cancellation that has no effect.
func (*stubReplica) CancelEnrollment(
	context.Context, *keyforgev1.CancelEnrollmentRequest,
) (*keyforgev1.CancelEnrollmentResponse, error) {
	return new(keyforgev1.CancelEnrollmentResponse), nil
}

func TestSignReturnsOnlyAVerifiedSignature(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _ := startStubReplicas(t, "")
		credential, publicKey := protocoltest.NewKey("credential").GetSigner(), stubVaultKey.Public().(ed25519.PublicKey)
		client.keys.Add("vault", &Key{Curve: Ed25519, PublicKey: Hex(publicKey)})
		signed, err := client.Sign(t.Context(), "vault", []byte("message"), credential, SignOptions{})
		if err != nil || !ed25519.Verify(publicKey, []byte("message"), signed.Signature) {
			t.Errorf("the signature is %v with error %v, expected that of an honest replica", signed, err)
		}
		client, _ = startStubReplicas(t, "") // Each signature has a ledger of its own.
		client.keys.Add("other", &Key{Curve: Ed25519, PublicKey: Hex(credential.Public().(ed25519.PublicKey))})
		if _, err := client.Sign(t.Context(), "other", nil, credential, SignOptions{}); !errors.Is(err, ErrVerification) {
			t.Errorf("the error is %v, expected ErrVerification", err)
		}
	})
}

func TestSignPinsTheLedgerOfItsRecord(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _ := startStubReplicas(t, "")
		client.keys.Add("vault", &Key{Curve: Ed25519, PublicKey: Hex(stubVaultKey.Public().(ed25519.PublicKey))})
		signed := protocoltest.Require(client.Sign(t.Context(), "vault", nil, ownSpendingKey, SignOptions{}))
		// The other methods of the stubs have a ledger without that record.
		if err := client.pinLedger(t.Context()); client.GetPinnedSize() != signed.LedgerIndex+1 ||
			!errors.Is(err, ErrLedgerDiverged) {
			t.Errorf("the pinned size is %d, and the error %v, expected 1 and ErrLedgerDiverged", client.GetPinnedSize(), err)
		}
	})
}

func TestOneReplicaCannotHideAPendingSpendingKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		status, err := client.GetSpendingKey(t.Context())
		if replicas[0].name != lyingReplicaName || err != nil || status.GetPendingKey() == "" {
			t.Errorf("the status is %v with error %v, expected a pending key despite %s", status, err, replicas[0].name)
		}
		if _, err := client.CancelEnrollment(t.Context(), nil); !errors.Is(err, ErrVerification) {
			t.Errorf("the error of an ineffective cancellation is %v, expected ErrVerification", err)
		}
	})
}

// mismatchedSigner reports a public key that is not that of its Signer, like a misconfigured KMS.
type mismatchedSigner struct{ crypto.Signer }

func (mismatchedSigner) Public() crypto.PublicKey { return stubVaultKey.Public() }

func TestSignRefusesAnUnusableCredentialAndAnOversizeMessage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _ := startStubReplicas(t, "")
		client.keys.Add("vault", &Key{Curve: Ed25519, PublicKey: Hex(stubVaultKey.Public().(ed25519.PublicKey))})
		credential := protocoltest.NewKey("credential").GetSigner()
		for expectedText, c := range map[string]struct {
			credential  crypto.Signer
			messageSize int
		}{
			"is on P-384":          {protocoltest.Require(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), 1},
			"the signature of key": {mismatchedSigner{credential}, 1},
			"has 16385 bytes":      {credential, 16385},
		} {
			_, err := client.Sign(t.Context(), "vault", make([]byte, c.messageSize), c.credential, SignOptions{})
			if err == nil || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("the error is %v, expected %q", err, expectedText)
			}
		}
	})
}

func TestSignWithoutACachedKeyEndsAfterFiveMinutes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), authorizationLifetime+time.Second)
		defer cancel()
		_, err := newUnreachableClient(t).Sign(ctx, "vault", nil, ownSpendingKey, SignOptions{})
		if !errors.Is(err, ErrUnavailable) || getContextError(ctx) != nil {
			t.Errorf("the error is %v with context error %v, expected ErrUnavailable and none", err, getContextError(ctx))
		}
	})
}
