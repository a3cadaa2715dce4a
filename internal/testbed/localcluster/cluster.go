// Package localcluster runs the cluster of a scenario on this machine, one process per node, and
// gives the testbed control over each process, its disk and its links.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/proxy"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slowdisk"
	"github.com/fuller-keyforge/keyforge/internal/testbed/usage"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const startTimeout = 3 * time.Minute

// Programs holds the paths of the executables.
type Programs struct {
	// Keyforge runs the honest nodes, and Testbed the cheating ones.
	Keyforge, Testbed string
}

// FindPrograms returns this executable and the keyforge beside it.
func FindPrograms() (Programs, error) {
	testbed, err := os.Executable()
	if err != nil {
		return Programs{}, fmt.Errorf("locate this executable: %w", err)
	}
	keyforge := filepath.Join(filepath.Dir(testbed), "keyforge")
	if _, err := os.Stat(keyforge); err != nil {
		return Programs{}, fmt.Errorf(`%w: build all programs into one directory with "go build -o DIR/ ./cmd/..."`, err)
	}
	return Programs{Keyforge: keyforge, Testbed: testbed}, nil
}

// Options configures Start.
type Options struct {
	Programs Programs
	// Directory receives the cluster. If it is empty, a temporary directory is used and removed by Stop.
	Directory string
	// ProfileDirectory, if set, receives the CPU and heap profiles of the referees, the coordinators
	// and some operators when they stop.
	ProfileDirectory string
	// TraceDirectory, if set, is created and receives every node's trace.
	TraceDirectory string
	// FirstPort is cluster.Spec.FirstPort.
	FirstPort int
	// Environment holds further NAME=VALUE variables for every node.
	Environment []string
	// PrepareCommand, if set, may change the arguments and the environment of each node.
	PrepareCommand func(*cluster.Node, *exec.Cmd)
}

// Cluster is a running cluster. It is safe for concurrent use.
type Cluster struct {
	*cluster.Cluster
	// Network is nil unless the scenario needs proxies.
	Network *proxy.Network
	// Administrator is a client with administrator rights.
	Administrator *client.Client

	options    Options
	supervisor *cluster.Supervisor
	// hosts maps a node's name to its loopback address behind the proxies.
	hosts map[string]netip.Addr
	// operatorPrefix precedes the command of each operator.
	operatorPrefix []string
	meter          usage.Meter
	// slowDisks maps the name of each node whose syncs are intercepted to its disk.
	slowDisks map[string]*slowdisk.Disk

	mutex sync.Mutex
	plan  cheat.Plan
	// adversaries contains the names of the nodes that run the testbed's executable.
	adversaries map[string]bool
	states      map[*cluster.Process]*processState
	duplicates  int
}

