package cluster

import (
	"context"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const (
	minRestartDelay = 500 * time.Millisecond
	// maxRestartDelay is also the uptime after which the delay returns to minRestartDelay.
	maxRestartDelay = time.Minute
)

// WatchAll calls report, possibly concurrently, for each node that exits before ctx is done. If
// shouldRestart is set it restarts the node, with exponential backoff, except after ExitReplaced, and an operator only
// once it has a key file. It requires StartAll, and returns when ctx is done.
func (s *Supervisor) WatchAll(ctx context.Context, shouldRestart bool, report func(error)) {
	var group sync.WaitGroup
	for _, node := range s.cluster.Nodes {
		group.Go(func() { s.watchNode(ctx, node, shouldRestart, report) })
	}
	<-ctx.Done()
	group.Wait()
}

func (s *Supervisor) watchNode(ctx context.Context, node *Node, shouldRestart bool, report func(error)) {
	for delay := minRestartDelay; ; delay = eventloop.ComputeBackoff(delay, minRestartDelay, maxRestartDelay) {
		process, start := s.GetProcess(node), time.Now()
		select {
		case <-ctx.Done():
			return
		case <-process.Exited:
		}
		report(process.DescribeExit())
		if !shouldRestart || process.State.ExitCode() == command.ExitReplaced {
			return
		}
		if time.Since(start) > maxRestartDelay {
			delay = minRestartDelay
		}
		if !eventloop.SleepUnlessDone(ctx, delay) {
			return
		}
		for node.IsOperatorWithoutKey() {
			if !eventloop.SleepUnlessDone(ctx, minRestartDelay) {
				return
			}
		}
		_, err := s.Start(node)
		if err == nil {
			err = s.WriteManifest()
		}
		if err != nil {
			report(err)
		}
	}
}
