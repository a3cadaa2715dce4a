package client

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestConfigAndCredentialsPrintNoPrivateKey(t *testing.T) {
	credentials := protocoltest.Require(identity.NewClientCredentials("tenant", protocoltest.NewKey("tenant")))
	settings := Config{Endpoints: []string{"127.0.0.1:1"}, Certificate: NewCertificate(credentials.Certificate)}
	var output strings.Builder
	for _, value := range []any{settings, &settings, credentials, *credentials} {
		fmt.Fprintf(&output, "%v %+v %#v %s %x", value, value, value, value, value)
		slog.New(slog.NewTextHandler(&output, nil)).Info("", "value", value)
		slog.New(slog.NewJSONHandler(&output, nil)).Info("", "value", value)
	}
	seed := credentials.Key.GetSeed()
	prefix := seed[:6]
	for _, encoded := range []string{strings.Trim(fmt.Sprintf("%d", prefix), "[]"),
		strings.Trim(fmt.Sprintf("%#v", prefix)[6:], "{}"),
		string(prefix), hex.EncodeToString(prefix), base64.StdEncoding.EncodeToString(prefix)} {
		if strings.Contains(output.String(), encoded) {
			t.Errorf("the output contains the private key as %q", encoded)
		}
	}
	if !strings.Contains(output.String(), settings.Endpoints[0]) {
		t.Error("the output lacks the endpoints")
	}
}

func TestEndpointIndexOutOfRangeIsAnInvalidArgument(t *testing.T) {
	client, _ := startStubReplicas(t, "")
	for _, index := range []int{-1, client.GetEndpointCount()} {
		_, err := client.GetReplicaStatus(t.Context(), index)
		if !errors.Is(err, ErrInvalidArgument) || !errors.Is(client.RecoverReplica(t.Context(), index, nil),
			ErrInvalidArgument) {
			t.Errorf("endpoint index %d returned %v, expected ErrInvalidArgument from both methods", index, err)
		}
	}
}
