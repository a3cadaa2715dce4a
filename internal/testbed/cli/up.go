package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newUpCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "up BUNDLE SCENARIO",
		Short: "Run all nodes of one machine, with a scenario's adversaries",
		Long: `Replaces "keyforge up". Every machine derives the same cheaters from the genesis and the scenario's
seed, without communication. start_s and end_s count from the start of this command.
The cheaters' events are in BUNDLE/testbed/events.jsonl.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			parsed, err := readRemoteScenario(arguments[1])
			if err != nil {
				return err
			}
			bundle, err := cluster.OpenBundle(arguments[0])
			if err != nil {
				return err
			}
			defer bundle.Close()
			supervisor, err := newBundleSupervisor(bundle, parsed)
			if err != nil {
				return err
			}
			if err = supervisor.StartAll(cmd.Context()); err == nil {
				var watcher sync.WaitGroup
				watcher.Go(func() { supervisor.WatchAll(cmd.Context(), true, func(err error) { cmd.PrintErrln(err) }) })
				if err := supervisor.WaitUntilReady(cmd.Context(), bundle.Nodes); err != nil {
					cmd.PrintErrln(err)
				} else {
					fmt.Fprintln(cmd.OutOrStdout(), "ready:", len(bundle.Nodes), "nodes")
				}
				watcher.Wait()
			}
			return errors.Join(err, supervisor.StopAll())
		},
	}
}

// newBundleSupervisor writes the cheat plan, and returns a supervisor that starts the cheaters as adversaries.
func newBundleSupervisor(bundle *cluster.Cluster, s *scenario.Scenario) (*cluster.Supervisor, error) {
	programs, err := localcluster.FindPrograms()
	if err != nil {
		return nil, err
	}
	var operators, coordinators, referees []string
	for _, admission := range bundle.Genesis.Operators {
		operators = append(operators, admission.Name)
	}
	for _, party := range bundle.Genesis.Coordinators {
		coordinators = append(coordinators, party.Name)
	}
	for _, party := range bundle.Genesis.Referees {
		referees = append(referees, party.Name)
	}
	if index := slices.IndexFunc(s.Adversaries, func(a scenario.Adversary) bool { return a.Referees > 0 }); index >= 0 {
		return nil, command.NewUsageError(`adversaries[%d] is a lying replica, which only "run" can start`, index)
	}
	plan, adversaries, err := s.PlanCheats(operators, coordinators, referees)
	if err != nil {
		return nil, command.WithExitStatus(command.ExitUsage, err)
	}
	plan.StartTime = time.Now()
	planDirectory := filepath.Join(bundle.Directory, "testbed")
	supervisor := cluster.NewSupervisor(bundle, programs.Keyforge)
	supervisor.PrepareCommand = func(node *cluster.Node, process *exec.Cmd) {
		if adversaries[node.Name] {
			process.Path, process.Args = programs.Testbed, programs.GetAdversaryCommand(node, planDirectory)
		}
	}
	return supervisor, errors.Join(os.MkdirAll(planDirectory, 0o700), cheat.WritePlan(planDirectory, &plan))
}

// readRemoteScenario refuses what needs control of all machines, or the event logs of all cheaters.
func readRemoteScenario(path string) (*scenario.Scenario, error) {
	parsed, err := readScenario(path)
	if err != nil {
		return nil, err
	}
	isProvable := func(adversary scenario.Adversary) bool { return adversary.Behavior.IsProvable() }
	if len(parsed.ListFaults()) > 0 || slices.ContainsFunc(parsed.Adversaries, isProvable) {
		return nil, command.NewUsageError(`%s has faults or provable behaviors, which only "run" can inject`, path)
	}
	return parsed, nil
}
