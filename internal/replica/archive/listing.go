package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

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

func formatNumberedName(prefix string, number uint64) string {
	return fmt.Sprintf("%s%020d", prefix, number)
}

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
	ctx context.Context, prefix string, minNumber uint64, pageSize int,
	visit func(number uint64, file objectstore.Object) bool,
) error {
	for startAfter := formatNumberedName(prefix, max(minNumber, 1)-1); ; {
		files, err := list(ctx, startAfter, pageSize)
		if err != nil {
			return err
		}
		for _, file := range files {
			suffix, hasPrefix := strings.CutPrefix(file.Name, prefix)
			number, err := strconv.ParseUint(suffix, 10, 64)
			if !hasPrefix || err == nil && file.Name == formatNumberedName(prefix, number) && !visit(number, file) {
				return nil
			}
			startAfter = file.Name
		}
		if len(files) < pageSize {
			return nil
		}
	}
}

// findFirstNumber returns the lowest number that visitNumberedFiles visits, or 0 if there is none.
func (list listFunc) findFirstNumber(ctx context.Context, prefix string, minNumber uint64) (first uint64, err error) {
	err = list.visitNumberedFiles(ctx, prefix, minNumber, 1, func(number uint64, _ objectstore.Object) bool {
		first = number
		return false
	})
	return first, err
}

// listFileStarts returns the starts of about maxBytes of files, from the one that holds the ledger index. nextStart is
// that of the following file, or 0.
func (list listFunc) listFileStarts(
	ctx context.Context, index uint64, maxBytes int64,
) (starts []uint64, nextStart uint64, _ error) {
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
	err := list.visitNumberedFiles(ctx, pagesFilePrefix, minStart, listLimit,
		func(start uint64, file objectstore.Object) bool {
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
