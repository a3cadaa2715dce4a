package client

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// formatWithVerbs prints value with each of verbs and each flag, and through both handlers of slog.
func formatWithVerbs(value any, verbs string) string {
	var output strings.Builder
	for _, verb := range verbs {
		for _, flag := range []string{"", "+", "#"} {
			fmt.Fprintf(&output, "%"+flag+string(verb), value)
		}
	}
	slog.New(slog.NewTextHandler(&output, nil)).Info("", "value", value)
	slog.New(slog.NewJSONHandler(&output, nil)).Info("", "value", value)
	return output.String()
}

func TestNoExportedTypePrintsAPrivateKey(t *testing.T) {
	key := protocoltest.NewKey("tenant")
	credentials := protocoltest.Require(identity.NewClientCredentials("tenant", key))
	client := protocoltest.Require(New(Config{Endpoints: []string{"127.0.0.1:1"},
		Certificate: NewCertificate(credentials.Certificate),
		Genesis:     protocoltest.EncodeGenesis(protocoltest.NewCluster(31, 31, 21).Genesis)}))
	defer client.Close()
	enrollment := Enrollment{SpendingKey: NewPrivateKey(key.GetSigner()), CurrentKey: NewPrivateKey(key.GetSigner())}
	// A common mistake, which the type crypto.PublicKey does not prevent.
	enrollment.RecoveryKey = key.GetSigner()
	// fmt calls no method of an unexported field, or for %p and %w.
	type holder struct{ value any }
	const validVerbs, allVerbs = "vsdxXqbcoOUeEfFgGtT", "vsdxXqbcoOUeEfFgGtTpw"
	settings := Config{Certificate: NewCertificate(tls.Certificate{PrivateKey: key.GetSigner()})}
	outputs := map[string]string{
		"*Client":            formatWithVerbs(client, allVerbs),
		"*Client in a field": formatWithVerbs(holder{client}, allVerbs),
		"Config":             formatWithVerbs(settings, validVerbs),
		"Enrollment":         formatWithVerbs(enrollment, validVerbs),
		"*Enrollment":        formatWithVerbs(&enrollment, validVerbs),
	}
	seed := key.GetSeed()
	prefix := seed[:6]
	for name, output := range outputs {
		for _, encoded := range []string{strings.Trim(fmt.Sprintf("%d", prefix), "[]"),
			strings.Trim(fmt.Sprintf("%#v", prefix)[6:], "{}"),
			string(prefix), hex.EncodeToString(prefix), base64.StdEncoding.EncodeToString(prefix)} {
			if strings.Contains(output, encoded) {
				t.Errorf("the output for %s contains the private key as %q", name, encoded)
			}
		}
	}
}
