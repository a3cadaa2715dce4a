//go:build linux

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestVerdictFollowSurvivesRefereeRestartAndResumes(t *testing.T) {
	acquireClusterSlot(t)
	ctx, s := newTestContext(t), scenario.NewDefault()
	adversary := scenario.Adversary{Behavior: cheat.InvalidShare, Operators: 1, Start: 3600}
	s.Cluster.Operators, s.Adversaries = 33, []scenario.Adversary{adversary, adversary}
	c, err := localcluster.Start(ctx, s, newClusterOptions(t))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, c.Stop()) })

	var verdicts []client.Verdict
	ejectNextCheater := func() {
		count := len(verdicts)
		requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) {
			plan.StartTime, plan.Groups[count].StartSeconds = time.Now(), 0
		}))
		for number := 0; len(verdicts) == count; number++ {
			_, err := c.Administrator.CreateKey(ctx, fmt.Sprint("vault-", count, "-", number), client.CreateOptions{})
			requireNoError(t, err)
			verdicts = nil
			for verdict, err := range c.Administrator.ListVerdicts(ctx, 0) {
				requireNoError(t, err)
				verdicts = append(verdicts, verdict)
			}
		}
	}
	// requireOutput reads the expected verdicts, sends SIGINT, and requires exit status 0 without further output.
	startFollower := func(afterIndex uint64) (requireOutput func(expected []client.Verdict)) {
		process := exec.CommandContext(ctx, programs.Keyforge, "verdict", "list", "--follow", "--json", "--after",
			fmt.Sprint(afterIndex), "--profile", c.GetProfilePath())
		output, err := process.StdoutPipe()
		requireNoError(t, errors.Join(err, process.Start()))
		return func(expected []client.Verdict) {
			decoder, received := json.NewDecoder(output), make([]client.Verdict, len(expected))
			for index := range received {
				requireNoError(t, decoder.Decode(&received[index]))
			}
			requireNoError(t, process.Process.Signal(os.Interrupt))
			isEqual := slices.EqualFunc(received, expected, func(a, b client.Verdict) bool {
				return a.LedgerIndex == b.LedgerIndex && a.Operator == b.Operator
			})
			if err := decoder.Decode(new(client.Verdict)); !isEqual || !errors.Is(err, io.EOF) {
				t.Errorf("--after %d printed %v and then %v, expected %v and EOF", afterIndex, received, err, expected)
			}
			requireNoError(t, process.Wait())
		}
	}

	requireContinuousOutput := startFollower(0)
	ejectNextCheater()
	requireResumedOutput := startFollower(verdicts[0].LedgerIndex)
	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, errors.Join(c.KillNodes(referees), c.RestartNodes(referees)))
	ejectNextCheater()
	requireContinuousOutput(verdicts)
	requireResumedOutput(verdicts[1:])
}
