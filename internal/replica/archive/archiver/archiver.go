package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// recordInterval is the minimum time between two records of a following archive.
	recordInterval = time.Second
	// checkPauseFactor keeps the checks before records below a fifth of the time.
	checkPauseFactor = 4
	// Without a record, a following archive is checked after minCheckInterval, and for at most 5% of the time.
	minCheckInterval         = 10 * time.Second
	periodicCheckPauseFactor = 19
	// listRecordInterval separates the records of a following archive for which only a few prune lists wait.
	listRecordInterval = time.Hour
	submitTimeout      = 5 * time.Second
	// The pages for a bucket start at minUploadBytes, and grow while an upload takes less than targetUploadDuration.
	// That is far below the time for which a relay may hide an upload's progress.
	minUploadBytes       = 256 << 10
	targetUploadDuration = 2 * time.Second
)

// Options configures an Archiver.
type Options struct {
	Replicas Replicas
	Genesis  *protocol.Genesis
	Archive  *archive.Archive
	// Secret is the result of FetchSecret, or nil. A page of a replica that reports another one is refused.
	Secret *protocol.Secret
	// IsBucket makes a following archive wait protocol.ArchivePollInterval for each page, which becomes an object, and
	// adapts the size of pages to the speed of their uploads.
	IsBucket bool
	// CheckStorage fails unless the stored pages hold the entries of view. See archive.Files.CheckPages.
	// Only RecordArchive and FollowLedger call it.
	CheckStorage func(ctx context.Context, view *ledger.View) error
	// Key signs the records. Nil records nothing.
	Key signature.Signer
	// Timeout bounds the time without progress in CatchUp and RecordArchive.
	Timeout time.Duration
	Logger  *slog.Logger
}

// Archiver extends one archive. It is not safe for concurrent use.
type Archiver struct {
	options Options
	fetcher fetcher
	// requiredSize is the largest archive.VerifiedPage.RequiredSize that this Archiver has copied.
	requiredSize uint64
	submitCount  int
	// recordBackoff is separate from the fetcher's, so that pages are copied while the key signs no record.
	recordBackoff commandBackoff
	// settledSize is the argument of archive.MayLackRelease. It is written after the replay of the entries that settle it.
	settledSize atomic.Uint64
}

// New returns an archiver that has not called a replica yet.
func New(options Options) *Archiver {
	a := &Archiver{options: options, fetcher: fetcher{replicas: options.Replicas, archive: options.Archive,
		clusterID: options.Genesis.ClusterID, logger: options.Logger, linkIndex: -1, pageTimeout: minPageTimeout,
		secrets: secretReports{expected: options.Secret}, pageBytes: archive.MaxPageSize, timedOutLinks: make(map[int]bool),
		failures: make([]linkFailure, options.Replicas.GetLinkCount()), uploadBytes: archive.MaxPageSize}}
	a.recordBackoff.logger = options.Logger
	if options.IsBucket {
		a.fetcher.uploadBytes = minUploadBytes
	}
	return a
}

func (a *Archiver) copyPage(ctx context.Context) (*servedPage, error) {
	page, err := a.fetcher.fetchPage(ctx)
	if err != nil {
		return nil, err
	}
	a.requiredSize = max(a.requiredSize, page.RequiredSize)
	startTime := time.Now()
	err = a.options.Archive.AppendPage(page.VerifiedPage)
	if a.options.IsBucket {
		a.fetcher.adaptToUpload(time.Since(startTime), page)
	}
	return page, err
}

// CatchUp copies every entry that was committed before the call. If another backup is recorded meanwhile, it copies
// that one's entries too, so that a slow backup does not end with keys whose secrets are erased.
func (a *Archiver) CatchUp(ctx context.Context) (err error) {
	defer func() { err = cmp.Or(a.options.Archive.WaitForReplay(), err) }()
	if err := a.copyCommittedEntries(ctx); err != nil {
		return err
	}
	for {
		previousSize := a.options.Archive.GetSize()
		if err := a.copyCommittedEntries(ctx); err != nil || a.requiredSize <= previousSize {
			return err
		}
	}
}

// copyCommittedEntries copies up to the larger of two replicas' ledger sizes, since one may report a stale size.
func (a *Archiver) copyCommittedEntries(ctx context.Context) error {
	requiredCount := min(2, a.options.Replicas.GetEndpointCount())
	hasReported := make(map[uint8]bool)
	startSize, targetSize := a.options.Archive.GetSize(), uint64(0)
	for deadline := time.Now().Add(a.options.Timeout); len(hasReported) < requiredCount ||
		a.options.Archive.GetSize() < targetSize; {
		limited, cancel := context.WithDeadlineCause(ctx, deadline, fmt.Errorf("%w: no progress within %s, with responses "+
			"of %d of the %d required replicas", client.ErrUnavailable, a.options.Timeout, len(hasReported), requiredCount))
		page, err := a.copyPage(limited)
		cancel()
		if err != nil {
			return err
		}
		isRepeated := hasReported[page.replica]
		if !isRepeated && len(hasReported) < requiredCount {
			hasReported[page.replica], targetSize = true, max(targetSize, page.Checkpoint.Size)
		}
		if len(page.Entries) > 0 && page.Start < targetSize {
			deadline = time.Now().Add(a.options.Timeout)
		} else if isRepeated {
			eventloop.SleepUnlessDone(ctx, pollInterval)
		}
	}
	if err := a.options.Archive.WaitForReplay(); err != nil {
		return err
	}
	a.settledSize.Store(startSize)
	return nil
}

// getRecordableView returns the replayed ledger, or nil if it must first be extended by copyCommittedEntries.
func (a *Archiver) getRecordableView() (*ledger.View, error) {
	return a.options.Archive.FindRecordableView(a.settledSize.Load())
}

