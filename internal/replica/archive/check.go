package archive

import (
	"context"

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
}

// Transcode implements wire.Value.
func (p *CheckProgress) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Size)
	wire.Uint(c, &p.NextIndex)
}

// CheckPages fails unless the archive holds the entries of view, as far as it reads: the pages that are new since the
// last check, and a bounded part of the earlier ones. It also requires the first file, which an expiry deletes first.
func (f Files) CheckPages(ctx context.Context, view *ledger.View, progress *CheckProgress) error {
	recent := &pageComparison{view: view}
	end, err := f.scanPages(ctx, max(min(progress.Size, view.Size), 2)-1, recent.comparePage)
	if err == nil && end.size < view.Size {
		err = newDamageError("it has %d of the %d entries that were replayed", end.size, view.Size)
	}
	if err != nil {
		return err
	}
	if progress.Size = view.Size; recent.start <= 1 {
		return nil
	}
	if first, err := f.findFirstStart(ctx, 1); err != nil {
		return err
	} else if first != 1 {
		return newGapError(1, first)
	}
	earlier := &pageComparison{view: view}
	end, err = f.scanFiles(ctx, max(progress.NextIndex, 1), f.Location.getCheckBytes(), earlier.comparePage)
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
