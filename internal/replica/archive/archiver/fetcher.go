// Package archiver extends an archive from the replicas' API, of which it trusts no single one, and records it.
package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// pollInterval is the pause after a page that leaves the archive current.
	pollInterval = 200 * time.Millisecond
	// minPageTimeout bounds the delay that one slow replica adds. It doubles whenever most links have exceeded it.
	minPageTimeout = 2 * time.Second
	maxPageTimeout = 5 * time.Minute
	// minPageBytes is the size of the page that follows a timeout. It arrives within minPageTimeout at 0.1 Mbit/s.
	minPageBytes = 16 << 10
	// failurePenalty is the time for which a link that has failed is not used, unless all have.
	failurePenalty = 10 * time.Second
)

// ErrDiverged reports that the ledger has lost entries of the archive.
var ErrDiverged = errors.New("the ledger does not extend this archive, because the referee was restored from an " +
	"older backup or has forked; keep the archive, which holds the lost records, and start another in a new directory")

// Replicas is the part of client.Client that an Archiver uses.
type Replicas interface {
	GetEndpointCount() int
	GetLinkCount() int
	ReadArchivePage(
		ctx context.Context, linkIndex int, request *keyforgev1.ReadArchivePageRequest,
	) (*keyforgev1.ReadArchivePageResponse, error)
	SubmitBackupRecord(ctx context.Context, linkIndex int, record []byte) error
}

// fetcher takes each page from the next replica in turn, so that one that is stale or slow delays only that page.
type fetcher struct {
	replicas  Replicas
	archive   *archive.Archive
	clusterID protocol.ClusterID
	logger    *slog.Logger
	// isFollowing makes the replicas report the archive's lag.
	isFollowing  bool
	logsFailures bool
	// commandBackoff is nil if a failure of the certificate's command is permanent.
	commandBackoff *commandBackoff

	secrets     secretReports
	linkIndex   int
	failures    []linkFailure
	pageTimeout time.Duration
	// pageBytes follows the link's speed.
	pageBytes uint32
	// uploadBytes limits pageBytes to what the storage accepts in time.
	uploadBytes uint32
	// timedOutLinks holds the links that have exceeded pageTimeout since it last doubled, and have not answered since.
	timedOutLinks map[int]bool
	// lastFailure is the most recent error since the last page.
	lastFailure error
}

type linkFailure struct {
	err        error
	penaltyEnd time.Time
}

// servedPage is a page with the index of the replica that has signed it.
type servedPage struct {
	*archive.VerifiedPage
	replica uint8
}

// fetchPage returns the next page, which may be empty, once two replicas agree on all that its entries do not prove.
// It retries until ctx ends, most links refuse the archive or its certificate, or the certificate's command fails
// without a commandBackoff.
func (f *fetcher) fetchPage(ctx context.Context) (*servedPage, error) {
	var candidates []*servedPage
	for {
		page, err := f.requestPage(ctx)
		if err != nil {
			return nil, err
		}
		// A replica's earlier page may be shorter, or lack data that it has since released, so only its latest counts.
		previousCount := len(candidates)
		candidates = slices.DeleteFunc(candidates, func(other *servedPage) bool { return other.replica == page.replica })
		isRepeated := len(candidates) < previousCount
		candidates = append(candidates, page)
		for _, candidate := range candidates {
			if candidate.completePrivateData(candidates) {
				f.lastFailure = nil
				return candidate, nil
			}
		}
		if isRepeated {
			f.lastFailure = fmt.Errorf("%w: no two replicas agree on an owner or on released recovery data from ledger "+
				"index %d on; list all five in the profile's endpoints", client.ErrUnavailable, page.Start)
			eventloop.SleepUnlessDone(ctx, pollInterval)
		}
	}
}

// completePrivateData replaces each unproved entry by a proved one of the other pages, or finds it repeated in one.
// It reports whether none remains.
func (p *servedPage) completePrivateData(pages []*servedPage) bool {
	for _, index := range p.Unproved {
		entry, isConfirmed := &p.Entries[index-p.Start], false
		for _, other := range pages {
			if other == p || index >= other.GetEnd() {
				continue
			}
			otherEntry := &other.Entries[index-p.Start]
			if _, isUnproved := slices.BinarySearch(other.Unproved, index); !isUnproved && hasSameRecord(entry, otherEntry) {
				*entry = *otherEntry
			}
			isConfirmed = isConfirmed || slices.Equal(wire.Encode(entry), wire.Encode(otherEntry))
		}
		if !isConfirmed {
			return false
		}
	}
	return true
}

// hasSameRecord is false only across a fork.
func hasSameRecord(a, b *log.Entry) bool { return slices.Equal(a.Record, b.Record) }

// requestPage returns the first valid page of the following links.
func (f *fetcher) requestPage(ctx context.Context) (*servedPage, error) {
	for f.commandBackoff.waitForRetry(ctx) {
		if !f.selectLink() {
			if err := f.handleFailureOfAllLinks(ctx); err != nil {
				return nil, err
			}
			continue
		}
		startTime := time.Now()
		page, err := f.callLink(ctx)
		switch {
		case err == nil:
			f.failures[f.linkIndex] = linkFailure{}
			f.adaptToResponse(time.Since(startTime))
			return page, nil
		case errors.Is(err, archive.ErrUnknownRecord):
			return nil, err
		case isCommandFailure(err) && f.commandBackoff == nil:
			return nil, err
		case isCommandFailure(err):
			f.commandBackoff.addFailure(err)
		case ctx.Err() == nil:
			if errors.Is(err, context.DeadlineExceeded) {
				f.adaptToTimeout()
			}
			if f.failures[f.linkIndex].err == nil && f.logsFailures {
				f.logger.Warn("a replica serves no page", "endpoint", f.linkIndex%f.replicas.GetEndpointCount()+1, "error", err)
			}
			f.failures[f.linkIndex] = linkFailure{err, time.Now().Add(failurePenalty)}
			f.lastFailure = fmt.Errorf("%w: endpoint %d: %w", client.ErrUnavailable,
				f.linkIndex%f.replicas.GetEndpointCount()+1, err)
		}
	}
	return nil, errors.Join(f.lastFailure, context.Cause(ctx))
}

