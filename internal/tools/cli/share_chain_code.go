package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const maxDescriptorFileSize = 1 << 20

var extendedKeyPattern = regexp.MustCompile(`\b[xt]pub\w{107}\b`)

// readDescriptorFile returns the first extended public key in a file.
func readDescriptorFile(path string) (*bip32.ExtendedKey, error) {
	content, err := fileio.ReadFile(path, maxDescriptorFileSize)
	if err != nil {
		return nil, err
	}
	key, err := bip32.ParseExtendedKey(extendedKeyPattern.FindString(string(fileio.DecodeText(content))))
	if err != nil {
		return nil, fmt.Errorf("%s is not an output of `keyforge key descriptor`: %w", path, err)
	}
	return key, nil
}

// rescueProfile reads what a tenant's profile knows of the key that `share combine` rescues.
type rescueProfile struct {
	connection *client.Client
	timeout    time.Duration
	publicKey  []byte
	// key and keyErr are the result of findKey, which asks the referee only once.
	key    *client.Key
	keyErr error
}

// openRescueProfile returns nil if the command has no profile.
func openRescueProfile(flags *clientFlags, publicKey []byte) (*rescueProfile, error) {
	path := cmp.Or(flags.profile, os.Getenv(profileVariable))
	if path == "" {
		return nil, nil
	}
	connection, err := client.Open(path)
	if err != nil {
		return nil, err
	}
	return &rescueProfile{connection: connection, timeout: flags.timeout, publicKey: publicKey}, nil
}

// findKey fails for another tenant's key. The referee may also be lost, or lack the key after a recovery.
func (p *rescueProfile) findKey(ctx context.Context) (*client.Key, error) {
	if p.key == nil && p.keyErr == nil {
		ctx, cancel := context.WithTimeout(ctx, p.timeout)
		defer cancel()
		p.key, p.keyErr = p.connection.FindKey(ctx, p.publicKey)
	}
	return p.key, p.keyErr
}

func (p *rescueProfile) setChainCode(ctx context.Context, file *privateKeyFile, vaultID string) error {
	extended, isVerified, err := p.deriveExtendedKey(ctx, vaultID, file.Pin)
	if err != nil {
		return err
	}
	file.extended, err = bip32.NewExtendedKey(p.publicKey, extended.ChainCode)
	file.isChainCodeUnverified = err == nil && !isVerified
	return err
}

// deriveExtendedKey derives the chain code from the tenant's salt and the vault's ID. Any pair of those yields one, so
// isVerified is set only if pin or the referee confirms the pair. vaultID may be empty, and pin zero.
func (p *rescueProfile) deriveExtendedKey(
	ctx context.Context, vaultID string, pin protocol.Digest,
) (_ *client.ExtendedKey, isVerified bool, _ error) {
	claimed := &client.Key{VaultID: vaultID, Curve: client.Secp256k1, PublicKey: p.publicKey}
	isPinned := pin != protocol.Digest{}
	var pinErr error
	if isPinned {
		var extended *client.ExtendedKey
		if extended, pinErr = p.connection.ExtendPinnedKey(claimed, pin[:]); pinErr == nil {
			return extended, true, nil
		}
	}
	key, err := p.findKey(ctx)
	switch isVerified = err == nil; {
	case isVerified:
	case vaultID == "":
		return nil, false, errors.New("the referee has not returned the vault's ID; pass that in --vault")
	case isPinned:
		return nil, false, fmt.Errorf("%w, and the referee has not returned the key: %w", pinErr, err)
	default:
		key = claimed
	}
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	extended, err := p.connection.ExtendKey(ctx, key)
	return extended, isVerified, err
}
