package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ExtendedKey is a secp256k1 vault's key with its BIP 32 chain code. Its methods need no network. It reveals all of the
// vault's addresses, and with the private key of one child also the vault's private key.
type ExtendedKey struct {
	Key       *Key
	ChainCode [bip32.ChainCodeSize]byte
}

// GetExtendedKey returns the verified key of a secp256k1 vault with its chain code. That derives from the tenant's
// salt, which comes from the client's TrustedChain, or else from two replicas.
func (c *Client) GetExtendedKey(ctx context.Context, vaultID string) (*ExtendedKey, error) {
	key, err := c.GetKey(ctx, vaultID)
	if err != nil {
		return nil, err
	}
	return c.ExtendKey(ctx, key)
}

// ExtendKey is GetExtendedKey for a key that the caller has. With a TrustedChain, it needs no referee. It does not
// check that key is the tenant's, and returns a wrong chain code if it is not.
func (c *Client) ExtendKey(ctx context.Context, key *Key) (*ExtendedKey, error) {
	if key.Curve != Secp256k1 {
		return nil, newArgumentError(fmt.Errorf("vault %q has a key on %s, and only one on %s has BIP 32 children; "+
			"create a vault for each address", key.VaultID, key.Curve, Secp256k1))
	}
	salt, err := c.getAgreedTenantSalt(ctx)
	if err != nil {
		return nil, err
	}
	return &ExtendedKey{Key: key, ChainCode: protocol.DeriveChainCode(salt, key.VaultID)}, nil
}

// ExtendPinnedKey is ExtendKey for a key that the referee cannot return. pin is that of its exported shares, and must
// match key.VaultID and a chain that this host has enrolled. It makes no request.
func (c *Client) ExtendPinnedKey(key *Key, pin []byte) (*ExtendedKey, error) {
	state, err := c.chains.file.readState()
	if err != nil {
		return nil, err
	}
	var digest protocol.Digest
	copy(digest[:], pin)
	for _, chain := range slices.Concat(*c.chains.chains.Load(), state.Chains, state.ReplacedChains) {
		if _, err := chain.newOpening(key.VaultID).OpenPin(c.getClusterID(), digest); err == nil &&
			len(chain.Salt) == SaltSize {
			return &ExtendedKey{Key: key, ChainCode: protocol.DeriveChainCode(protocol.Digest(chain.Salt), key.VaultID)}, nil
		}
	}
	return nil, newConflictError("the key's pin is not that of vault %q of a tenant that this host has enrolled",
		key.VaultID)
}

// getAgreedTenantSalt does not use Client.tenantSalt, with which one replica could choose the deposit addresses.
func (c *Client) getAgreedTenantSalt(ctx context.Context) (salt protocol.Digest, err error) {
	if chain := c.chains.findChain(""); chain != nil && len(chain.Salt) == len(salt) {
		return protocol.Digest(chain.Salt), nil
	}
	if cached := c.agreedTenantSalt.Load(); cached != nil {
		return *cached, nil
	}
	status, err := c.readSpendingKey(ctx)
	if err != nil {
		return salt, err
	}
	if err := wire.DecodeHex(salt[:], []byte(status.GetTenantSalt()), "tenant_salt"); err != nil {
		return salt, newVerificationError("the spending key's status: %w", err)
	}
	c.agreedTenantSalt.Store(&salt)
	return salt, nil
}

func (k *ExtendedKey) deriveChild(path bip32.Path) (bip32.Child, error) {
	parent, err := bip32.NewExtendedKey(k.Key.PublicKey, k.ChainCode)
	if err != nil {
		return bip32.Child{}, err
	}
	return parent.DeriveChild(path)
}

// DerivePublicKey returns the compressed key at a non-hardened path, such as "m/0/5".
func (k *ExtendedKey) DerivePublicKey(path string) (Hex, error) {
	parsed, err := bip32.ParsePath(path)
	if err != nil {
		return nil, newArgumentError(err)
	}
	child, err := k.deriveChild(parsed)
	if err != nil {
		return nil, newArgumentError(err)
	}
	return child.PublicKey, nil
}

// DeriveAddress is Key.DeriveNetworkAddress for the key at path.
func (k *ExtendedKey) DeriveAddress(path, chain, network string) (_ string, err error) {
	child := *k.Key
	if child.PublicKey, err = k.DerivePublicKey(path); err != nil {
		return "", err
	}
	return child.DeriveNetworkAddress(chain, network)
}
