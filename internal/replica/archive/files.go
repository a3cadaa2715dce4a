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
	"strconv"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
)

const (
	headFileName    = "head.json"
	maxHeadFileSize = 4 << 10
	pagesFilePrefix = "pages-"
	// listLimit is the most that S3 returns at once.
	listLimit = 1000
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

// readHead returns damage for a head that is absent or invalid, and err if the location fails.
func (f Files) readHead(ctx context.Context) (head archiveHead, damage, err error) {
	file, err := f.Location.openFile(ctx, headFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return head, fmt.Errorf("%w: %s: %w", ErrDamaged, headFileName, fs.ErrNotExist), nil
	} else if err != nil {
		return head, nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxHeadFileSize))
	if err == nil {
		err = wire.DecodeJSON(content, &head)
	}
	if err != nil {
		return head, newDamageError("%s: %v", headFileName, err), nil
	}
	return head, nil, nil
}

// formatFileName returns the name of the file whose first page starts at a ledger index.
func formatFileName(start uint64) string { return fmt.Sprintf("%s%020d", pagesFilePrefix, start) }

// isNewLocation reports whether location is empty. It fails if it holds only other files than an archive's.
func isNewLocation(ctx context.Context, location Location) (isNew bool, _ error) {
	files, err := location.listFiles(ctx, "", listLimit)
	for _, file := range files {
		switch name := file.Name; {
		case name == headFileName || strings.HasPrefix(name, pagesFilePrefix):
			return false, nil
		case name != "lost+found" && !strings.HasPrefix(name, "."):
			err = fmt.Errorf("%s contains %s, expected an archive or an empty directory", location, name)
		}
	}
	return true, err
}

// listPageFiles visits the files that start at ledger index minStart or later, in order, until visit returns false.
func (f Files) listPageFiles(
	ctx context.Context, minStart uint64, pageSize int, visit func(start uint64, file objectstore.Object) bool,
) error {
	for startAfter := formatFileName(max(minStart, 1) - 1); ; {
		files, err := f.Location.listFiles(ctx, startAfter, pageSize)
		for _, file := range files {
			start, parseErr := strconv.ParseUint(strings.TrimPrefix(file.Name, pagesFilePrefix), 10, 64)
			if startAfter = file.Name; parseErr == nil && file.Name == formatFileName(start) && !visit(start, file) {
				return nil
			}
		}
		if err != nil || len(files) < pageSize {
			return err
		}
	}
}

// findFirstStart returns the start of the first file at or after minStart, or 0 if there is none.
func (f Files) findFirstStart(ctx context.Context, minStart uint64) (first uint64, err error) {
	err = f.listPageFiles(ctx, minStart, 1, func(start uint64, _ objectstore.Object) bool { first = start; return false })
	return first, err
}

// listFileStarts returns the starts of about maxBytes of files, from the one that holds the ledger index. nextStart is
// that of the following file, or 0.
func (f Files) listFileStarts(
	ctx context.Context, index uint64, maxBytes int64,
) (starts []uint64, nextStart uint64, _ error) {
	// A bucket lists only forward.
	minStart := index
	for distance := uint64(64); minStart > 1; distance *= 16 {
		if first, err := f.findFirstStart(ctx, minStart); err != nil {
			return nil, 0, err
		} else if first != 0 && first <= index {
			break
		}
		minStart -= min(minStart-1, distance)
	}
	var byteCount int64
	err := f.listPageFiles(ctx, minStart, listLimit, func(start uint64, file objectstore.Object) bool {
		if start <= index {
			starts, byteCount = nil, 0
		}
		if byteCount >= maxBytes {
			nextStart = start
			return false
		}
		starts, byteCount = append(starts, start), byteCount+max(file.Size, minFileBytes)
		return true
	})
	return starts, nextStart, err
}

// archiveEnd is the position after the last complete page of a scan.
type archiveEnd struct {
	// size is the number of entries, and fileStart is 0 if there is no file.
	size, fileStart uint64
	frames          frameChain
	// isComplete is set if no file follows, and hasIncompleteFrame if an interrupted write does.
	isComplete, hasIncompleteFrame bool
}

// scanPages checks the hashes and the order of the pages, from the file that holds the ledger index on, and passes each
// to visit.
func (f Files) scanPages(ctx context.Context, index uint64, visit func(*Page) error) (end archiveEnd, err error) {
	for ; !end.isComplete && err == nil; index = end.size {
		end, err = f.scanFiles(ctx, index, scanBytes, visit)
	}
	return end, err
}

// scanFiles is scanPages for about maxBytes.
func (f Files) scanFiles(
	ctx context.Context, index uint64, maxBytes int64, visit func(*Page) error,
) (archiveEnd, error) {
	end := archiveEnd{size: 1}
	head, headDamage, err := f.readHead(ctx) // First, so that the files hold all that it counts.
	if err != nil {
		return end, err
	}
	starts, nextStart, err := f.listFileStarts(ctx, index, maxBytes)
	switch {
	case err != nil:
		return end, err
	case len(starts) == 0 && errors.Is(headDamage, fs.ErrNotExist):
		return end, fmt.Errorf("%s is not a Keyforge archive: it has no %s", f.Location, headFileName)
	case len(starts) > 0 && starts[0] <= index:
		end.size = starts[0]
	}
	files := startPrefetch(ctx, f.Location, starts)
	defer files.closeFiles()
	for position, fileStart := range starts {
		if fileStart != end.size {
			return end, newGapError(end.size, fileStart)
		}
		file, err := files.waitForFile(position)
		if err == nil {
			err = f.scanFile(ctx, file, &end, visit)
		}
		isLast := position == len(starts)-1 && nextStart == 0
		end.hasIncompleteFrame = errors.Is(err, errIncompleteFrame) && isLast && end.size >= head.Size
		if err != nil && !end.hasIncompleteFrame {
			return end, fmt.Errorf("%s: %w", formatFileName(fileStart), err)
		}
	}
	end.isComplete = nextStart == 0
	switch {
	case !end.isComplete && nextStart != end.size:
		return end, newGapError(end.size, nextStart)
	case !end.isComplete:
		return end, nil
	case end.size < head.Size:
		return end, newDamageError("it is truncated: it has %d entries, and %s expects %d", end.size, headFileName, head.Size)
	}
	return end, headDamage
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
