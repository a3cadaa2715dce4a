//go:build linux

package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestRecoverRefusesRolledBackDisksAsIntact(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	referees := c.ListNodes(cluster.RoleReferee)
	named := referees[:3]
	requireNoError(t, c.KillNodes(referees))
	for _, node := range named {
		requireNoError(t, c.SaveOldDisk(node))
	}
	requireNoError(t, c.RestartNodes(referees))
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	// The holders prove possession only once they have stored the key's outcome.
	waitForOutput(t, ctx, c, "31 of 31 holders", "key", "check", "vault")

	requireNoError(t, c.KillNodes(referees))
	for _, node := range named {
		requireNoError(t, c.ReplaceDisk(node, scenario.Old))
	}
	requireNoError(t, c.RestartNodes(named))
	for endpoint := range named {
		for _, err := c.Administrator.GetReplicaStatus(ctx, endpoint); err != nil; {
			requireNoError(t, ctx.Err())
			time.Sleep(100 * time.Millisecond)
			_, err = c.Administrator.GetReplicaStatus(ctx, endpoint)
		}
	}
	for _, override := range []string{"--accept-loss=false", "--accept-loss"} {
		output, err := runProgram(ctx, programs.Keyforge, "referee", "recover", "--profile", c.GetProfilePath(), override,
			"--intact", named[0].Name+","+named[1].Name+","+named[2].Name)
		if err == nil || !strings.Contains(err.Error(), "a named disk has lost writes") ||
			!strings.Contains(string(output), key.PublicKey.String()) {
			t.Fatalf("%s printed %q with error %v, expected a refusal that lists the key", override, output, err)
		}
	}
	requireNoError(t, c.RestartNodes(referees[3:]))
	requireServiceResumes(t, ctx, c, key)
}
