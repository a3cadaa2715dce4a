package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
)

const (
	// scanBytes bounds the files that a scan lists, and so holds in memory, at once. A file counts at least minFileBytes.
	scanBytes    = 256 << 20
	minFileBytes = 256 << 10
	// prefetchCount files are opened ahead of a scan, which hides the latency of object storage.
	prefetchCount = 32
)

// archiveScan reads the files with one listing and one head. Files with unique names overlap after a late upload or a
// second writer. A scan follows those that the heads name, and continues in an overlapping one only where they end.
type archiveScan struct {
	Files
	list listFunc
	// head is the larger of headFileName and the latest numbered one, and headName names it.
	head       archiveHead
	headName   string
	headDamage error
	// expectedSize is the largest size that the caller, the head or a listed name indicates.
	expectedSize uint64
}

// openScan reads the head before any page, so that the files hold all that it counts.
func (f Files) openScan(ctx context.Context, expectedSize uint64) (_ *archiveScan, err error) {
	s := &archiveScan{Files: f, headName: headFileName, expectedSize: expectedSize}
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

// archiveEnd is the position after the last complete page of a scan. Its zero value precedes the scan.
type archiveEnd struct {
	// size is the number of entries. The file fileName has supplied those from fileStart on, which is 0 without a file.
	size, fileStart uint64
	fileName        string
	frames          frameChain
	lastRecord      []byte
	// headSize is the size that the head expects.
	headSize uint64
	// nextStart is that of the first listed file that the scan has not reached, or 0 if it is complete.
	nextStart uint64
	// hasIncompleteFrame is set if an interrupted write follows.
	hasIncompleteFrame bool
}

func (e *archiveEnd) hasPlainName() bool { return e.fileName == formatFileName(e.fileStart) }

// scanPages checks the hashes and the order of the pages, from the file that holds the ledger index on, and passes each
// to visit.
func (f Files) scanPages(ctx context.Context, index uint64, visit func(*Page) error) (archiveEnd, error) {
	scan, err := f.openScan(ctx, index+1)
	if err != nil {
		return archiveEnd{size: 1}, err
	}
	return scan.scanRemainingFiles(ctx, index, visit)
}

func (s *archiveScan) scanRemainingFiles(
	ctx context.Context, index uint64, visit func(*Page) error,
) (end archiveEnd, err error) {
	for ; index != 0 && err == nil; index = end.nextStart {
		err = s.scanFiles(ctx, index, scanBytes, &end, visit)
	}
	return end, err
}

// scanFiles is scanPages for about maxBytes. It advances end.
func (s *archiveScan) scanFiles(
	ctx context.Context, index uint64, maxBytes int64, end *archiveEnd, visit func(*Page) error,
) error {
	files, nextStart, err := s.list.listFiles(ctx, index, maxBytes)
	if end.size == 0 {
		end.size, end.headSize = 1, s.head.Size
		if len(files) > 0 && files[0].number <= index {
			end.size = files[0].number
		}
	}
	if err == nil {
		files, err = s.selectFiles(ctx, files)
	}
	if err != nil {
		return err
	} else if len(files) == 0 && errors.Is(s.headDamage, fs.ErrNotExist) {
		return fmt.Errorf("%s is not a Keyforge archive: it has no %s", s.Location, headFileName)
	}
	opened := startPrefetch(ctx, s.Location, files)
	defer opened.closeFiles()
	for position, file := range files {
		if err := s.scanUnselectedFiles(ctx, file.number, end, visit); err != nil {
			return err
		} else if end.size < file.number || end.size > file.number && file.end == 0 && end.hasPlainName() {
			return newGapError(end.size, file.number)
		}
		input, err := opened.waitForFile(position)
		if end.size > file.number {
			continue
		} else if err == nil {
			err = s.scanNextFile(ctx, file, input, position == len(files)-1 && nextStart == 0, end, visit)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", file.name, err)
		}
	}
	end.nextStart = nextStart
	switch err := s.scanUnselectedFiles(ctx, nextStart, end, visit); {
	case err != nil:
		return err
	case end.size < nextStart:
		return newGapError(end.size, nextStart)
	case nextStart != 0:
		return nil
	case end.size < s.head.Size:
		return newDamageError("it is truncated: it has %d entries, and %s expects %d", end.size, s.headName, s.head.Size)
	}
	return s.headDamage
}

// selectFiles keeps one file for each start: that which its head names, or else the first.
func (s *archiveScan) selectFiles(ctx context.Context, files []numberedFile) (selected []numberedFile, _ error) {
	for _, file := range files {
		s.expectedSize = max(s.expectedSize, file.end)
		if len(selected) == 0 || selected[len(selected)-1].number != file.number {
			selected = append(selected, file)
		} else if head, _, err := s.readHead(ctx, formatHeadName(file.number)); err != nil {
			return nil, err
		} else if head.File == file.name {
			selected[len(selected)-1] = file
		}
	}
	return selected, nil
}

// scanUnselectedFiles advances end as far as it can, but opens no file once it has reached a nextStart other than 0.
func (s *archiveScan) scanUnselectedFiles(
	ctx context.Context, nextStart uint64, end *archiveEnd, visit func(*Page) error,
) error {
	for previousSize := uint64(0); previousSize < end.size && (nextStart == 0 || end.size < nextStart) &&
		end.fileStart != end.size && !end.hasIncompleteFrame; {
		previousSize = end.size
		for file, err := range s.listContinuations(ctx, end.size, max(nextStart, s.head.Size, s.expectedSize)) {
			if err == nil {
				err = s.scanUnselectedFile(ctx, file, nextStart == 0, end, visit)
			}
			if err != nil {
				return err
			} else if end.fileStart == previousSize {
				break
			}
		}
	}
	return nil
}

// listContinuations yields the files that may hold the ledger index. The first two need no listing, which can be older
// than the files. It searches for overlapping ones only below expectedSize.
func (s *archiveScan) listContinuations(
	ctx context.Context, index, expectedSize uint64,
) iter.Seq2[numberedFile, error] {
	return func(yield func(numberedFile, error) bool) {
		if !yield(numberedFile{name: formatFileName(index), number: index}, nil) {
			return
		}
		head, _, err := s.readHead(ctx, formatHeadName(index))
		if file, isValid := parseNumberedName(head.File); isValid && !yield(file, nil) {
			return
		}
		var files []numberedFile
		if err == nil && index < expectedSize {
			files, err = s.list.listOverlappingFiles(ctx, index)
		}
		if err != nil {
			yield(numberedFile{}, err)
			return
		}
		for _, file := range slices.Backward(files) {
			if !yield(file, nil) {
				return
			}
		}
	}
}

// scanUnselectedFile leaves end as it is if file is absent.
func (s *archiveScan) scanUnselectedFile(
	ctx context.Context, file numberedFile, isLast bool, end *archiveEnd, visit func(*Page) error,
) error {
	input, err := s.Location.openFile(ctx, file.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = s.scanNextFile(ctx, file, input, isLast, end, visit)
		_ = input.Close() // It was only read.
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file.name, err)
	}
	return nil
}

