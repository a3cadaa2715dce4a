package archive

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CheckProgress is the state of the repeated checks of one archive. With the zero value, a check reads all of it.
type CheckProgress struct {
	// Size is the number of entries that have been read back at least once.
	Size uint64
	// NextIndex is the ledger index at which the cyclic reading of those continues, or 0.
	NextIndex uint64
	// listing is that of the last check.
	listing fileListing
}

// fileListing describes the files that no longer grow.
type fileListing struct {
	// lastStart is the start of the last file, or 0.
	lastStart uint64
	// digest covers the names and sizes of the files before that one.
	digest [sha256.Size]byte
}

// Transcode implements wire.Value.
func (p *CheckProgress) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Size)
	wire.Uint(c, &p.NextIndex)
	wire.Uint(c, &p.listing.lastStart)
	c.Fixed(p.listing.digest[:])
}

// extendListing lists all files, and reports whether they begin with those of previous.
func (s *archiveScan) extendListing(
	ctx context.Context, previous fileListing,
) (current fileListing, isPrefix bool, err error) {
	var digest [sha256.Size]byte
	err = s.list.visitNumberedFiles(ctx, pagesFilePrefix, 1, listLimit, func(file numberedFile) bool {
		current = fileListing{file.number, digest}
		digest = sha256.Sum256(fmt.Appendf(nil, "%x,%d,%d", digest, file.number, file.byteCount))
		isPrefix = isPrefix || current == previous
		return true
	})
	return current, isPrefix, err
}

// CheckPages fails unless the archive holds the entries of view. It reads the pages that are new since the last check,
// and a bounded part of the earlier ones. It reads all of them if an earlier file is absent or has another size.
func (f Files) CheckPages(ctx context.Context, view *ledger.View, progress *CheckProgress) error {
	scan, err := f.openScan(ctx, view.Size)
	if err != nil {
		return err
	}
	listing, isPrefix, err := scan.extendListing(ctx, progress.listing) // First, so that the scan covers its new files.
	if err != nil {
		return err
	} else if !isPrefix {
		*progress = CheckProgress{}
	}
	recent := &pageComparison{view: view}
	end, err := scan.scanRemainingFiles(ctx, max(min(progress.Size, view.Size), 2)-1, recent.comparePage)
	if err == nil && end.size < view.Size {
		err = newDamageError("it has %d of the %d entries that were replayed", end.size, view.Size)
	}
	if err != nil {
		return err
	}
	if progress.Size, progress.listing = view.Size, listing; recent.start <= 1 {
		return nil
	}
	earlier, end := &pageComparison{view: view}, archiveEnd{}
	err = scan.scanFiles(ctx, max(progress.NextIndex, 1), f.Location.getCheckBytes(), &end, earlier.comparePage)
	if err != nil {
		return err
	}
	if progress.NextIndex = end.size; end.size >= recent.start {
		progress.NextIndex = 0
	}
	return nil
}

// pageComparison compares consecutive pages with the hashes of a view.
type pageComparison struct {
	view *ledger.View
	// start is that of the first page, or 0.
	start  uint64
	hasher log.EntryHasher
}

func (c *pageComparison) comparePage(page *Page) (err error) {
	if page.Start >= c.view.Size {
		return nil
	}
	if c.start == 0 {
		c.start = page.Start
		if c.hasher, err = c.view.NewPrefixHasher(page.Start); err != nil {
			return err
		}
	}
	for _, entry := range page.Entries[:min(page.GetEnd(), c.view.Size)-page.Start] {
		c.hasher.AddEntry(entry.Record)
	}
	expected, err := c.view.ComputePrefixCheckpoint(c.hasher.GetSize())
	if err == nil && c.hasher.ComputeCheckpoint().Root != expected.Root {
		return newDamageError("the page at ledger index %d differs from the entries that were replayed", page.Start)
	}
	return err
}
