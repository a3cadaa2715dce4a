package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// Chain names.
const (
	BitcoinTaproot = string(address.BitcoinTaproot)
	Solana         = string(address.Solana)
)

// Network names.
const (
	Mainnet = string(address.Mainnet)
	Testnet = string(address.Testnet)
	Signet  = string(address.Signet)
	Regtest = string(address.Regtest)
)

// DeriveAddress returns the mainnet deposit address of an open vault on chain. Chains that need ECDSA are refused.
func (k *Key) DeriveAddress(chain string) (string, error) {
	return k.DeriveNetworkAddress(chain, Mainnet)
}

// DeriveNetworkAddress is DeriveAddress for any network.
func (k *Key) DeriveNetworkAddress(chain, network string) (string, error) {
	if k.State == StateClosing || k.State == StateClosed {
		return "", newConflictError("vault %q is %s: %v", k.VaultID, k.State, address.ErrVaultNotOpen)
	}
	curve, curveErr := group.ParseID(k.Curve)
	derived, err := address.DeriveAddress(address.Chain(chain), address.Network(network), curve, k.PublicKey)
	if err := cmp.Or(curveErr, err); err != nil {
		return "", newArgumentError(err)
	}
	return derived, nil
}

func (k *Key) hasTaprootOutputKey(outputKey []byte) bool {
	derived, err := address.DeriveTaprootOutputKey(k.PublicKey)
	return err == nil && bytes.Equal(derived, outputKey)
}

// FindKey is GetKey for the tenant's vault with publicKey, which may also be the x coordinate of a secp256k1 key or of
// its Taproot output key.
func (c *Client) FindKey(ctx context.Context, publicKey []byte) (*Key, error) {
	// The key proves the result, so one replica suffices.
	status, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*VaultStatus, error) {
		return service.GetVault(ctx, &keyforgev1.GetVaultRequest{PublicKey: Hex(publicKey).String()})
	})
	if err != nil {
		return nil, c.checkRefusal(ctx, err)
	}
	key, err := c.GetKey(ctx, status.GetVaultId())
	if err == nil && !key.hasPublicKey(publicKey) && !key.hasTaprootOutputKey(publicKey) {
		return nil, newVerificationError("requested public key %x, received vault %q with %s", publicKey, key.VaultID,
			key.PublicKey)
	}
	return key, err
}

// FindKeyByAddress is GetKey for the tenant's vault with a Taproot address of any network, or a Solana address.
func (c *Client) FindKeyByAddress(ctx context.Context, depositAddress string) (*Key, error) {
	chain, publicKey, err := address.ParseAddress(depositAddress)
	if err != nil {
		return nil, newArgumentError(err)
	}
	key, err := c.FindKey(ctx, publicKey)
	if err != nil {
		return nil, err
	}
	if chain == address.Solana && !bytes.Equal(key.PublicKey, publicKey) ||
		chain == address.BitcoinTaproot && !key.hasTaprootOutputKey(publicKey) {
		return nil, &Error{Reason: keyforgev1.Reason_REASON_NOT_FOUND, Message: fmt.Sprintf(
			"no vault has address %q; it encodes the key of vault %q in another way", depositAddress, key.VaultID)}
	}
	return key, nil
}
