package identity

import (
	"context"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
)

// commandShutdown is the state of DeferCommandInterrupts.
type commandShutdown struct {
	// ctx ends at the second signal.
	ctx context.Context
	// running is read-locked by each command.
	running sync.RWMutex
}

// activeShutdown is global because signals are.
var activeShutdown atomic.Pointer[commandShutdown]

// DeferCommandInterrupts is for a program that finishes its work after SIGINT or SIGTERM. Until stop, new commands
// ignore the SIGINT that a terminal sends to them too. A second signal kills them, and then this process.
func DeferCommandInterrupts() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	shutdown, signals := &commandShutdown{ctx: ctx}, make(chan os.Signal, 2)
	activeShutdown.Store(shutdown)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		defer cancel()
		<-signals
		if second, isOpen := <-signals; isOpen {
			cancel()
			shutdown.running.Lock()
			signal.Reset(second)
			_ = syscall.Kill(os.Getpid(), second.(syscall.Signal)) // A process may always signal itself.
		} else {
			shutdown.running.Lock() // Running commands keep their context.
			defer shutdown.running.Unlock()
		}
	}()
	return func() {
		activeShutdown.CompareAndSwap(shutdown, nil)
		signal.Stop(signals)
		close(signals)
	}
}
