package cli

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func visitCommands(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		visitCommands(child, visit)
	}
}

// executeWithoutEffect replaces the action of the command at path, and removes its requirements on other arguments.
func executeWithoutEffect(t *testing.T, path []string, arguments ...string) (status int, stderr string) {
	root := newRootCommand()
	cmd, _, err := root.Find(path)
	if err != nil {
		t.Fatal(err)
	}
	cmd.Args, cmd.RunE = cobra.ArbitraryArgs, func(*cobra.Command, []string) error { return nil }
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		for name := range flag.Annotations {
			if strings.HasPrefix(name, "cobra_annotation") {
				delete(flag.Annotations, name)
			}
		}
	})
	var output bytes.Buffer
	status = command.Execute(t.Context(), root, slices.Concat(path, arguments), io.Discard, &output)
	return status, output.String()
}

func TestEveryCommandRefusesEmptyValues(t *testing.T) {
	var refusedFlags []string
	visitCommands(newRootCommand(), func(cmd *cobra.Command) {
		path := strings.Fields(cmd.CommandPath())[1:]
		if !cmd.Runnable() {
			return
		}
		if status, stderr := executeWithoutEffect(t, path, ""); status != command.ExitUsage {
			t.Errorf("%s with an empty argument exited with %d, expected 2: %s", path, status, stderr)
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			name := strings.Join(path, " ") + " --" + flag.Name
			if _, isSetting := flag.Value.(*config.Flag); isSetting {
				return
			}
			expectedStatus := command.ExitUsage
			if name == "key list --after" {
				expectedStatus = command.ExitSuccess
			}
			for _, value := range []string{"", " "} {
				status, stderr := executeWithoutEffect(t, path, "--"+flag.Name+"="+value)
				if status != expectedStatus || status != command.ExitSuccess && !strings.Contains(stderr, "--"+flag.Name) {
					t.Errorf("%s=%q exited with %d, expected %d: %s", name, value, status, expectedStatus, stderr)
				}
			}
			refusedFlags = append(refusedFlags, name)
		})
	})
	for _, name := range []string{"admin revoke-tenant --certificate", "sign --merkle-root"} {
		if !slices.Contains(refusedFlags, name) {
			t.Errorf("%s was not tested", name)
		}
	}
}

func TestEmptyFlagClearsADaemonSetting(t *testing.T) {
	if status, stderr := executeWithoutEffect(t, []string{"operator", "run"}, "--telemetry-listen", ""); status != 0 {
		t.Errorf("the exit status is %d, expected 0: %s", status, stderr)
	}
}

func TestOnlyAMessageMayHaveZeroBytes(t *testing.T) {
	if _, err := parseHexFlag("merkle-root", "0x"); err == nil {
		t.Error("--merkle-root 0x was accepted")
	}
	if _, err := parseHexFlag("message", "0x"); err != nil {
		t.Error(err)
	}
}