// scanNextFile is scanFile, except that the last file may end with an interrupted write after the synced part.
func (s *archiveScan) scanNextFile(
	ctx context.Context, file numberedFile, input io.Reader, isLast bool, end *archiveEnd, visit func(*Page) error,
) error {
	err := s.scanFile(ctx, file, input, end, visit)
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

// scanFile advances end over a file that holds that ledger index. It skips the entries that end has passed, and the
// whole file if those are from another branch of the ledger.
func (f Files) scanFile(
	ctx context.Context, file numberedFile, reader io.Reader, end *archiveEnd, visit func(*Page) error,
) error {
	input := bufio.NewReaderSize(reader, 64<<10)
	if magic, _ := readMagic(input); magic != pagesMagic {
		return newDamageError("the file does not start with %q", pagesMagic)
	}
	frames, err := readFileHeader(input, f.Genesis, f.Key)
	if err != nil {
		return err
	}
	next := *end
	next.fileStart, next.fileName, next.frames = end.size, file.name, frames
	if file.number == end.size {
		*end = next
	}
	for pageStart := file.number; ctx.Err() == nil; pageStart = end.size {
		payload, err := next.frames.readFrame(input)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return incompleteFrameError{err}
		}
		page, err := next.frames.decodePage(payload, pageStart)
		if err != nil {
			return err
		}
		if pageStart != end.size {
			if pageStart > end.size || page.GetEnd() <= end.size ||
				!log.HaveSameHash(page.Entries[end.size-1-pageStart].Record, end.lastRecord) {
				return nil
			}
			page.dropEntriesBefore(end.size)
		}
		if next.size = page.GetEnd(); len(page.Entries) > 0 {
			next.lastRecord = bytes.Clone(page.Entries[len(page.Entries)-1].Record)
		}
		if err := visit(page); err != nil {
			return err
		}
		*end = next
	}
	return ctx.Err()
}
