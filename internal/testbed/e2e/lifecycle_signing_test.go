//go:build linux

package e2e

import (
	"crypto"
	"fmt"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// requireSignature has the current holders sign, and verifies the signature under the public key of issued.
func (l *lifecycle) requireSignature(issued *client.Key, credential crypto.Signer) {
	l.Helper()
	message := []byte(issued.VaultID)
	signed, err := l.Administrator.Sign(l.ctx, issued.VaultID, message, credential, client.SignOptions{})
	requireNoError(l.T, err)
	g := protocoltest.Require(group.Get(protocoltest.Require(group.ParseID(issued.Curve))))
	if !frost.VerifySignature(g, issued.PublicKey[len(issued.PublicKey)-32:], message, signed.Signature) {
		l.Fatalf("the signature of %s is invalid under its issued public key", issued.VaultID)
	}
}

func (l *lifecycle) waitForProvenHolders(key *client.Key, minHolderCount uint32) {
	l.Helper()
	l.waitUntil(func() error {
		result, err := l.Administrator.CheckKey(l.ctx, key.VaultID)
		if err == nil && result.GetProvedCount() < minHolderCount {
			return fmt.Errorf("%s has %d proven holders, expected %d", key.VaultID, result.GetProvedCount(), minHolderCount)
		}
		return err
	})
}
