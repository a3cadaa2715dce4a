package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	headFileName    = "head.json"
	maxHeadFileSize = 4 << 10
	pagesFilePrefix = "pages-"
	headsFilePrefix = "heads-"
	// scanBytes bounds the files that a scan lists, and so holds in memory, at once. A file counts at least minFileBytes.
	scanBytes    = 256 << 20
	minFileBytes = 256 << 10
	// prefetchCount files are opened ahead of a scan, which hides the latency of object storage.
	prefetchCount = 32
)

// Files reads the stored archive of one cluster. A writer may be running.
type Files struct {
	Location Location
	Genesis  *protocol.Genesis
	// Key may be nil if no file is encrypted.
	Key *Key
	// KeepsPlaintext makes a DirectoryWriter use Key only after an encrypted file. A Bucket is always encrypted.
	KeepsPlaintext bool
}

// archiveHead says how far the archive has been synced. It tells a truncation from a write that a crash interrupted.
type archiveHead struct {
	Size uint64 `json:"size"`
}

func encodeHead(size uint64) []byte {
	content, _ := json.Marshal(archiveHead{size}) // An integer always encodes.
	return append(content, '\n')
}

// formatHeadName returns the name of the head that a bucketWriter starts at size. The latest one is listed first.
func formatHeadName(size uint64) string {
	return formatNumberedName(headsFilePrefix, math.MaxUint64-size)
}

// readHead returns damage for a head that is absent or invalid, and err if the location fails.
func (f Files) readHead(ctx context.Context, name string) (head archiveHead, damage, err error) {
	file, err := f.Location.openFile(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return head, fmt.Errorf("%w: %s: %w", ErrDamaged, name, fs.ErrNotExist), nil
	} else if err != nil {
		return head, nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxHeadFileSize))
	if err == nil {
		err = wire.DecodeJSON(content, &head)
	}
	if err != nil {
		return head, newDamageError("%s: %v", name, err), nil
	}
	return head, nil, nil
}

// formatFileName returns the name of the file whose first page starts at a ledger index.
func formatFileName(start uint64) string { return formatNumberedName(pagesFilePrefix, start) }

// archiveScan reads the files with one listing and one head.
type archiveScan struct {
	Files
	list listFunc
	// head is the larger of headFileName and the latest numbered one, and headName names it.
	head       archiveHead
	headName   string
	headDamage error
}

// openScan reads the head before any page, so that the files hold all that it counts.
func (f Files) openScan(ctx context.Context) (_ *archiveScan, err error) {
	s := &archiveScan{Files: f, headName: headFileName}
	if s.list, err = f.Location.openListing(); err != nil {
		return nil, err
	}
	if s.head, s.headDamage, err = f.readHead(ctx, headFileName); err != nil {
		return nil, err
	}
	number, err := s.list.findFirstNumber(ctx, headsFilePrefix, 1)
	if number == 0 {
		return s, err
	}
	name := formatNumberedName(headsFilePrefix, number)
	head, damage, err := f.readHead(ctx, name)
	if s.headDamage = cmp.Or(s.headDamage, damage); head.Size > s.head.Size {
		s.head, s.headName = head, name
	}
	return s, err
}

// archiveEnd is the position after the last complete page of a scan.
type archiveEnd struct {
	// size is the number of entries, and fileStart is 0 if there is no file.
	size, fileStart uint64
	frames          frameChain
	// headSize is the size that the head expects.
	headSize uint64
	// isComplete is set if no file follows, and hasIncompleteFrame if an interrupted write does.
	isComplete, hasIncompleteFrame bool
}

// scanPages checks the hashes and the order of the pages, from the file that holds the ledger index on, and passes each
// to visit.
func (f Files) scanPages(ctx context.Context, index uint64, visit func(*Page) error) (archiveEnd, error) {
	scan, err := f.openScan(ctx)
	if err != nil {
		return archiveEnd{size: 1}, err
	}
	return scan.scanRemainingFiles(ctx, index, visit)
}

func (s *archiveScan) scanRemainingFiles(
	ctx context.Context, index uint64, visit func(*Page) error,
) (end archiveEnd, err error) {
	for ; !end.isComplete && err == nil; index = end.size {
		end, err = s.scanFiles(ctx, index, scanBytes, visit)
	}
	return end, err
}

