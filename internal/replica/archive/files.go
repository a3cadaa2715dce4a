package archive

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Files reads the stored archive of one cluster. A writer may be running.
type Files struct {
	Location Location
	Genesis  *protocol.Genesis
	// Key may be nil if no file is encrypted.
	Key *Key
	// KeepsPlaintext makes a DirectoryWriter use Key only after an encrypted file. A Bucket is always encrypted.
	KeepsPlaintext bool
	// ProtocolVersion is one that the ledger is known to have selected, perhaps beyond the archive's end, or 0.
	ProtocolVersion protocol.Version
}

// RestoreLedger passes the entries of the archive to rebuilder, whose store must be empty.
// After ErrDamaged, that store holds the intact part.
func (f Files) RestoreLedger(ctx context.Context, rebuilder *ledger.Rebuilder) error {
	restored := New(nil, rebuilder)
	_, err := f.scanPages(ctx, 1, restored.replayStoredPage)
	return cmp.Or(restored.WaitForReplay(), err)
}

// ErrForeignReplay is the error of Writer.ResumeArchive for a store that is not a replay of the archive.
var ErrForeignReplay = errors.New("the replayed ledger is not that of the archive")

// resumeReplay replays the pages that rebuilder's store lacks, and returns the archive. It reads no earlier file.
func (f Files) resumeReplay(ctx context.Context, rebuilder *ledger.Rebuilder) (*Archive, archiveEnd, error) {
	view := rebuilder.GetView()
	resumed, isOwnReplay := New(nil, rebuilder), view.Size == 1
	end, err := f.scanPages(ctx, max(view.Size-1, 1), func(page *Page) error {
		if page.Start < view.Size && view.Size <= page.GetEnd() { // The replay may have read a shorter, overlapping page.
			page.dropEntriesBefore(view.Size)
			hasher := view.NewEntryHasher()
			for _, entry := range page.Entries {
				hasher.AddEntry(entry.Record)
			}
			isOwnReplay = page.Checkpoint.VerifyConsistency(hasher.ComputeCheckpoint(), page.Proof) == nil
		}
		if !isOwnReplay || page.GetEnd() == view.Size {
			return nil
		}
		return resumed.replayStoredPage(page)
	})
	if err = cmp.Or(resumed.WaitForReplay(), err); err == nil && !isOwnReplay {
		err = ErrForeignReplay
	}
	return resumed, end, err
}

// Writer extends a stored archive.
type Writer interface {
	PageWriter
	io.Closer
	// ResumeArchive replays the pages that rebuilder's store lacks, and returns the archive. It reads no earlier file.
	ResumeArchive(ctx context.Context, rebuilder *ledger.Rebuilder) (*Archive, error)
}

// OpenWriter creates the archive if its location is absent or empty. The writer is valid until ctx ends.
func (f Files) OpenWriter(ctx context.Context) (Writer, error) {
	if bucket, isBucket := f.Location.(Bucket); isBucket {
		return openBucket(ctx, f, bucket)
	}
	return openDirectory(ctx, f)
}
