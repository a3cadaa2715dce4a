package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestValuesThatAreNoPathsMayResembleURLs(t *testing.T) {
	for path, argument := range map[string]string{"operator run": "--source-host=fd00::5",
		"referee run": "--listen=localhost:7400", "status": "--endpoint=[::1]:7400", "admin set-address": "referee:7400",
		"key create": "--ignore-columns=Note: internal,$ balance"} {
		if status, stderr := executeWithoutEffect(t, strings.Fields(path), argument); status != command.ExitSuccess {
			t.Errorf("%s %s exited with %d, expected 0: %s", path, argument, status, stderr)
		}
	}
}

func TestEveryCommandRefusesURLsExceptAsVaultIDsAndArchives(t *testing.T) {
	const url = "s3://backups.invalid/keyforge"
	var accepted, refused []string
	classifyValue := func(path []string, name, argument string) {
		name = strings.Join(path, " ") + " " + name
		switch status, stderr := executeWithoutEffect(t, path, argument); {
		case status == command.ExitSuccess:
			accepted = append(accepted, name)
		case status == command.ExitUsage && strings.Contains(stderr, `starts with "s3:" like a URL`):
			refused = append(refused, name)
		default:
			t.Errorf("%s exited with %d, expected 0 or the refusal of a URL: %s", name, status, stderr)
		}
	}
	visitCommands(newRootCommand(), func(cmd *cobra.Command) {
		path := strings.Fields(cmd.CommandPath())[1:]
		if !cmd.Runnable() {
			return
		}
		classifyValue(path, "ARGUMENT", url)
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			// Package config checks the settings, once it has combined the file, the environment and the flags.
			if _, isSetting := flag.Value.(*config.Flag); !isSetting && strings.HasPrefix(flag.Value.Type(), "string") {
				classifyValue(path, "--"+flag.Name, "--"+flag.Name+"="+url)
			}
		})
	})
	for _, name := range []string{"referee backup --replay-directory", "spending-key create ARGUMENT",
		"sign --spending-key", "operator backup ARGUMENT", "operator restore ARGUMENT",
		"init --administrator-key", "key create --file"} {
		if !slices.Contains(refused, name) {
			t.Errorf("%s did not refuse a URL", name)
		}
	}
	for _, name := range []string{"key create ARGUMENT", "sign ARGUMENT", "key list --after", "session get --vault",
		"referee backup --output", "referee restore ARGUMENT", "referee verify-backup ARGUMENT"} {
		if !slices.Contains(accepted, name) {
			t.Errorf("%s refused a vault ID or an archive that is a URL", name)
		}
	}
	status, _ := executeWithoutEffect(t, []string{"referee", "backup"}, "--output=gs://b")
	if status != command.ExitUsage {
		t.Errorf("an archive at another URL exited with %d, expected a usage error", status)
	}
}
