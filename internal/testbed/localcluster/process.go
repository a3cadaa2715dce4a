package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	duplicatesName      = "duplicates"
	maxConcurrentStarts = 16
)

// processState is what the testbed knows about one process. Cluster.mutex guards it.
type processState struct {
	isKilled   bool
	pauseCount int
	// metrics is the latest sample of a referee's metrics.
	metrics map[string]float64
}

// withState calls use with the node's latest process and its state, while holding the mutex.
func (c *Cluster) withState(node *cluster.Node, use func(*cluster.Process, *processState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process := c.supervisor.GetProcess(node)
	if c.states[process] == nil {
		c.states[process] = new(processState)
	}
	use(process, c.states[process])
}

// IsAlive reports whether the node has a process, which may be paused.
func (c *Cluster) IsAlive(node *cluster.Node) bool { return c.supervisor.GetProcess(node).IsRunning() }

// KillNodes sends SIGKILL to all nodes before it waits for any of them.
func (c *Cluster) KillNodes(nodes []*cluster.Node) (err error) {
	c.sampleNodes(nodes)
	var processes []*cluster.Process
	for _, node := range nodes {
		c.withState(node, func(process *cluster.Process, state *processState) {
			state.isKilled = state.isKilled || process.IsRunning()
			err, processes = errors.Join(err, process.Signal(syscall.SIGKILL)), append(processes, process)
		})
	}
	for _, process := range processes {
		err = errors.Join(err, process.Kill())
	}
	return err
}

// RestartNodes starts killed nodes.
func (c *Cluster) RestartNodes(nodes []*cluster.Node) error {
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentStarts)
	for _, node := range nodes {
		workers.Go(func() error {
			_, err := c.supervisor.Start(node)
			return err
		})
	}
	return workers.Wait()
}

// PauseNode stops the node's current process until resume is called. Pauses nest.
func (c *Cluster) PauseNode(node *cluster.Node) (resume func() error, err error) {
	c.withState(node, func(process *cluster.Process, state *processState) {
		state.pauseCount++
		err = process.Signal(syscall.SIGSTOP)
		resume = func() error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			state.pauseCount--
			if state.pauseCount > 0 {
				return nil
			}
			return process.Signal(syscall.SIGCONT)
		}
	})
	return resume, err
}

// StartDuplicate runs a second process of an operator, with the same key file and an empty data
// directory, until kill is called.
func (c *Cluster) StartDuplicate(original *cluster.Node) (kill func() error, err error) {
	c.mutex.Lock()
	c.duplicates++
	directory := c.getWorkPath(duplicatesName, strconv.Itoa(c.duplicates))
	c.mutex.Unlock()
	duplicate := *original
	duplicate.DataDirectory, duplicate.TelemetryAddress = filepath.Join(directory, "data"), "127.0.0.1:0"
	duplicate.LogFile = filepath.Join(filepath.Dir(original.LogFile), "duplicate.log")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if _, err := c.supervisor.Start(&duplicate); err != nil {
		return nil, err
	}
	return func() error { return errors.Join(c.KillNodes([]*cluster.Node{&duplicate}), os.RemoveAll(directory)) }, nil
}

// ListCrashes describes each process that exited without the testbed's signal. Call it before Stop.
func (c *Cluster) ListCrashes() (crashes []string) {
	for _, node := range c.Nodes {
		c.withState(node, func(*cluster.Process, *processState) {})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for process, state := range c.states {
		if !process.IsRunning() && !state.isKilled {
			crashes = append(crashes, fmt.Sprint("a node crashed: ", process.DescribeExit()))
		}
	}
	return crashes
}
