package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestDaemonsRefuseASecretInsideTheDataDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll("data/keys", 0o700), os.Mkdir("data-keys", 0o700),
		os.WriteFile("data/keys/key.json", nil, 0o600), os.WriteFile("data-keys/key.json", nil, 0o600),
		os.Symlink("data", "data-link"), os.Symlink("data/keys/key.json", "inward.json"),
		os.Symlink("../data-keys/key.json", "data/outward.json")); err != nil {
		t.Fatal(err)
	}
	const refusal, nextError = "inside data_directory", "missing-genesis.json"
	const refereeSettings = "listen = ':0'\napi_listen = ':0'\n"
	requireOutput := func(arguments, configPath, settings, expected string) {
		t.Helper()
		content := "name = 'node'\ngenesis = 'missing-genesis.json'\nreferees = [{name = 'r', address = '127.0.0.1:1'}]\n"
		if err := os.WriteFile(configPath, []byte(content+settings), 0o600); err != nil {
			t.Fatal(err)
		}
		var output strings.Builder
		status := Run(t.Context(), strings.Fields(arguments+" --config "+configPath), &output, &output)
		if status == 0 || !strings.Contains(output.String(), expected) {
			t.Errorf("%s with %q: status %d, output %q; expected %q", arguments, settings, status, &output, expected)
		}
	}
	const operatorSettings = "coordinators = [{name = 'c', address = '127.0.0.1:1'}]\n"
	for _, c := range []struct{ keyFile, dataDirectory, expected string }{
		{"data/keys/key.json", "data", refusal},
		{"data/keys/key.json", ".", refusal},
		{"data/keys/key.json", "data-link", refusal},
		{"data-link/keys/key.json", "data", refusal},
		{"inward.json", "data", refusal},
		{"data/outward.json", "data", refusal},
		{"data-keys/key.json", "data", nextError},
		{"data-keys/key.json", "data-keys/data", nextError},
	} {
		paths := fmt.Sprintf("key_file = '%s'\ndata_directory = '%s'\n", c.keyFile, c.dataDirectory)
		requireOutput("operator run", "config.toml", paths+operatorSettings, c.expected)
		requireOutput("referee run", "config.toml", paths+refereeSettings, c.expected)
	}
	const outside = "key_file = 'data-keys/key.json'\ndata_directory = 'data'\n"
	const inside = "key_file = 'data/keys/key.json'\ndata_directory = 'data'\n"
	requireOutput("operator run --key-file data/keys/key.json", "config.toml", outside+operatorSettings, refusal)
	requireOutput("referee restore backup", "config.toml", inside+refereeSettings, refusal)
	// A daemon of an earlier release may still run with this layout, and its shares must stay exportable.
	requireOutput("operator status", "config.toml", inside+operatorSettings, "not running")
	const besideConfig = "key_file = '../data-keys/key.json'\ndata_directory = '.'\n" + refereeSettings
	requireOutput("referee run", "data/config.toml", besideConfig+"sealed_secret = '00'\n", refusal)
	requireOutput("referee run", "data/config.toml", besideConfig, nextError)
}
