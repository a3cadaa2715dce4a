//go:build linux

package compatibility

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func (f *fixture) requireRefusal(expectedText string, arguments ...string) {
	f.Helper()
	if _, err := f.runKeyforge(arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		f.Fatalf("the error of keyforge %s is %.1000v, expected %q", arguments[0], err, expectedText)
	}
}

var signedDigest = [client.DigestSize]byte{1, 2}

func listSignArguments(key client.Key, spendingKeyFile string) []string {
	if key.Scheme == client.ECDSA {
		return []string{"sign", key.VaultID, "--digest", hex.EncodeToString(signedDigest[:]), "--spending-key",
			spendingKeyFile, "--json"}
	}
	return []string{"sign", key.VaultID, "--message", "0102", "--spending-key", spendingKeyFile, "--json"}
}

func (f *fixture) requireSignature(key client.Key, spendingKeyFile string, flags ...string) {
	f.Helper()
	output := f.requireOutput(append(listSignArguments(key, spendingKeyFile), flags...)...)
	result := decodeJSON[client.Signature](f, output)
	signed := result.Signature
	if key.Scheme == client.ECDSA {
		f.requireNoError(dkls.VerifySignature(key.PublicKey, signedDigest,
			dkls.Signature{Value: [64]byte(signed), RecoveryID: result.RecoveryID}))
		return
	}
	if message := []byte{1, 2}; key.Curve == client.Ed25519 && !ed25519.Verify([]byte(key.PublicKey), message, signed) ||
		key.Curve == client.Secp256k1 && !frost.VerifySignature(group.Secp256k1Group, key.PublicKey[1:], message, signed) {
		f.Fatalf("the signature of vault %s is invalid", key.VaultID)
	}
}

// tenant is one of the two tenants of a stored cluster.
type tenant struct{ name, profile, spendingKey, recoveryKey string }

var tenants = []tenant{
	{"admin", cluster.ProfileFileName, spendingKeyName, recoveryKeyName},
	{"tenant-1", tenantProfileName, tenantSpendingKeyName, replacedSpendingKeyName + ".recovery"},
}

// forEachKey calls visit with every key of both tenants that is not closed. It requires that closed ones do not sign.
func (f *fixture) forEachKey(visit func(tenant, client.Key)) {
	f.Helper()
	for _, owner := range tenants {
		for _, key := range decodeLines[client.Key](f, f.requireOutput("key", "list", "--json", "--profile", owner.profile)) {
			if strings.HasPrefix(key.VaultID, closedVault) {
				f.requireRefusal("closed", listSignArguments(key, owner.spendingKey)...)
			} else {
				visit(owner, key)
			}
		}
	}
}

func (f *fixture) signWithAllKeys() {
	f.Helper()
	f.forEachKey(func(owner tenant, key client.Key) {
		f.requireSignature(key, owner.spendingKey, "--profile", owner.profile)
		if owner.profile == tenantProfileName && f.hasFile(replacedSpendingKeyName) {
			f.requireRefusal("is not the current",
				append(listSignArguments(key, replacedSpendingKeyName), "--profile", owner.profile)...)
		}
	})
}

// enrollCredentials gives each tenant a spending key and a credential chain, unless it has both.
func (f *fixture) enrollCredentials() {
	f.Helper()
	if f.hasFile(recoveryKeyName) {
		return
	}
	for _, owner := range tenants {
		if !f.hasFile(owner.spendingKey) {
			f.requireOutput("spending-key", "create", owner.spendingKey)
		}
		f.requireOutput("spending-key", "enroll", owner.spendingKey, "--profile", owner.profile)
	}
	for _, owner := range tenants {
		f.waitUntil("the credential chain starts", func() bool {
			return strings.Contains(string(f.requireOutput("spending-key", "status", "--profile", owner.profile)), "\nrecovery ")
		})
	}
}

func TestUnpinnedKeysArePinnedByARotationAfterTheUpgrade(t *testing.T) {
	f := version3Cluster.openCopy(t)
	f.upgradeCluster()
	if status := string(f.requireOutput("status")); !strings.Contains(status, "of the keys are unpinned") {
		t.Errorf("the status does not count unpinned keys:\n%s", status)
	}
	f.enrollCredentials()
	f.requireOutput("admin", "rotate-pool")
	f.waitUntil("every open key is pinned", func() bool {
		return !slices.ContainsFunc(decodeLines[client.Key](f, f.listKeys()), func(key client.Key) bool {
			return !key.Pinned && key.VaultID != closedVault
		})
	})
	f.signWithAllKeys()
	f.writeFile("pinned.json", f.requireOutput("key", "export", "absent-ed25519"))
	if report := string(f.verifyExport("key", "pinned.json")); !strings.Contains(report, `"recovery_key"`) {
		t.Errorf("the checker reports no pin: %s", report)
	}
	// The previous release recorded the first enrollment and the first signatures.
	events := decodeLines[client.AuditEvent](f, f.listAuditEvents())
	if events[0].Kind != client.EventEnrollment || events[1].Kind != client.EventSign {
		t.Errorf("the listing starts with kinds %s and %s, expected an enrollment and a signature", events[0].Kind,
			events[1].Kind)
	}
}

func TestReleasedKeysSignAfterTheEnrollmentDelay(t *testing.T) {
	f := version2Cluster.openCopy(t)
	// The return of absentOperator would eject a dealer, and so reshare the keys.
	f.startNodes(currentBuild, slices.DeleteFunc(f.listActiveNodes(), isAbsentOperator)...)
	f.requireOutput("spending-key", "create", "first.pem")
	f.selectLatestVersion()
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
