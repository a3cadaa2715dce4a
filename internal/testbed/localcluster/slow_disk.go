package localcluster

import (
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slowdisk"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// SyncLauncherCommand is the subcommand of the testbed that calls slowdisk.ExecuteProgram with its arguments.
const SyncLauncherCommand = "intercept-syncs"

// createSlowDisks covers only the roles that a slow-disk fault can select, because interception slows every sync.
func (c *Cluster) createSlowDisks(s *scenario.Scenario) error {
	c.slowDisks = make(map[string]*slowdisk.Disk)
	var roles []cluster.Role
	for _, fault := range s.ListFaults() {
		if fault.Action == scenario.SlowDisk {
			roles = append(roles, RolesByTarget[fault.Target]...)
		}
	}
	for _, node := range c.Nodes {
		if slices.Contains(roles, node.Role) {
			disk, err := slowdisk.NewDisk()
			if err != nil {
				return err
			}
			c.slowDisks[node.Name] = disk
		}
	}
	return nil
}

func (c *Cluster) interceptSyncs(node *cluster.Node, command *exec.Cmd) {
	if disk := c.slowDisks[node.Name]; disk != nil {
		command.Args = append([]string{c.options.Programs.Testbed, SyncLauncherCommand}, command.Args...)
		command.ExtraFiles = []*os.File{disk.LauncherSocket}
	}
}

// DelaySyncs delays each sync of node until remove is called. The scenario must have a slow-disk fault for its role.
func (c *Cluster) DelaySyncs(node *cluster.Node, delay time.Duration) (remove func()) {
	return c.slowDisks[node.Name].AddDelay(delay)
}
