package refereed

import (
	"fmt"
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// workerWatcher passes the delegation files of one replica to its node.
type workerWatcher struct {
	directory string
	process   *daemon.Process
	node      *referee.Node
	// loaded and loggedError are the result of the previous loadWorkers.
	loaded      map[string]protocol.Delegation
	loggedError string
}

// loadWorkers must be called outside the loop. A file that cannot be read lists no worker.
func (w *workerWatcher) loadWorkers() {
	delegations, err := config.ReadDelegations(w.directory)
	if text := fmt.Sprint(err); err != nil && text != w.loggedError {
		w.process.Logger.Error("ignoring a worker's delegation", "error", err)
	}
	w.loggedError = fmt.Sprint(err)
	if !maps.Equal(delegations, w.loaded) {
		w.loaded = delegations
		w.process.Logger.Info("loaded the delegations of workers", "count", len(delegations))
		w.process.Loop.Do(func() { w.node.SetWorkers(delegations) })
	}
}