// RecordArchive checks the stored archive, and records it if the ledger needs a backup. It follows CatchUp.
// It returns the recorded size once the archive itself holds that record, or 0 if nothing waits.
func (a *Archiver) RecordArchive(ctx context.Context) (recordedSize uint64, err error) {
	view, err := a.getRecordableView()
	for view == nil && err == nil {
		if err = a.CatchUp(ctx); err == nil {
			view, err = a.getRecordableView()
		}
	}
	if err != nil {
		return 0, err
	}
	if err := a.options.CheckStorage(ctx, view); err != nil || a.options.Key == nil {
		return 0, err
	}
	if isNeeded, err := a.needsRecord(view, true); err != nil || !isNeeded {
		return 0, err
	}
	var submitErr error
	deadline := time.Now().Add(a.options.Timeout)
	for ; time.Now().Before(deadline); eventloop.SleepUnlessDone(ctx, pollInterval) {
		// The copied ledger decides, because a replica can acknowledge a record that it drops.
		submitErr = a.submitRecord(ctx, view)
		if err := a.CatchUp(ctx); err != nil {
			return 0, fmt.Errorf("the archive is valid, but may not be recorded: %w", err)
		}
		coveredSize, err := a.options.Archive.GetView().GetCoveredBackupSize(a.options.Key.GetPublicKey())
		if err != nil || coveredSize >= view.Size {
			return coveredSize, err
		}
	}
	return 0, errors.Join(fmt.Errorf("the archive is valid, but was not recorded within %s, so erasures still wait",
		a.options.Timeout), submitErr)
}

// needsRecord is View.NeedsBackup. With includesLists, one prune list that waits suffices.
func (a *Archiver) needsRecord(view *ledger.View, includesLists bool) (bool, error) {
	signer := a.options.Key.GetPublicKey()
	if isNeeded, err := view.NeedsBackup(signer); isNeeded || err != nil || !includesLists {
		return isNeeded, err
	}
	return view.HasUncoveredList(signer)
}

func (a *Archiver) submitRecord(ctx context.Context, view *ledger.View) error {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	a.submitCount++
	backup, err := archive.SignRecord(view, a.options.Key)
	if err != nil {
		return fmt.Errorf("%w: %w", identity.ErrCertificateCommand, err)
	}
	command := state.NewCommand(time.Now(), backup)
	return a.options.Replicas.SubmitBackupRecord(ctx, a.submitCount%a.options.Replicas.GetLinkCount(),
		wire.Encode(&command.Record))
}

// FollowLedger extends and records the archive until ctx ends or an error is permanent. It outlasts any outage.
func (a *Archiver) FollowLedger(ctx context.Context) error {
	a.fetcher.isFollowing, a.fetcher.logsFailures = true, true
	a.fetcher.commandBackoff = &commandBackoff{logger: a.options.Logger}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.recordContinuously(ctx) })
	group.Go(func() error {
		for {
			if err := a.advanceArchive(ctx); err != nil {
				return err
			}
		}
	})
	err := group.Wait()
	return cmp.Or(a.options.Archive.WaitForReplay(), err)
}

// advanceArchive copies the next page or, if the archive cannot be recorded as it is, every committed entry.
func (a *Archiver) advanceArchive(ctx context.Context) error {
	// Unlike getRecordableView, this does not wait for the replay. It only selects the next step.
	mayLackRelease, err := archive.MayLackRelease(a.options.Archive.GetView(), a.settledSize.Load())
	if err != nil {
		return err
	}
	if mayLackRelease {
		if err := a.copyCommittedEntries(ctx); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
			return err
		}
		return nil
	}
	page, err := a.copyPage(ctx)
	switch {
	case err != nil || page.GetEnd() != page.Checkpoint.Size:
	case a.options.IsBucket:
		a.fetcher.reportSizeAndSleep(ctx, protocol.ArchivePollInterval)
	default:
		eventloop.SleepUnlessDone(ctx, pollInterval)
	}
	return err
}

// recordContinuously checks the stored archive at the start, periodically, and before each record.
func (a *Archiver) recordContinuously(ctx context.Context) error {
	var nextCheckTime, nextListTime time.Time
	for ctx.Err() == nil {
		view, err := a.getRecordableView()
		isNeeded, pause := false, recordInterval
		if view == nil {
			view, pause = a.options.Archive.GetView(), pollInterval
		} else if a.options.Key != nil && a.recordBackoff.getRemainingDelay() == 0 {
			isNeeded, err = a.needsRecord(view, !time.Now().Before(nextListTime))
		}
		if err != nil {
			return err
		}
		if startTime := time.Now(); isNeeded || !startTime.Before(nextCheckTime) {
			if err := a.options.CheckStorage(ctx, view); err != nil {
				return err
			}
			duration := time.Since(startTime)
			nextCheckTime = time.Now().Add(max(minCheckInterval, periodicCheckPauseFactor*duration))
			if isNeeded {
				pause, nextListTime = max(pause, checkPauseFactor*duration), time.Now().Add(listRecordInterval)
				a.handleRecordResult(view.Size, a.submitRecord(ctx, view))
			}
		}
		eventloop.SleepUnlessDone(ctx, pause)
	}
	return nil
}

func (a *Archiver) handleRecordResult(size uint64, err error) {
	if !errors.Is(err, identity.ErrCertificateCommand) { // The record is signed, and no command has failed or timed out.
		a.recordBackoff.resetDelay()
	}
	switch {
	case isCommandFailure(err):
		a.recordBackoff.addFailure(err)
	case err != nil:
		a.options.Logger.Warn("cannot record the archive; retrying", "entry_count", size, "error", err)
	default:
		a.options.Logger.Info("submitted the record of the archive", "entry_count", size)
	}
}
