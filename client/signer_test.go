package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

type blockingSigner struct{ crypto.Signer }

func (s blockingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(8 * time.Second)
	return s.Signer.Sign(random, digest, options)
}

func TestBlockingSignerDoesNotOutlastTheContext(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, _ := startStubReplicas(t, "")
		c.keys.Add("vault", &Key{Curve: Ed25519, PublicKey: Hex(stubVaultKey.Public().(ed25519.PublicKey))})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		_, err := c.Sign(ctx, "vault", nil, blockingSigner{stubVaultKey}, SignOptions{})
		if time.Since(startTime) > time.Second || !errors.Is(err, context.DeadlineExceeded) ||
			errors.Is(err, ErrUnavailable) {
			t.Errorf("the error is %v after %s, expected the signer's timeout after 1s", err, time.Since(startTime))
		}
		requireErrorText(t, getError(c.Sign(t.Context(), "vault", nil, blockingSigner{stubVaultKey}, SignOptions{})), "")
	})
}

// cancelingSigner cancels the caller's context, and then blocks.
type cancelingSigner struct {
	blockingSigner
	cancel context.CancelFunc
}

func (s *cancelingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.cancel()
	return s.blockingSigner.Sign(random, digest, options)
}

func TestBlockingSignerDoesNotOutlastTheContextOfAnEnrollment(t *testing.T) {
	signer := &cancelingSigner{blockingSigner: blockingSigner{stubVaultKey}}
	for name, call := range map[string]func(context.Context, *Client) (*SpendingKeyStatus, error){
		"enrollment": func(ctx context.Context, c *Client) (*SpendingKeyStatus, error) {
			return c.EnrollSpendingKey(ctx, signer, nil)
		},
		"approval": func(ctx context.Context, c *Client) (*SpendingKeyStatus, error) {
			return c.ApproveCertificate(ctx, signer, signer)
		},
		"cancellation": func(ctx context.Context, c *Client) (*SpendingKeyStatus, error) {
			return c.CancelEnrollment(ctx, signer)
		},
	} {
		f := newForgeryFixture(t)
		service := &chainService{&f.scriptedService, &SpendingKeyStatus{Sequence: 1, PendingKey: "02"}}
		for _, link := range f.client.replicas.links {
			link.Service, link.hedgedService = service, service
		}
		ctx, cancel := context.WithCancel(t.Context())
		signer.cancel = cancel
		if _, err := call(ctx, f.client); !errors.Is(err, context.Canceled) ||
			!strings.Contains(err.Error(), "the crypto.Signer has not returned") {
			t.Errorf("the %s returned %v, expected that it stops waiting for the signer", name, err)
		}
	}
}

func TestCanceledSignNamesItsRequestID(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, replicas := startStubReplicas(t, "")
		c.keys.Add("vault", &Key{Curve: Ed25519, PublicKey: Hex(stubVaultKey.Public().(ed25519.PublicKey))})
		c.tenantSalt.Store(new(make(Hex, SaltSize)))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		replicas[0].setRefusal(func() error {
			cancel()
			time.Sleep(time.Millisecond)
			return newWireRefusal(keyforgev1.Reason_REASON_IN_PROGRESS, "in progress", 0)
		})
		_, err := c.Sign(ctx, "vault", nil, stubVaultKey, SignOptions{})
		requireErrorText(t, err, "context canceled; a retry with request ID")
	})
}

func TestTimeoutBeforeTheSignerIsCalledIsUnavailability(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, err := collectSignatures(ctx, [32]byte{}, blockingSigner{stubVaultKey})
	if !errors.Is(err, ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the error is %v, expected ErrUnavailable and context.DeadlineExceeded", err)
	}
}