func (f *fetcher) adaptToResponse(duration time.Duration) {
	delete(f.timedOutLinks, f.linkIndex)
	switch {
	case duration < f.pageTimeout/4 && f.pageTimeout > minPageTimeout:
		f.pageTimeout = max(f.pageTimeout/2, minPageTimeout)
	case duration < f.pageTimeout/2:
		f.pageBytes = min(2*f.pageBytes, archive.MaxPageSize)
	}
}

// adaptToTimeout requests small pages. If most links have timed out, it also doubles pageTimeout, because one entry can
// exceed any pageBytes.
func (f *fetcher) adaptToTimeout() {
	f.pageBytes, f.timedOutLinks[f.linkIndex] = minPageBytes, true
	if len(f.timedOutLinks) > len(f.failures)/2 {
		f.pageTimeout = eventloop.ComputeBackoff(f.pageTimeout, 0, maxPageTimeout)
		clear(f.timedOutLinks)
	}
}

// adaptToUpload follows the duration of storing page. Only a page that was limited by its size shows a fast link.
func (f *fetcher) adaptToUpload(duration time.Duration, page *servedPage) {
	switch {
	case duration > 2*targetUploadDuration:
		f.uploadBytes = max(f.uploadBytes/2, minUploadBytes)
	case duration < targetUploadDuration && page.GetEnd() < page.Checkpoint.Size:
		f.uploadBytes = min(2*f.uploadBytes, archive.MaxPageSize)
	}
}

// reportSizeAndSleep tells every replica the archive's size, and returns after duration. A replica learns that size
// only from a request, and its next turn is several pauses away.
func (f *fetcher) reportSizeAndSleep(ctx context.Context, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var reports sync.WaitGroup
	for linkIndex := range f.failures {
		request := f.newRequest(1)
		reports.Go(func() {
			if _, err := f.replicas.ReadArchivePage(ctx, linkIndex, request); isCommandFailure(err) {
				f.commandBackoff.addFailure(err) // requestPage logs the other failures.
			}
		})
	}
	<-ctx.Done()
	reports.Wait()
}

func (f *fetcher) newRequest(maxPageBytes uint32) *keyforgev1.ReadArchivePageRequest {
	pinned := f.archive.GetCheckpoint()
	return &keyforgev1.ReadArchivePageRequest{Follow: f.isFollowing, MaxPageBytes: maxPageBytes,
		Pin: &keyforgev1.Pin{Size: pinned.Size, Root: pinned.Root[:], Certified: true}}
}

// selectLink advances to the next link without a penalty, and reports whether there is one.
func (f *fetcher) selectLink() bool {
	for range f.failures {
		f.linkIndex = (f.linkIndex + 1) % len(f.failures)
		if !time.Now().Before(f.failures[f.linkIndex].penaltyEnd) {
			return true
		}
	}
	return false
}

func (f *fetcher) findMajorityError(target error) error {
	matches := slices.DeleteFunc(slices.Clone(f.failures), func(failure linkFailure) bool {
		return !errors.Is(failure.err, target)
	})
	if len(matches) <= len(f.failures)/2 {
		return nil
	}
	return matches[0].err
}

// handleFailureOfAllLinks returns a permanent error, or ends the penalties.
func (f *fetcher) handleFailureOfAllLinks(ctx context.Context) error {
	if f.findMajorityError(client.ErrLedgerDiverged) != nil {
		return ErrDiverged
	}
	if err := f.findMajorityError(client.ErrAccessDenied); err != nil {
		return err
	}
	for index := range f.failures {
		f.failures[index].penaltyEnd = time.Time{}
	}
	eventloop.SleepUnlessDone(ctx, pollInterval)
	return nil
}

func (f *fetcher) callLink(ctx context.Context) (*servedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, f.pageTimeout)
	defer cancel()
	response, err := f.replicas.ReadArchivePage(ctx, f.linkIndex, f.newRequest(min(f.pageBytes, f.uploadBytes)))
	if err != nil {
		return nil, err
	}
	page, approval := new(archive.Page), protocol.Approval{}
	err = errors.Join(wire.Decode(response.GetPage(), page), wire.Decode(response.GetApproval(), &approval))
	if err != nil {
		return nil, err
	}
	verified, err := f.archive.VerifyPage(page)
	if err != nil {
		return nil, err
	}
	digest := archive.ComputePageDigest(f.clusterID, response.GetPage(), response.GetArchiveSecret())
	if err := verified.Authority.VerifyReplicaApprovals(1, digest, []protocol.Approval{approval}); err != nil {
		return nil, fmt.Errorf("the signature of a page: %w", err)
	}
	return &servedPage{verified, approval.Signer}, f.secrets.addReport(approval.Signer, response)
}
