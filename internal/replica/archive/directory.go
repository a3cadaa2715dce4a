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
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	headFileName    = "head.json"
	maxHeadFileSize = 4 << 10
	pagesFilePrefix = "pages-"
)

// directoryHead says how far the archive has been synced. It tells a truncation from a write that a crash interrupted.
type directoryHead struct {
	Size uint64 `json:"size"`
}

func readHead(directory string) (head directoryHead, err error) {
	content, err := fileio.ReadFile(filepath.Join(directory, headFileName), maxHeadFileSize)
	if err == nil {
		err = wire.DecodeJSON(content, &head)
	}
	if err != nil {
		return head, newDamageError("%s: %v", headFileName, err)
	}
	return head, nil
}

func writeHead(directory string, head directoryHead) error {
	content, err := json.Marshal(head)
	if err != nil {
		return err
	}
	return fileio.ReplaceFile(filepath.Join(directory, headFileName), append(content, '\n'), 0o600)
}

// formatFileName returns the name of the file whose first page starts at a ledger index.
func formatFileName(start uint64) string { return fmt.Sprintf("%s%020d", pagesFilePrefix, start) }

// listFileStarts returns the first ledger index of each file, in ascending order.
func listFileStarts(directory string) (starts []uint64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		start, parseErr := strconv.ParseUint(strings.TrimPrefix(entry.Name(), pagesFilePrefix), 10, 64)
		if parseErr == nil && entry.Name() == formatFileName(start) {
			starts = append(starts, start)
		}
	}
	return starts, err
}

// directoryEnd is the position after the last complete page.
type directoryEnd struct {
	// size is the number of entries, and fileStart is 0 if there is no file.
	size, fileStart uint64
	frames          frameChain
}

// scanDirectory checks the hashes and the order of the pages, from the file that holds the ledger index start on.
// It passes each page to visit. A writer may be running.
func scanDirectory(
	ctx context.Context, directory string, genesis *protocol.Genesis, start uint64, visit func(*Page) error,
) (directoryEnd, error) {
	head, headErr := readHead(directory) // First, so that the files hold all that it counts.
	end := directoryEnd{size: 1}
	starts, err := listFileStarts(directory)
	if err != nil {
		return end, err
	}
	if _, err := os.Stat(filepath.Join(directory, headFileName)); errors.Is(err, fs.ErrNotExist) && len(starts) == 0 {
		return end, fmt.Errorf("%s is not a Keyforge archive: it has no %s", directory, headFileName)
	}
	for start > 1 && len(starts) > 1 && starts[1] <= start {
		starts, end.size = starts[1:], starts[1]
	}
	for index, fileStart := range starts {
		if fileStart != end.size {
			return end, newDamageError("the entries end at ledger index %d, and the next file is %s", end.size-1,
				formatFileName(fileStart))
		}
		err := end.scanFile(ctx, directory, genesis, visit)
		isInterruptedWrite := errors.Is(err, errIncompleteFrame) && index == len(starts)-1 && end.size >= head.Size
		if err != nil && !isInterruptedWrite {
			return end, fmt.Errorf("%s: %w", formatFileName(fileStart), err)
		}
	}
	if end.size < head.Size {
		return end, newDamageError("it is truncated: it has %d entries, and %s expects %d", end.size, headFileName, head.Size)
	}
	return end, headErr
}

// errIncompleteFrame marks damage that a crash can cause after the synced part of a file.
var errIncompleteFrame = errors.New("incomplete frame")

type incompleteFrameError struct{ error }

func (e incompleteFrameError) Unwrap() []error { return []error{e.error, errIncompleteFrame} }

// scanFile advances over the file that starts at e.size.
func (e *directoryEnd) scanFile(
	ctx context.Context, directory string, genesis *protocol.Genesis, visit func(*Page) error,
) error {
	file, err := os.Open(filepath.Join(directory, formatFileName(e.size)))
	if err != nil {
		return err
	}
	defer file.Close()
	evictCachedPages(file)
	input := bufio.NewReaderSize(file, 1<<20)
	if magic, _ := readMagic(input); magic != pagesMagic {
		return newDamageError("the file does not start with %q", pagesMagic)
	}
	if e.frames, err = readFileHeader(input, genesis); err != nil {
		return err
	}
	e.fileStart = e.size
	for ctx.Err() == nil {
		payload, err := e.frames.readFrame(input)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return incompleteFrameError{err}
		}
		page, err := decodeStoredPage(payload, e.size)
		if err != nil {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		e.size = page.GetEnd()
	}
	return ctx.Err()
}

// RestoreDirectory passes the entries of an archive to rebuilder, whose store must be empty.
// After ErrDamaged, that store holds the intact part.
func RestoreDirectory(ctx context.Context, directory string, rebuilder *ledger.Rebuilder) error {
	restored := New(nil, rebuilder)
	_, err := scanDirectory(ctx, directory, rebuilder.GetView().Genesis, 1, restored.replayStoredPage)
	return cmp.Or(restored.WaitForReplay(), err)
}

// CheckDirectory reads a whole archive, and fails unless it is intact and starts with the entries of view.
// A writer may be running.
func CheckDirectory(ctx context.Context, directory string, view *ledger.View) error {
	hasher := log.NewEntryHasher(view.Genesis)
	_, err := scanDirectory(ctx, directory, view.Genesis, 1, func(page *Page) error {
		for _, entry := range page.Entries[:min(uint64(len(page.Entries)), view.Size-hasher.GetSize())] {
			hasher.AddEntry(entry.Record)
		}
		return nil
	})
	if err == nil && hasher.ComputeCheckpoint().Root != view.ComputeCheckpoint().Root {
		return newDamageError("it does not start with the %d entries that were replayed", view.Size)
	}
	return err
}
