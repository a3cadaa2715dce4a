package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Chain names. BitcoinSegwit (P2WPKH), Ethereum (every EVM chain) and Tron need an ECDSA key.
const (
	BitcoinTaproot = string(address.BitcoinTaproot)
	BitcoinSegwit  = string(address.BitcoinSegwit)
	Ethereum       = string(address.Ethereum)
	Solana         = string(address.Solana)
	Tron           = string(address.Tron)
)

// Network names.
const (
	Mainnet = string(address.Mainnet)
	Testnet = string(address.Testnet)
	Signet  = string(address.Signet)
	Regtest = string(address.Regtest)
)

// DeriveAddress returns the mainnet deposit address of an open vault on chain. It refuses a chain on which the key
// could not spend.
func (k *Key) DeriveAddress(chain string) (string, error) {
	return k.DeriveNetworkAddress(chain, Mainnet)
}

// DeriveNetworkAddress is DeriveAddress for any network.
func (k *Key) DeriveNetworkAddress(chain, network string) (string, error) {
	if err := k.checkOpen(); err != nil {
		return "", err
	}
	keyType, typeErr := protocol.ParseKeyType(k.Curve, k.Scheme)
	derived, err := address.DeriveAddress(address.Chain(chain), address.Network(network), keyType, k.PublicKey)
	if err := cmp.Or(typeErr, err); err != nil {
		return "", newArgumentError(err)
	}
	return derived, nil
}

// CheckSpendable fails with ErrConflict or ErrTenantSuspended while the tenant cannot sign. The methods that derive an
// address make no request, so call it before you give one out.
func (c *Client) CheckSpendable(ctx context.Context) error {
	status, err := c.GetSpendingKey(ctx)
	if refused := apilink.FindDepositRefusal(status); err == nil && refused != nil {
		return &Error{Reason: keyforgev1.Reason(refused.Reason), Message: refused.Message}
	}
	return err
}

func (k *Key) hasAddressPayload(payload []byte) bool {
	keyType, err := protocol.ParseKeyType(k.Curve, k.Scheme)
	return err == nil && address.HasPayload(keyType, k.PublicKey, payload)
}

// FindKey is GetKey for the tenant's vault with publicKey, which may also be the x coordinate of a secp256k1 key or of
// its Taproot output key, or the 20 bytes that an address of an ECDSA key encodes.
func (c *Client) FindKey(ctx context.Context, publicKey []byte) (*Key, error) {
	request := &keyforgev1.GetVaultRequest{PublicKey: Hex(publicKey).String()}
	// The key proves the result, so one replica suffices unless it finds none.
	status, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*VaultStatus, error) {
		return service.GetVault(ctx, request)
	})
	if errors.Is(err, ErrNotFound) && c.GetEndpointCount() > 1 {
		status, err = c.confirmMissingKey(ctx, request, err)
	}
	if err != nil {
		return nil, c.checkRefusal(ctx, err)
	}
	key, err := c.GetKey(ctx, status.GetVaultId())
	if err == nil && !key.hasPublicKey(publicKey) && !key.hasAddressPayload(publicKey) {
		return nil, newVerificationError("requested public key %x, received vault %q with %s", publicKey, key.VaultID,
			key.PublicKey)
	}
	return key, err
}

// FindKeyByAddress is GetKey for the tenant's vault with an address of any supported chain and network. It does not
// find the address of a BIP 32 child.
func (c *Client) FindKeyByAddress(ctx context.Context, depositAddress string) (*Key, error) {
	chain, payload, err := address.ParseAddress(depositAddress)
	if err != nil {
		return nil, newArgumentError(err)
	}
	key, err := c.FindKey(ctx, payload)
	if err != nil {
		return nil, err
	}
	if !key.hasAddressPayload(payload) || !chain.MatchesPayload(payload, key.PublicKey) {
		return nil, &Error{Reason: keyforgev1.Reason_REASON_NOT_FOUND, Message: fmt.Sprintf(
			"no vault has address %q; it encodes the key of vault %q in another way", depositAddress, key.VaultID)}
	}
	return key, nil
}

func (k *Key) checkOpen() error {
	if k.State == StateClosing || k.State == StateClosed {
		return newConflictError("vault %q is %s: %v", k.VaultID, k.State, address.ErrVaultNotOpen)
	}
	return nil
}
