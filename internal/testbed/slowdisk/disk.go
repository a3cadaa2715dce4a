// Package slowdisk delays the fsync and fdatasync calls of an unmodified program, without privileges.
//
// A launcher installs a seccomp filter, sends the filter's notification descriptor to the testbed and executes the
// program. The kernel then suspends each sync until the testbed lets it continue. This needs Linux 5.19.
package slowdisk

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"sync"
	"time"
)

// Disk controls the syncs of one node, across its restarts. It is safe for concurrent use.
type Disk struct {
	// LauncherSocket must be the first of the ExtraFiles of a process that calls ExecuteProgram.
	LauncherSocket *os.File

	socket *net.UnixConn
	mutex  sync.Mutex
	// delays maps the channel that is closed when a delay is removed to that delay.
	delays map[<-chan struct{}]time.Duration
}

// AddDelay delays each sync until remove is called, which also releases the suspended syncs. Delays accumulate.
func (d *Disk) AddDelay(delay time.Duration) (remove func()) {
	ctx, cancel := context.WithCancel(context.Background())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.delays[ctx.Done()] = delay
	return func() {
		cancel()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.delays, ctx.Done())
	}
}

func (d *Disk) waitForDelays() {
	d.mutex.Lock()
	delays := maps.Clone(d.delays)
	d.mutex.Unlock()
	for removed, delay := range delays {
		select {
		case <-removed:
		case <-time.After(delay):
		}
	}
}

// Close accepts no further processes. Those that are running are served until they exit.
func (d *Disk) Close() error { return errors.Join(d.socket.Close(), d.LauncherSocket.Close()) }
