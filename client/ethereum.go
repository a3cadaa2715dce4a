package client

import (
	"cmp"
	"context"
	"crypto"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
)

// EthereumAccount signs as an ECDSA vault, or as one of its BIP 32 children, on any EVM chain or on Tron. It is safe
// for concurrent use.
type EthereumAccount struct {
	// Address is assignable to go-ethereum's common.Address.
	Address [20]byte

	client        *Client
	vaultID, path string
	spendingKey   PrivateKey
}

// OpenEthereumAccount verifies the vault's key, and returns its account at path, or its own if path is empty.
// spendingKey authorizes each signature. The account has a deposit address, so this fails unless the vault is open and
// CheckSpendable succeeds. SignDigest also signs for a closing vault.
func (c *Client) OpenEthereumAccount(
	ctx context.Context, vaultID, path string, spendingKey crypto.Signer,
) (*EthereumAccount, error) {
	parsed, err := bip32.ParsePath(path)
	if err != nil {
		return nil, newArgumentError(err)
	}
	key, err := c.GetKey(ctx, vaultID)
	if err != nil {
		return nil, err
	}
	if key.Scheme != ECDSA {
		return nil, newArgumentError(fmt.Errorf("vault %q has a key with scheme %s, and an Ethereum account needs %s",
			vaultID, key.Scheme, ECDSA))
	}
	parent, err := c.ExtendKey(ctx, key)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(key.checkOpen(), c.CheckSpendable(ctx)); err != nil {
		return nil, err
	}
	child, err := parent.deriveChild(parsed)
	if err != nil {
		return nil, newArgumentError(err)
	}
	keyHash, err := address.Ethereum.ComputePayload(child.PublicKey)
	if err != nil {
		return nil, err
	}
	return &EthereumAccount{[20]byte(keyHash), c, vaultID, path, NewPrivateKey(spendingKey)}, nil
}

// SignHash returns r, s and the recovery ID in 65 bytes, as go-ethereum's crypto.Sign does. See Client.SignDigest.
func (a *EthereumAccount) SignHash(ctx context.Context, hash [DigestSize]byte) ([]byte, error) {
	signed, err := a.client.SignDigest(ctx, a.vaultID, hash[:], a.spendingKey.GetSigner(), SignOptions{Path: a.path})
	if err != nil {
		return nil, err
	}
	return slices.Concat(signed.Signature, Hex{signed.RecoveryID}), nil
}

// NewTransactionSigner returns a bind.SignerFn of go-ethereum, which this package does not import. signer is a
// types.Signer, and ctx bounds every signature:
//
//	signer := types.LatestSignerForChainID(chainID)
//	options := &bind.TransactOpts{From: account.Address, Context: ctx,
//		Signer: client.NewTransactionSigner[common.Address](ctx, account, signer)}
func NewTransactionSigner[
	Address ~[20]byte, Hash ~[DigestSize]byte,
	Signer interface{ Hash(Transaction) Hash },
	Transaction interface {
		WithSignature(Signer, []byte) (Transaction, error)
	},
](ctx context.Context, account *EthereumAccount, signer Signer) func(Address, Transaction) (Transaction, error) {
	return func(sender Address, transaction Transaction) (signed Transaction, err error) {
		if sender != account.Address {
			return signed, newArgumentError(fmt.Errorf("the sender is 0x%x, and vault %q signs for 0x%x", [20]byte(sender),
				account.vaultID, account.Address))
		}
		signature, err := account.SignHash(ctx, signer.Hash(transaction))
		if err != nil {
			return signed, err
		}
		return transaction.WithSignature(signer, signature)
	}
}
