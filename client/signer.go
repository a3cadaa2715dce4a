package client

import (
	"context"
	"crypto"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

// closureSigner is a crypto.Signer of which fmt prints only addresses, with any verb and in any field.
type closureSigner struct {
	getPublicKey func() crypto.PublicKey
	signDigest   func(io.Reader, []byte, crypto.SignerOpts) ([]byte, error)
}

// Public implements crypto.Signer.
func (s *closureSigner) Public() crypto.PublicKey { return s.getPublicKey() }

// Sign implements crypto.Signer.
func (s *closureSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.signDigest(random, digest, options)
}

// bindSigner returns a signer that stops waiting for signer when ctx ends. signer may be nil.
func bindSigner(ctx context.Context, signer crypto.Signer) crypto.Signer {
	if signer == nil {
		return signer
	}
	return &closureSigner{signer.Public, func(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
		if err := getContextError(ctx); err != nil { // The requests before this call have used the whole timeout.
			return nil, new(retryState).explainTimeout(err)
		}
		if bound, isCommand := identity.BindCommandSigner(ctx, signer); isCommand {
			return bound.Sign(random, digest, options) // It returns once the command is killed.
		}
		var signed []byte
		var err error
		panicValues := make(chan any, 1)
		go func() {
			defer func() { panicValues <- recover() }()
			signed, err = signer.Sign(random, digest, options)
		}()
		select {
		case value := <-panicValues:
			if value != nil {
				panic(value) // The caller can recover only in its own goroutine.
			}
			return signed, err
		case <-ctx.Done():
			return nil, fmt.Errorf("the crypto.Signer has not returned: %w", context.Cause(ctx))
		}
	}}
}