// Start creates a new cluster and returns when every node is ready.
func Start(ctx context.Context, s *scenario.Scenario, options Options) (_ *Cluster, err error) {
	c := &Cluster{options: options, hosts: make(map[string]netip.Addr),
		states: make(map[*cluster.Process]*processState)}
	directory := options.Directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "keyforge-testbed-"); err != nil {
			return nil, err
		}
	}
	c.Cluster, err = cluster.Create(directory, cluster.Spec{OperatorCount: s.Cluster.Operators,
		FailureDomainCount: s.Cluster.FailureDomains, CoordinatorCount: s.Cluster.Coordinators, TenantCount: s.Tenants.Count,
		WorkerCount: s.Cluster.Workers, FirstPort: options.FirstPort})
	if err != nil {
		if options.Directory == "" {
			err = errors.Join(err, os.RemoveAll(directory))
		}
		return nil, err
	}
	c.supervisor = cluster.NewSupervisor(c.Cluster, options.Programs.Keyforge)
	c.supervisor.PrepareCommand = c.prepareCommand
	if err := c.startNodes(ctx, s); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context, s *scenario.Scenario) (err error) {
	if err := c.confineOperators(s.Cluster.OperatorCPUFraction); err != nil {
		return err
	}
	if c.options.TraceDirectory != "" {
		if err := os.MkdirAll(c.options.TraceDirectory, 0o755); err != nil {
			return err
		}
	}
	if err := c.planCheats(s); err != nil {
		return err
	}
	if err := c.createSlowDisks(s); err != nil {
		return err
	}
	if s.NeedsProxies() {
		if err := c.startProxies(s.Cluster.RoundTrip.ToDuration()); err != nil {
			return err
		}
	}
	if c.Administrator, err = client.Open(c.GetProfilePath()); err != nil {
		return err
	}
	if err := c.supervisor.StartAll(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return c.WaitUntilReady(ctx, c.Nodes)
}

// WaitUntilReady returns once each of nodes reports that it is ready.
func (c *Cluster) WaitUntilReady(ctx context.Context, nodes []*cluster.Node) error {
	return c.supervisor.WaitUntilReady(ctx, nodes)
}

// Stop ends every process. A cluster in Options.Directory remains resumable by `keyforge dev`.
func (c *Cluster) Stop() (err error) {
	if c.Administrator != nil {
		err = c.Administrator.Close()
	}
	err = errors.Join(err, c.supervisor.StopAll(), c.supervisor.WriteManifest())
	if c.Network != nil {
		c.Network.Close()
	}
	for _, disk := range c.slowDisks {
		err = errors.Join(err, disk.Close())
	}
	c.Close()
	if c.options.Directory == "" {
		return errors.Join(err, os.RemoveAll(c.Directory))
	}
	return errors.Join(err, os.RemoveAll(c.getWorkPath(oldDisksName)), os.RemoveAll(c.getWorkPath(duplicatesName)))
}

// getWorkPath returns a path in the part of the cluster's directory that only the testbed uses.
func (c *Cluster) getWorkPath(elements ...string) string {
	return filepath.Join(c.Directory, "testbed", filepath.Join(elements...))
}

// confineOperators confines the operators to a fraction of the cores, unless that is 0.
func (c *Cluster) confineOperators(fraction float64) error {
	if fraction == 0 {
		return nil
	}
	cpus, err := usage.ListAllowedCPUs()
	if err == nil {
		c.operatorPrefix, err = BuildAffinityPrefix(cpus[:int(math.Ceil(fraction*float64(len(cpus))))])
	}
	return err
}

// BuildAffinityPrefix returns a command that confines its arguments to cpus.
func BuildAffinityPrefix(cpus []int) ([]string, error) {
	taskset, err := exec.LookPath("taskset")
	if err != nil {
		return nil, fmt.Errorf("pinning nodes to cores needs taskset from util-linux: %w", err)
	}
	var numbers []string
	for _, cpu := range cpus {
		numbers = append(numbers, strconv.Itoa(cpu))
	}
	return []string{taskset, "--cpu-list", strings.Join(numbers, ",")}, nil
}

func (c *Cluster) startProxies(roundTrip time.Duration) error {
	c.Network = proxy.NewNetwork(roundTrip)
	for index, node := range c.Nodes {
		c.hosts[node.Name] = proxy.GetHost(index)
		for _, address := range []string{node.Address, node.APIAddress} {
			if address != "" {
				if _, err := c.Network.Forward(address, c.GetHost(node)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// GetHost returns the address that identifies node in Network.
func (c *Cluster) GetHost(node *cluster.Node) netip.Addr { return c.hosts[node.Name] }

// SetEnvironment replaces Options.Environment for the nodes that start later. No node may start concurrently.
func (c *Cluster) SetEnvironment(variables ...string) { c.options.Environment = variables }

// prepareCommand changes only arguments and environment, never a file, so that the directory holds
// an ordinary cluster.
func (c *Cluster) prepareCommand(node *cluster.Node, command *exec.Cmd) {
	command.Env = append(command.Env, c.options.Environment...)
	setVariable := func(name, value string) { command.Env = append(command.Env, "KEYFORGE_"+name+"="+value) }
	if c.adversaries[node.Name] {
		command.Args = c.options.Programs.GetAdversaryCommand(node, c.getWorkPath())
	}
	if node.Role == cluster.RoleOperator {
		command.Args = append(append([]string{}, c.operatorPrefix...), command.Args...)
		// A duplicate differs from its original in these two settings.
		setVariable("DATA_DIRECTORY", node.DataDirectory)
		setVariable("TELEMETRY_LISTEN", node.TelemetryAddress)
	}
	if c.options.PrepareCommand != nil {
		c.options.PrepareCommand(node, command)
	}
	c.interceptSyncs(node, command)
	command.Path = command.Args[0]
	if c.Network != nil {
		host := c.GetHost(node).String()
		setVariable("SOURCE_HOST", host)
		for name, address := range map[string]string{"LISTEN": node.Address, "API_LISTEN": node.APIAddress} {
			if _, port, err := net.SplitHostPort(address); err == nil {
				setVariable(name, net.JoinHostPort(host, port))
			}
		}
	}
	if c.options.TraceDirectory != "" {
		setVariable("TELEMETRY_TRACE_DIRECTORY", c.options.TraceDirectory)
	}
	// Profiling costs memory and time, and a tenth of the operators is a large enough sample.
	if c.options.ProfileDirectory != "" && (node.Role != cluster.RoleOperator || strings.HasSuffix(node.Name, "0")) {
		setVariable("TELEMETRY_PROFILE_DIRECTORY", c.options.ProfileDirectory)
	}
}
