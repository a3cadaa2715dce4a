//go:build linux

package compatibility

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func (f *fixture) requireRefusal(expectedText string, arguments ...string) {
	f.Helper()
	if _, err := f.runKeyforge(arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		f.Fatalf("the error of keyforge %s is %.300v, expected %q", arguments[0], err, expectedText)
	}
}

func listSignArguments(key client.Key, spendingKeyFile string) []string {
	return []string{"sign", key.VaultID, "--message", "0102", "--spending-key", spendingKeyFile, "--json"}
}

func (f *fixture) requireSignature(key client.Key, spendingKeyFile string, flags ...string) {
	f.Helper()
	output := f.requireOutput(append(listSignArguments(key, spendingKeyFile), flags...)...)
	signed := decodeJSON[client.Signature](f, output).Signature
	if message := []byte{1, 2}; key.Curve == client.Ed25519 && !ed25519.Verify([]byte(key.PublicKey), message, signed) ||
		key.Curve == client.Secp256k1 && !frost.VerifySignature(group.Secp256k1Group, key.PublicKey[1:], message, signed) {
		f.Fatalf("the signature of vault %s is invalid", key.VaultID)
	}
}

func TestReleasedKeysSignAfterTheEnrollmentDelay(t *testing.T) {
	t.Setenv("KEYFORGE_ENROLLMENT_DELAY", "1s")
	f := openFixture(t, currentBuild, extractArchive)
	// The return of absentOperator would eject a dealer, and so reshare the keys.
	f.startReadyNodes(currentBuild, slices.DeleteFunc(f.listActiveNodes(), isAbsentOperator)...)
	f.requireOutput("spending-key", "create", "first.pem")
	f.requireRefusal("needs protocol version 3", "spending-key", "enroll", "first.pem")
	f.selectProtocolVersion(latestVersion)
	f.requireOutput("spending-key", "enroll", "first.pem")
	keys := decodeLines[client.Key](f, f.requireOutput("key", "list", "--json"))
	f.waitForOutput(listSignArguments(keys[0], "first.pem")...)
	archivedKeys, archivedCount := string(f.readFile(keysName)), 0
	for _, key := range keys {
		f.requireSignature(key, "first.pem")
		if current := decodeJSON[client.Key](f, f.requireOutput("key", "get", key.VaultID, "--json")); strings.Contains(
			archivedKeys, current.SessionID) {
			archivedCount++
		}
	}
	t.Logf("%d of %d keys signed with their archived shares", archivedCount, len(keys))
	if archivedCount == 0 {
		t.Fatal("a repair had replaced every archived generation")
	}

	key := decodeJSON[client.Key](f, f.requireOutput("key", "create", "new", "--json"))
	f.requireOutput("spending-key", "create", "second.pem", "--algorithm", "p256")
	f.requireRefusal("exists", "spending-key", "create", "second.pem")
	f.requireRefusal("--recovery-key", "spending-key", "enroll", "second.pem", "--spending-key", "first.pem")
	f.requireOutput("spending-key", "enroll", "second.pem", "--recovery-key", "first.pem.recovery")
	f.requireRefusal("not the current spending key", listSignArguments(key, "first.pem")...)
	f.requireSignature(key, "second.pem")
	f.requireRefusal("needs a secp256k1 key", append(listSignArguments(key, "second.pem"), "--taproot")...)
	f.requireRefusal("16385 bytes", append(listSignArguments(key, "second.pem"), "--message",
		strings.Repeat("00", 16385))...)

	holder := f.getNode(slices.DeleteFunc(key.Committee, isAbsentOperator)[0])
	exportArguments := []string{"share", "export", key.PublicKey.String(), "--config", holder.Config}
	f.requireRefusal("authorize-export", exportArguments...)
	f.requireRefusal("--recovery-key", "spending-key", "authorize-export", key.VaultID, "--spending-key", "second.pem")
	f.requireOutput("spending-key", "authorize-export", key.VaultID, "--recovery-key", "first.pem.recovery")
	f.requireOutput(exportArguments...)
	f.verifyLedger()
}
