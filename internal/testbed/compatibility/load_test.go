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
)

type sessionState int

const (
	sessionPending sessionState = iota
	sessionUnanimous
	sessionDisputed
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

	sessionMutex sync.Mutex
	// sessions holds the state of each create and reshare, in the order in which they started.
	sessions []sessionState

	// Each request holds buildMutex for reading.
	buildMutex   sync.RWMutex
	requestBuild build
}

func (f *fixture) startLoad(b build) *workload {
	w := &workload{fixture: f, requestBuild: b}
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

// runCycle reshares and reads a key from the middle of the worker's history, which other builds issued.
func (w *workload) runCycle(worker int) error {
	count := len(w.keys[worker])
	created, err := w.runSession("create", fmt.Sprintf("load-%d-%d", worker, count), "--curve", curves[worker%2])
	if err != nil {
		return err
	}
	w.keys[worker] = append(w.keys[worker], created)
	earlier := &w.keys[worker][count/2]
	reshared, err := w.runSession("reshare", earlier.VaultID)
	if err != nil {
		return err
	}
	if err := checkSuccessor(reshared, *earlier, earlier.Generation+1); err != nil {
		return err
	}
	if *earlier, err = w.requestKey("get", earlier.VaultID); err != nil {
		return err
	}
	return checkSuccessor(*earlier, reshared, reshared.Generation)
}

func (w *workload) runSession(arguments ...string) (client.Key, error) {
	w.sessionMutex.Lock()
	index := len(w.sessions)
	w.sessions = append(w.sessions, sessionPending)
	w.sessionMutex.Unlock()
	key, err := w.requestKey(arguments...)
	if err != nil {
		return key, err
	}
	w.sessionMutex.Lock()
	defer w.sessionMutex.Unlock()
	w.sessions[index] = sessionUnanimous
	if key.Disputed {
		w.sessions[index] = sessionDisputed
	}
	return key, nil
}

func (w *workload) listSessions() []sessionState {
	w.sessionMutex.Lock()
	defer w.sessionMutex.Unlock()
	return slices.Clone(w.sessions)
}

func (w *workload) requestKey(arguments ...string) (key client.Key, err error) {
	w.buildMutex.RLock()
	defer w.buildMutex.RUnlock()
	arguments = slices.Concat([]string{"key"}, arguments, []string{"--json"})
	output, err := w.runProgram(w.requestBuild.getPath("keyforge"), arguments...)
	if err != nil {
		return key, fmt.Errorf("a request failed during the %s: %w", w.step.Load(), err)
	}
	err = json.Unmarshal(output, &key)
	return key, err
}

// replaceClients returns once no request of the previous build is in progress.
func (w *workload) replaceClients(b build) {
	w.buildMutex.Lock()
	defer w.buildMutex.Unlock()
	w.requestBuild, w.clientBuild = b, b
}

// waitForNewSessions waits until the sessions that start after the call satisfy isSufficient. It ends
// the test as soon as a request has failed.
func (w *workload) waitForNewSessions(description string, isSufficient func(hasUnanimous, hasDisputed bool) bool) {
	w.Helper()
	firstIndex := len(w.listSessions())
	w.waitUntil(fmt.Sprint(description, " after the ", w.step.Load()), func() bool {
		if w.ctx.Err() != nil {
			w.stopRequests()
		}
		states := w.listSessions()[firstIndex:]
		return isSufficient(slices.Contains(states, sessionUnanimous), slices.Contains(states, sessionDisputed))
	})
}

func (w *workload) waitForAnySession() {
	w.Helper()
	w.waitForNewSessions("a session completes",
		func(hasUnanimous, hasDisputed bool) bool { return hasUnanimous || hasDisputed })
}

// waitForBothSessionKinds detects an incompatible message that fails no request: a dispute replaces a
// failed unanimous attempt, and a new draw replaces a failed dispute.
func (w *workload) waitForBothSessionKinds() {
	w.Helper()
	w.waitForNewSessions("a unanimous and a disputed session complete",
		func(hasUnanimous, hasDisputed bool) bool { return hasUnanimous && hasDisputed })
}

// stopRequests returns the latest acknowledged generation of every key.
func (w *workload) stopRequests() []client.Key {
	w.Helper()
	w.cancel()
	w.requireNoError(w.workers.Wait())
	return slices.Concat(w.keys[:]...)
}
