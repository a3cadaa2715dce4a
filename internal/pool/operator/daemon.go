package operator

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/cpuload"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
)

// Run serves as an operator until ctx ends or the disk fails. It tunes the garbage collector, so the
// operator must be the process's only job.
func Run(ctx context.Context, settings *config.Operator, t *telemetry.Telemetry) error {
	return RunWithMiddleware(ctx, settings, t, nil)
}

// RunWithMiddleware is Run with the node's messages passing through middleware, unless that is nil.
func RunWithMiddleware(
	ctx context.Context, settings *config.Operator, t *telemetry.Telemetry, middleware daemon.Middleware,
) (err error) {
	unmapStartupPages()
	process, err := daemon.Open(daemon.Options{
		Node: &settings.Node, Telemetry: t, Referees: settings.Referees, Coordinators: settings.Coordinators,
		Middleware: middleware, DataDirectory: settings.DataDirectory,
	})
	if err != nil {
		return err
	}
	storage, err := openStorage(settings, t.Logger)
	if err != nil {
		process.Close()
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var failure error
	defer func() {
		stop()
		process.Close()
		process.Host.CheckHost() // Memory may hold the only copy of a secret.
		err = errors.Join(err, failure, storage.closeStorage())
	}()

	var onECDSARun func()
	if settings.MaxProcs == 0 {
		onECDSARun = (&ecdsaThreadTuner{loop: process.Loop, measureLoad: new(cpuload.OtherProcessMeter).MeasureLoad,
			addThreads: addECDSAThreads}).recordRun
	}
	var node *Node
	process.Loop.Do(func() {
		node, err = NewNode(ctx, Options{
			Name: settings.Name, Genesis: process.Genesis, Authority: process.Authority, Keys: process.Keys,
			AuthorityStore: process.AuthorityStore, Database: storage.database,
			HeaderDirectory: storage.headerDirectory, WitnessDirectory: storage.witnessDirectory,
			UpdateKeyFile: process.Host.UpdateKeyFile,
			Loop:          process.Loop, Sender: process.Sender, Random: rand.Reader, WallClock: time.Now, Logger: t.Logger,
			OnDirectory: process.ApplyDirectory, RunSlowTask: runOnExtraProcessor, IsReceiving: process.IsReceiving,
			OnECDSARun:       onECDSARun,
			OnWorker:         process.UpdateWorkerLink,
			MeasureLoad:      cpuload.NewMeter(process.Loop).MeasureLoad,
			EnrollmentDelay:  time.Duration(settings.EnrollmentDelay),
			SkipLinkTransfer: settings.SkipLinkTransfer,
			RotationInterval: time.Duration(settings.EpochRotationInterval),
			OnFailure: func(cause error) {
				failure = fmt.Errorf("%w; the operator stopped: repair the disk and restart it; if data_directory is damaged, "+
					"move it away and keep it, because it may hold the only shares of keys that the referee has lost", cause)
				stop()
			},
		})
		process.Genesis.Operators = nil // The admissions grow with the pool.
	})
	if err != nil {
		return fmt.Errorf("start the operator with data_directory %s: %w", settings.DataDirectory, err)
	}
	listener, err := control.Listen(settings.DataDirectory)
	if err != nil {
		return err
	}
	local := service{loop: process.Loop, node: node, checkLink: process.CheckLink, host: process.Host}
	t.SetReadinessCheck(local.checkReadiness)
	t.Registry.MustRegister(newStatusCollector(local.readStatus))
	served := make(chan error, 1)
	go func() {
		served <- control.Serve(ctx, listener, local)
		stop()
	}()
	go func() {
		for {
			select {
			case <-process.Host.KeyFileChanges:
				process.Loop.Do(node.ReloadKeyFile)
			case <-ctx.Done():
				return
			}
		}
	}()
	// A dispute waits for its slowest prover, and most committees of a new pool have one that has never proved.
	pve.PrepareProver(group.Ed25519Group)
	debug.FreeOSMemory() // The genesis of a large pool leaves megabytes of garbage.
	unmapStartupPages()
	tuneGarbageCollector()
	process.Run(ctx, &monitorTuner{Handler: node, loop: process.Loop, isOffloading: process.Loop.IsOffloading,
		measureLoad: new(cpuload.OtherProcessMeter).MeasureLoad, slack: newTimerSlack()})
	return <-served
}
