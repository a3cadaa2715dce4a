package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// stopTimeout is the time between SIGTERM and SIGKILL.
const stopTimeout = 10 * time.Second

// Process is one run of a node.
type Process struct {
	Node *Node
	PID  int
	// Exited is closed when the process has exited and State is set.
	Exited <-chan struct{}
	State  *os.ProcessState

	handle *os.Process
}

// IsRunning reports whether the process has not exited.
func (p *Process) IsRunning() bool {
	select {
	case <-p.Exited:
		return false
	default:
		return true
	}
}

// Signal sends signal. It does nothing if the process has exited.
func (p *Process) Signal(signal syscall.Signal) error {
	if err := p.handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal %s (pid %d): %w", p.Node.Name, p.PID, err)
	}
	return nil
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() error {
	if err := p.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.Exited
	return nil
}

// Stop sends SIGTERM and waits for the exit. It sends SIGKILL after a timeout.
func (p *Process) Stop() error {
	// A paused process handles SIGTERM only after SIGCONT.
	if err := errors.Join(p.Signal(syscall.SIGTERM), p.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.Exited:
		return nil
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("%s did not exit within %s of SIGTERM and was killed", p.Node.Name, stopTimeout),
			p.Kill())
	}
}

// Supervisor runs the nodes of a cluster as child processes, with their output appended to their
// log files. On Linux they are killed if this process dies. It is safe for concurrent use.
type Supervisor struct {
	// PrepareCommand, if set, may change a command's Path, Args or Env before it starts.
	PrepareCommand func(*Node, *exec.Cmd)

	cluster    *Cluster
	executable string

	mutex     sync.Mutex
	processes map[*Node]*Process
}

// NewSupervisor returns a supervisor that runs c's nodes with the keyforge program at executable.
func NewSupervisor(c *Cluster, executable string) *Supervisor {
	return &Supervisor{cluster: c, executable: executable, processes: make(map[*Node]*Process)}
}

// GetProcess returns the latest process of node, which may have exited, or nil if there is none.
func (s *Supervisor) GetProcess(node *Node) *Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.processes[node]
}

// Start starts node. If the node's previous process is still running, the supervisor forgets it.
func (s *Supervisor) Start(node *Node) (*Process, error) {
	log, err := fileio.OpenFile(node.LogFile, os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	arguments := node.GetCommand(s.executable)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = log, log, os.Environ()
	if node.Role == RoleOperator {
		// A collection before the operator applies max_procs would leave it a dozen idle threads, and 3,000 operators
		// would then exceed the kernel's default limit of 32,768.
		command.Env = append(command.Env, "GOMAXPROCS=1")
	}
	if s.PrepareCommand != nil {
		s.PrepareCommand(node, command)
	}
	process, err := StartProcess(node, command)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.processes[node] = process
	return process, nil
}

// StartProcess starts command as a run of node. On Linux it is killed if this process dies.
func StartProcess(node *Node, command *exec.Cmd) (*Process, error) {
	command.SysProcAttr = newProcessAttributes()
	exited := make(chan struct{})
	process := &Process{Node: node, Exited: exited}
	started := make(chan error)
	go func() {
		// The parent-death signal fires when the starting thread exits, so keep it until the child does.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState has the outcome
			process.State = command.ProcessState
			close(exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Name, err)
	}
	process.PID, process.handle = command.Process.Pid, command.Process
	return process, nil
}

// StartAll starts every node and writes cluster.json. After an error, the caller must still call StopAll.
func (s *Supervisor) StartAll(ctx context.Context) error {
	// Servers start first, so that few dials fail.
	for _, role := range allRoles {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, node := range s.cluster.ListNodes(role) {
			group.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				_, err := s.Start(node)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return s.WriteManifest()
}

// WriteManifest writes cluster.json with the PID of each node's latest process.
func (s *Supervisor) WriteManifest() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cluster.writeManifest(s.executable, func(node *Node) int {
		if process := s.processes[node]; process != nil {
			return process.PID
		}
		return 0
	})
}

// StopAll stops every process, referees last, and waits for their exits.
func (s *Supervisor) StopAll() error {
	var err error
	for _, role := range slices.Backward(allRoles) {
		var group errgroup.Group
		for _, node := range s.cluster.ListNodes(role) {
			if process := s.GetProcess(node); process != nil {
				group.Go(process.Stop)
			}
		}
		err = errors.Join(err, group.Wait())
	}
	return err
}
