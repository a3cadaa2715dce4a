package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
)

// listLimit is the most that S3 returns at once.
const listLimit = 1000

// listFunc returns the first limit files whose names follow startAfter, in byte order. It may omit recent files.
type listFunc func(ctx context.Context, startAfter string, limit int) ([]objectstore.Object, error)

// openListing reads the names once, because a directory cannot be listed from a given name on.
func (d Directory) openListing() (listFunc, error) {
	directory, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return func(_ context.Context, startAfter string, limit int) (files []objectstore.Object, _ error) {
		first, _ := slices.BinarySearch(names, startAfter+"\x00")
		for _, name := range names[first:min(first+limit, len(names))] {
			file := objectstore.Object{Name: name}
			if info, err := os.Lstat(filepath.Join(string(d), name)); err == nil { // A temporary file may be gone.
				file.Size = info.Size()
			}
			files = append(files, file)
		}
		return files, nil
	}, err
}

func (b Bucket) openListing() (listFunc, error) { return b.ListObjects, nil }

// isNewLocation reports whether location is empty. It fails if it holds only other files than an archive's.
func isNewLocation(ctx context.Context, location Location) (isNew bool, _ error) {
	list, err := location.openListing()
	if err != nil {
		return false, err
	}
	files, err := list(ctx, "", listLimit)
	for _, file := range files {
		switch name := file.Name; {
		case name == headFileName || strings.HasPrefix(name, headsFilePrefix) || strings.HasPrefix(name, pagesFilePrefix):
			return false, nil
		case name != "lost+found" && !strings.HasPrefix(name, "."):
			err = fmt.Errorf("%s contains %s, expected an archive or an empty directory", location, name)
		}
	}
	return true, err
}

// visitNumberedFiles visits the files with prefix and a number of at least minNumber, in order, until visit returns
// false.
func (list listFunc) visitNumberedFiles(
	ctx context.Context, prefix string, minNumber uint64, pageSize int, visit func(numberedFile) bool,
) error {
	// The dot follows the hyphen of a unique name.
	for startAfter := formatNumberedName(prefix, max(minNumber, 1)-1) + "."; ; {
		objects, err := list(ctx, startAfter, pageSize)
		if err != nil {
			return err
		}
		for _, object := range objects {
			file, isValid := parseNumberedName(object.Name)
			if file.byteCount = object.Size; !strings.HasPrefix(object.Name, prefix) || isValid && !visit(file) {
				return nil
			}
			startAfter = object.Name
		}
		if len(objects) < pageSize {
			return nil
		}
	}
}

// findFirstNumber returns the lowest number that visitNumberedFiles visits, or 0 if there is none.
func (list listFunc) findFirstNumber(ctx context.Context, prefix string, minNumber uint64) (first uint64, err error) {
	err = list.visitNumberedFiles(ctx, prefix, minNumber, 1, func(file numberedFile) bool {
		first = file.number
		return false
	})
	return first, err
}

// listFiles returns about maxBytes of files of pages, from the last start that does not exceed the ledger index.
// nextStart is that of the following file, or 0.
func (list listFunc) listFiles(
	ctx context.Context, index uint64, maxBytes int64,
) (files []numberedFile, nextStart uint64, _ error) {
	// A bucket lists only forward.
	minStart := index
	for distance := uint64(64); minStart > 1; distance *= 16 {
		if first, err := list.findFirstNumber(ctx, pagesFilePrefix, minStart); err != nil {
			return nil, 0, err
		} else if first != 0 && first <= index {
			break
		}
		minStart -= min(minStart-1, distance)
	}
	var byteCount int64
	err := list.visitNumberedFiles(ctx, pagesFilePrefix, minStart, listLimit, func(file numberedFile) bool {
		switch {
		case len(files) > 0 && files[len(files)-1].number == file.number:
		case file.number <= index:
			files, byteCount = nil, 0
		case byteCount >= maxBytes:
			nextStart = file.number
			return false
		}
		files, byteCount = append(files, file), byteCount+max(file.byteCount, minFileBytes)
		return true
	})
	return files, nextStart, err
}

// listOverlappingFiles returns the files with unique names that hold the ledger index.
func (list listFunc) listOverlappingFiles(ctx context.Context, index uint64) (files []numberedFile, err error) {
	minStart := index - min(index, log.MaxSegmentLength)
	err = list.visitNumberedFiles(ctx, pagesFilePrefix, minStart, listLimit, func(file numberedFile) bool {
		if file.number <= index && index < file.end {
			files = append(files, file)
		}
		return file.number <= index
	})
	return files, err
}
