package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// signRedraw signs a request for a new committee with the private key of the client's certificate.
func (c *Client) signRedraw(
	ctx context.Context, key *Key, spendingKey crypto.Signer,
) (*keyforgev1.RedrawAuthorization, error) {
	signer, tenantKey, err := c.getTenantSigner()
	if err != nil {
		return nil, err
	}
	request := &record.RequestRedraw{PublicKey: key.PublicKey, Generation: key.Generation, TenantKey: tenantKey}
	rand.Read(request.Nonce[:])
	digest := request.ComputeDigest(c.getClusterID())
	signed, err := bindSigner(ctx, signer).Sign(rand.Reader, digest[:], crypto.Hash(0))
	if err != nil {
		return nil, fmt.Errorf("sign the reshare request: %w", err)
	}
	authorization := &keyforgev1.RedrawAuthorization{Nonce: request.Nonce[:], Signature: signed}
	if spendingKey != nil {
		approval, err := protocol.NewSpendingSignature(bindSigner(ctx, spendingKey), digest)
		if err != nil {
			return nil, err
		}
		authorization.Approval = convertSpendingSignature(approval)
	}
	return authorization, nil
}

// getTenantSigner returns the key pair of the client's certificate.
func (c *Client) getTenantSigner() (crypto.Signer, signature.PublicKey, error) {
	if signer := c.getIdentity(); signer != nil {
		if tenantKey, isEd25519 := signer.Public().(ed25519.PublicKey); isEd25519 {
			return signer, signature.PublicKey(tenantKey), nil
		}
	}
	return nil, signature.PublicKey{}, newArgumentError(errors.New("the client's certificate has no Ed25519 private key"))
}
