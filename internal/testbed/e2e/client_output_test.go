//go:build linux

package e2e

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestKeyCommandsPrintOneJSONLineAndWarnAboutAnUnreadSpendingKey(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	profilePath := c.GetProfilePath()
	runCommand := func(arguments ...string) (stdout, stderr string) {
		var output, diagnostics strings.Builder
		command := exec.CommandContext(ctx, programs.Keyforge, append(arguments, "--profile", profilePath)...)
		command.Stdout, command.Stderr = &output, &diagnostics
		if err := command.Run(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, &diagnostics)
		}
		return output.String(), diagnostics.String()
	}
	runCommand("key", "create", "vault", "--curve", "ed25519")
	if file, _ := runCommand("key", "export", "vault", "--json"); !json.Valid([]byte(file)) ||
		strings.Index(file, "\n") != len(file)-1 {
		t.Errorf("the key file has %d lines, expected one JSON object on one line", strings.Count(file, "\n"))
	}

	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, c.KillNodes(referees[1:2]))
	waitForOutput(t, ctx, c, "referee-2 is unreachable", "status")
	var profile config.Profile
	requireNoError(t, config.DecodeFile(profilePath, &profile))
	profile.Endpoints, profilePath = profile.Endpoints[:2], profilePath+".two-endpoints"
	requireNoError(t, config.WriteFile(profilePath, profile))
	address, warning := runCommand("key", "address", "vault", "--chain", "solana")
	if address == "" || !strings.Contains(warning, "warning: could not check") {
		t.Errorf("the address is %q, and the warning %q", address, warning)
	}
}
