package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/internal/tools/vaultfile"
)

const (
	defaultBulkConcurrency = 64
	maxBulkConcurrency     = 2048
	// bulkReorderWindow is the number of finished keys that may wait for an earlier line of the file.
	bulkReorderWindow    = 4096
	bulkProgressInterval = 2 * time.Second
	bulkRateSampleCount  = 5
)

type bulkFlags struct {
	file           string
	concurrency    int
	csv            bool
	isDryRun       bool
	ignoredColumns []string
}

// bulkRequest is the creation of one vault's key. key and err are valid once done is closed.
type bulkRequest struct {
	vault vaultfile.Vault
	done  chan struct{}
	key   *client.Key
	err   error
}

func readVaultFile(flags *bulkFlags, defaults keyTypeFlags) ([]vaultfile.Vault, error) {
	if flags.concurrency < 1 || flags.concurrency > maxBulkConcurrency {
		return nil, command.NewUsageError("--concurrency is %d, expected 1 to %d", flags.concurrency, maxBulkConcurrency)
	}
	path := flags.file
	var content []byte
	var err error
	if path == "-" {
		path = os.Stdin.Name()
		content, err = fileio.ReadRemainder(os.Stdin, vaultfile.MaxFileSize)
	} else {
		content, err = fileio.ReadFile(path, vaultfile.MaxFileSize)
	}
	if err != nil {
		return nil, err
	}
	vaults, err := vaultfile.Parse(content, vaultfile.Options{DefaultCurve: defaults.curve,
		DefaultScheme: defaults.scheme, IgnoredColumns: flags.ignoredColumns})
	if err != nil {
		return nil, fmt.Errorf("%s: %w (no key was created)", path, err)
	}
	return vaults, nil
}

// createKeysFromFile prints the key of every vault, in the order of the file. It keeps no local state:
// creation is idempotent, so a second run reads the keys that exist and creates the rest.
func createKeysFromFile(ctx context.Context, call *clientInvocation, flags *bulkFlags, defaults keyTypeFlags) error {
	vaults, err := readVaultFile(flags, defaults)
	if err != nil {
		return err
	}
	ctx, timer, cancel := withProgressTimeout(ctx, call.timeout)
	if err := checkPublicKeys(ctx, call.client, vaults, flags.concurrency, timer); err != nil {
		cancel()
		return fmt.Errorf("%s: %w (no key was created)", flags.file, err)
	}
	requests, issued := make(chan *bulkRequest, bulkReorderWindow), make(chan struct{}, 1)
	go startBulkRequests(ctx, call.client, vaults, flags.concurrency, requests, issued)
	defer func() {
		cancel()
		for range requests { // The channel closes when the last request has returned.
		}
	}()

	printKey := call.newKeyRowPrinter(flags.csv, nil)
	startTime := time.Now()
	progress := bulkProgress{output: call.stderr, totalCount: len(vaults), samples: []progressSample{{time: startTime}},
		timer: timer, issued: issued}
	ticker := time.NewTicker(bulkProgressInterval)
	defer ticker.Stop()
	for request := range requests {
		progress.waitForRequest(request, ticker.C)
		if err := timer.writeProgress(func() error { return progress.printResult(request, printKey) }); err != nil {
			return err
		}
	}
	fmt.Fprintf(call.stderr, "%s a key, after %s\n", formatVaultFraction(progress.keyCount, len(vaults), "has", "have"),
		time.Since(startTime).Round(time.Millisecond))
	if progress.conflictCount > 0 {
		return fmt.Errorf("%s refused, for the causes above", formatVaultFraction(progress.conflictCount, len(vaults),
			"was", "were"))
	}
	return nil
}

// startBulkRequests sends one request per vault to requests, in order. If ctx ends, the last one holds that error.
// It signals each key on issued, unless that is full.
func startBulkRequests(
	ctx context.Context, connection *client.Client, vaults []vaultfile.Vault, concurrency int,
	requests chan<- *bulkRequest, issued chan<- struct{},
) {
	defer close(requests)
	var workers errgroup.Group
	workers.SetLimit(concurrency)
	for _, vault := range vaults {
		request := &bulkRequest{vault: vault, done: make(chan struct{})}
		requests <- request
		request.err = context.Cause(ctx)
		if request.err != nil {
			close(request.done)
			break
		}
		workers.Go(func() error {
			defer close(request.done)
			request.key, request.err = connection.CreateKey(ctx, vault.ID, client.CreateOptions{Curve: vault.Curve.String(),
				Scheme: vault.Scheme.String(), LowPriority: true})
			if request.err == nil {
				select {
				case issued <- struct{}{}:
				default:
				}
			}
			return nil
		})
	}
	_ = workers.Wait() // Each request holds its own error.
}

type progressSample struct {
	time     time.Time
	keyCount int
}

type bulkProgress struct {
	output        io.Writer
	totalCount    int
	keyCount      int
	conflictCount int
	// samples holds the counts of the latest progress lines, oldest first.
	samples []progressSample
	// A signal on issued restarts timer, since the keys of later lines can precede that of the next one.
	issued chan struct{}
	timer  *progressTimer
}

func (p *bulkProgress) waitForRequest(request *bulkRequest, ticks <-chan time.Time) {
	for {
		select {
		case <-request.done:
			return
		case <-p.issued:
			p.timer.restartTimeout()
		case <-ticks:
			p.printProgress()
		}
	}
}

// printResult returns an error if the run cannot continue.
func (p *bulkProgress) printResult(request *bulkRequest, printKey func(*client.Key) error) error {
	switch {
	case request.err == nil:
		p.keyCount++
		return printKey(request.key)
	case errors.Is(request.err, client.ErrConflict):
		p.conflictCount++
		_, err := fmt.Fprintf(p.output, "line %d: %v\n", request.vault.Line, request.err)
		return err
	default:
		return fmt.Errorf("stopped after %d of %s, at line %d: %w; repeat the command to resume", p.keyCount,
			protocol.FormatCount(p.totalCount, "vault", "vaults"), request.vault.Line, request.err)
	}
}

// formatVaultFraction returns a subject with its verb, as in "1 of 2 vaults has".
func formatVaultFraction(count, totalCount int, singularVerb, pluralVerb string) string {
	return fmt.Sprintf("%d of %s %s", count, protocol.FormatCount(totalCount, "vault", "vaults"),
		protocol.SelectForm(count, singularVerb, pluralVerb))
}

// printProgress uses the recent rate, because a resumed run first reads existing keys, which is much faster.
func (p *bulkProgress) printProgress() {
	rate := float64(p.keyCount-p.samples[0].keyCount) / time.Since(p.samples[0].time).Seconds()
	p.samples = append(p.samples[max(0, len(p.samples)+1-bulkRateSampleCount):], progressSample{time.Now(), p.keyCount})
	line := fmt.Sprintf("%s a key, %.0f per second", formatVaultFraction(p.keyCount, p.totalCount, "has", "have"), rate)
	if remainingCount := p.totalCount - p.keyCount - p.conflictCount; remainingCount > 0 && rate > 0 {
		line += fmt.Sprintf(", about %s left", time.Duration(float64(remainingCount)/rate+1)*time.Second)
	}
	fmt.Fprintln(p.output, line)
}
