package telemetry

import (
	"bytes"
	"errors"
	"log/slog"
	"regexp"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestLogOmitsSecretsInEveryFormat(t *testing.T) {
	secret := [32]byte(bytes.Repeat([]byte{'z'}, 32))
	leakPattern := regexp.MustCompile(`zzz|7a7a|122.122|enp6`) // Text, hex, decimal and base64.
	for _, format := range []string{"text", "json"} {
		var output bytes.Buffer
		started, err := Start(&config.Node{Log: config.Log{Format: format}}, &output)
		if err != nil {
			t.Fatal(err)
		}
		for _, value := range []any{secret, secret[:], [][]byte{secret[:]}, identity.Secret(secret),
			protocol.EpochSecret(secret),
			struct{ unexported identity.Secret }{secret}, &struct{ Exported protocol.EpochSecret }{secret},
			map[int][32]byte{1: secret}} {
			started.Logger.With("bound", value).Info("event", "direct", value, slog.Group("group", "nested", value))
		}
		started.Logger.Info("event", "error", errors.New("cause"), "index", protocol.Index(7), "names", []string{"alice"})
		if leakPattern.Match(output.Bytes()) || !regexp.MustCompile(`INFO.*cause.*index\W+7.*alice`).Match(output.Bytes()) {
			t.Errorf("the %s log has a secret or lacks a plain value:\n%s", format, &output)
		}
	}
}
