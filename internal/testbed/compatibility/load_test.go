//go:build linux

package compatibility

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
)

const (
	workerCount   = 4
	cycleInterval = 100 * time.Millisecond
	// requestTimeout is also the limit on the pause of an upgrade.
	requestTimeout = 30 * time.Second
)

// workload creates, reshares and reads keys on both curves. It repeats no command, and the first
// failure ends the test.
type workload struct {
	*fixture
	workers errgroup.Group
	ctx     context.Context
	cancel  context.CancelFunc
	// keys holds the latest acknowledged generation of each worker's keys.
	keys [workerCount][]client.Key

	// step is a string that names the test's current step in errors.
	step atomic.Value

	// spendingKey, if not empty, authorizes the reshares and a signature in each cycle.
	spendingKey string

	mutex sync.Mutex
	// startedCount counts the requests. latestSession is the highest number among the completed creates and reshares.
	startedCount, latestSession int
	maxDuration                 time.Duration
}

func (f *fixture) startLoad(spendingKey string) *workload {
	w := &workload{fixture: f, spendingKey: spendingKey}
	w.step.Store("start")
	w.ctx, w.cancel = context.WithCancel(f.Context())
	for worker := range workerCount {
		w.workers.Go(func() (err error) {
			defer w.cancel()
			for ; err == nil && w.ctx.Err() == nil; time.Sleep(cycleInterval) {
				err = w.runCycle(worker)
			}
			return err
		})
	}
	f.Cleanup(func() { _ = w.workers.Wait() }) // stopRequests reports errors.
	return w
}

// runCycle creates a key, and reshares, reads and signs with one from the middle of the worker's history.
func (w *workload) runCycle(worker int) error {
	count := len(w.keys[worker])
	created, err := w.requestKey("create", fmt.Sprintf("load-%d-%d", worker, count), "--curve", curves[worker%2])
	if err != nil {
		return err
	}
	w.keys[worker] = append(w.keys[worker], created)
	earlier := &w.keys[worker][count/2]
	arguments := []string{"reshare", earlier.VaultID}
	if w.spendingKey != "" {
		arguments = append(arguments, "--spending-key", w.spendingKey)
	}
	reshared, err := w.requestKey(arguments...)
	if err != nil {
		return err
	}
	if err := checkSuccessor(reshared, *earlier, earlier.Generation+1); err != nil {
		return err
	}
	if *earlier, err = w.requestKey("get", earlier.VaultID); err != nil {
		return err
	}
	if err := checkSuccessor(*earlier, reshared, reshared.Generation); err != nil || w.spendingKey == "" {
		return err
	}
	_, err = w.runRequest(listSignArguments(*earlier, w.spendingKey)...) // The command verifies the signature.
	return err
}

func (w *workload) requestKey(arguments ...string) (key client.Key, err error) {
	output, err := w.runRequest(slices.Concat([]string{"key"}, arguments, []string{"--json"})...)
	if err == nil {
		err = json.Unmarshal(output, &key)
	}
	return key, err
}

func (w *workload) runRequest(arguments ...string) ([]byte, error) {
	w.mutex.Lock()
	w.startedCount++
	number, startTime := w.startedCount, time.Now()
	w.mutex.Unlock()
	output, err := w.runKeyforge(append(arguments, "--timeout", requestTimeout.String())...)
	if err != nil {
		return nil, fmt.Errorf("a request failed during the %s: %w", w.step.Load(), err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.maxDuration = max(w.maxDuration, time.Since(startTime))
	if arguments[1] == "create" || arguments[1] == "reshare" {
		w.latestSession = max(w.latestSession, number)
	}
	return output, nil
}

// waitForAnySession waits for a create or a reshare that starts after the call. It ends the test as soon as a request
// has failed.
func (w *workload) waitForAnySession() {
	w.Helper()
	w.mutex.Lock()
	startedCount := w.startedCount
	w.mutex.Unlock()
	w.waitUntil(fmt.Sprint("a session completes after the ", w.step.Load()), func() bool {
		if w.ctx.Err() != nil {
			w.stopRequests()
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.latestSession > startedCount
	})
}

// stopRequests returns the latest acknowledged generation of every key.
func (w *workload) stopRequests() []client.Key {
	w.Helper()
	w.cancel()
	w.requireNoError(w.workers.Wait())
	return slices.Concat(w.keys[:]...)
}
