package client

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// isPrintedWithoutMethods reports whether fmt prints key in any of the cases in which it calls no method of value.
func isPrintedWithoutMethods(value any, key ed25519.PrivateKey) bool {
	output := formatWithVerbs(value, "pw") + formatWithVerbs(struct{ value any }{value}, "vsd")
	return strings.Contains(output, strings.Trim(fmt.Sprintf("%d", key[:6]), "[]"))
}

func TestLoadedProfileNeverPrintsItsPrivateKey(t *testing.T) {
	t.Chdir(t.TempDir())
	credentials := protocoltest.Require(identity.CreateClientCredentials("tenant", "tenant.crt", "tenant.key"))
	const profile = "genesis = 'genesis.json'\ncertificate = 'tenant.crt'\nprivate_key = 'tenant.key'\n" +
		"endpoints = ['127.0.0.1:1']\n"
	requireErrorText(t, errors.Join(os.WriteFile("genesis.json", []byte("{}"), 0o600),
		os.WriteFile("client.toml", []byte(profile), 0o600)), "")
	settings := protocoltest.Require(LoadProfile("client.toml"))
	if isPrintedWithoutMethods(settings, credentials.Certificate.PrivateKey.(ed25519.PrivateKey)) {
		t.Error("fmt prints the private key of a loaded Config")
	}
}

func TestAssignedPrivateKeysAreNeverPrinted(t *testing.T) {
	if !isPrintedWithoutMethods(tls.Certificate{PrivateKey: stubVaultKey}, stubVaultKey) {
		t.Fatal("isPrintedWithoutMethods misses a raw key")
	}
	for name, value := range map[string]any{
		"SpendingKey": Enrollment{SpendingKey: NewPrivateKey(stubVaultKey)},
		"CurrentKey":  &Enrollment{CurrentKey: NewPrivateKey(stubVaultKey)},
		"Certificate": Config{Certificate: NewCertificate(tls.Certificate{PrivateKey: stubVaultKey})},
	} {
		if isPrintedWithoutMethods(value, stubVaultKey) {
			t.Errorf("fmt prints the private key in %s", name)
		}
	}
}
