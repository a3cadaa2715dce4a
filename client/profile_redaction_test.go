package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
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

func TestKnownIssueAssignedPrivateKeyIsPrinted(t *testing.T) {
	knownissue.Bug{Name: "assigned-private-key-is-printed"}.ExpectFailure(t, func() error {
		if isPrintedWithoutMethods(Enrollment{SpendingKey: stubVaultKey}, stubVaultKey) {
			return errors.New("fmt prints the private key that the caller has assigned to Enrollment.SpendingKey")
		}
		return nil
	})
}