// scanFiles is scanPages for about maxBytes.
func (s *archiveScan) scanFiles(
	ctx context.Context, index uint64, maxBytes int64, visit func(*Page) error,
) (archiveEnd, error) {
	end := archiveEnd{size: 1, headSize: s.head.Size}
	starts, nextStart, err := s.list.listFileStarts(ctx, index, maxBytes)
	switch {
	case err != nil:
		return end, err
	case len(starts) == 0 && errors.Is(s.headDamage, fs.ErrNotExist):
		return end, fmt.Errorf("%s is not a Keyforge archive: it has no %s", s.Location, headFileName)
	case len(starts) > 0 && starts[0] <= index:
		end.size = starts[0]
	}
	files := startPrefetch(ctx, s.Location, starts)
	defer files.closeFiles()
	for position, fileStart := range starts {
		if err := s.scanUnlistedFiles(ctx, fileStart, &end, visit); err != nil {
			return end, err
		}
		file, err := files.waitForFile(position)
		if err == nil {
			err = s.scanNextFile(ctx, file, position == len(starts)-1 && nextStart == 0, &end, visit)
		}
		if err != nil {
			return end, fmt.Errorf("%s: %w", formatFileName(fileStart), err)
		}
	}
	if err := s.scanUnlistedFiles(ctx, nextStart, &end, visit); err != nil || nextStart != 0 {
		return end, err
	}
	if end.isComplete = true; end.size < s.head.Size {
		return end, newDamageError("it is truncated: it has %d entries, and %s expects %d", end.size, s.headName,
			s.head.Size)
	}
	return end, s.headDamage
}

// scanUnlistedFiles advances end up to nextStart or, if that is 0, over the last file. It opens each file by its name,
// because a listing can be older than the files.
func (s *archiveScan) scanUnlistedFiles(
	ctx context.Context, nextStart uint64, end *archiveEnd, visit func(*Page) error,
) error {
	for (nextStart == 0 || end.size < nextStart) && end.fileStart != end.size && !end.hasIncompleteFrame {
		name := formatFileName(end.size)
		file, err := s.Location.openFile(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err == nil {
			err = s.scanNextFile(ctx, file, nextStart == 0, end, visit)
			_ = file.Close() // It was only read.
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if nextStart != 0 && end.size != nextStart {
		return newGapError(end.size, nextStart)
	}
	return nil
}

// scanNextFile is scanFile, except that the last file may end with an interrupted write after the synced part.
func (s *archiveScan) scanNextFile(
	ctx context.Context, file io.Reader, isLast bool, end *archiveEnd, visit func(*Page) error,
) error {
	err := s.scanFile(ctx, file, end, visit)
	end.hasIncompleteFrame = errors.Is(err, errIncompleteFrame) && isLast && end.size >= s.head.Size
	if end.hasIncompleteFrame {
		return nil
	}
	return err
}

func newGapError(size, nextStart uint64) error {
	return newDamageError("the entries end at ledger index %d, and the next file is %s", size-1, formatFileName(nextStart))
}

// errIncompleteFrame marks damage that a crash can cause after the synced part of a file.
var errIncompleteFrame = errors.New("incomplete frame")

type incompleteFrameError struct{ error }

func (e incompleteFrameError) Unwrap() []error { return []error{e.error, errIncompleteFrame} }

// scanFile advances end over the file that starts there.
func (f Files) scanFile(ctx context.Context, file io.Reader, end *archiveEnd, visit func(*Page) error) (err error) {
	input := bufio.NewReaderSize(file, 64<<10)
	if magic, _ := readMagic(input); magic != pagesMagic {
		return newDamageError("the file does not start with %q", pagesMagic)
	}
	if end.frames, err = readFileHeader(input, f.Genesis, f.Key); err != nil {
		return err
	}
	end.fileStart = end.size
	for ctx.Err() == nil {
		payload, err := end.frames.readFrame(input)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return incompleteFrameError{err}
		}
		page, err := end.frames.decodePage(payload, end.size)
		if err != nil {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		end.size = page.GetEnd()
	}
	return ctx.Err()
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
		switch {
		case page.GetEnd() == view.Size:
			isOwnReplay = page.Checkpoint.VerifyConsistency(view.ComputeCheckpoint(), page.Proof) == nil
		case isOwnReplay:
			return resumed.replayStoredPage(page)
		}
		return nil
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
