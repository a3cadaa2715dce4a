package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	probeTimeout          = 2 * time.Second
	maxReasonSize         = 1024
	maxLogTailSize        = 1024
	maxReportedNodes      = 5
)

// probeClient ignores proxy variables, and leaves no idle connection in any node.
var probeClient = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// CheckReadiness asks the node's /readyz, and returns the reason if waiting for the node is useful.
// That excludes a replica or coordinator without a telemetry listener, and an operator that is ejected, retired or
// without a key file.
func (n *Node) CheckReadiness(ctx context.Context) error {
	if n.IsOperatorWithoutKey() {
		return nil
	}
	if n.TelemetryAddress == "" && n.Role == RoleOperator {
		return n.checkOperatorStatus(ctx)
	} else if n.TelemetryAddress == "" {
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.TelemetryAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusGone {
		return nil
	}
	reason, err := io.ReadAll(io.LimitReader(response.Body, maxReasonSize))
	if err != nil {
		return err
	}
	return errors.New(strings.TrimSpace(string(reason)))
}

// checkOperatorStatus is CheckReadiness through an operator's control socket.
func (n *Node) checkOperatorStatus(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := control.NewClient(n.DataDirectory).GetStatus(ctx)
	if err != nil || status.Ready || status.Membership == "retired" || status.Membership == "ejected" {
		return err
	}
	return errors.New(status.Reason)
}

// WaitUntilReady returns once each of nodes is ready, ejected or retired. It fails if one of them
// has exited, or with the nodes' reasons when ctx is done.
func (s *Supervisor) WaitUntilReady(ctx context.Context, nodes []*Node) error {
	// Nodes are polled one at a time, so that polling takes no CPU from those that are starting.
	for len(nodes) > 0 {
		if nodes[0].CheckReadiness(ctx) == nil {
			nodes = nodes[1:]
			continue
		}
		for _, node := range nodes {
			if process := s.GetProcess(node); process != nil && !process.IsRunning() {
				return process.DescribeExit()
			}
		}
		select {
		case <-time.After(readinessPollInterval):
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return ctx.Err()
			}
			return describeUnreadyNodes(context.WithoutCancel(ctx), nodes)
		}
	}
	return nil
}

// describeUnreadyNodes returns the reasons of the first few nodes that are not ready, or nil.
func describeUnreadyNodes(ctx context.Context, nodes []*Node) error {
	var reasons []error
	for index, node := range nodes {
		if len(reasons) == maxReportedNodes {
			reasons = append(reasons, fmt.Errorf("%s not checked",
				protocol.FormatCount(len(nodes)-index, "more node was", "more nodes were")))
			break
		}
		if err := node.CheckReadiness(ctx); err != nil {
			reasons = append(reasons, fmt.Errorf("%s is not ready: %w", node.Name, err))
		}
	}
	return errors.Join(reasons...)
}

// DescribeExit returns an error with the exit status and the end of the log. The process must have exited.
func (p *Process) DescribeExit() error {
	if p.State.ExitCode() <= 0 { // a signal ended it, so its log explains nothing
		return fmt.Errorf("%s (pid %d) exited (%s)", p.Node.Name, p.PID, p.State)
	}
	return fmt.Errorf("%s (pid %d) exited (%s); %s ends with:\n%s", p.Node.Name, p.PID, p.State, p.Node.LogFile,
		readLogTail(p.Node.LogFile))
}

// readLogTail returns the last lines of the file at path, or the text of the error that prevents it.
func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, seekErr := file.Seek(-maxLogTailSize, io.SeekEnd) // fails on a shorter file, which is then read whole
	content, err := io.ReadAll(io.LimitReader(file, maxLogTailSize))
	if err != nil {
		return err.Error()
	}
	tail := strings.TrimSpace(string(content))
	if _, completeLines, found := strings.Cut(tail, "\n"); found && seekErr == nil {
		return completeLines
	}
	return tail
}
