package archive

import (
	"context"
	"errors"
	"iter"
)

var errReaderClosed = errors.New("the reader is closed")

// EntryReader returns the stored entries of an archive in order. It checks no certification.
type EntryReader struct {
	nextPage func() (*Page, error, bool)
	// Close releases the files.
	Close func()
	page  *Page
}

// NewEntryReader returns a reader that is valid until ctx ends.
func (f Files) NewEntryReader(ctx context.Context) *EntryReader {
	r := &EntryReader{page: new(Page)}
	r.nextPage, r.Close = iter.Pull2(func(yield func(*Page, error) bool) {
		if _, err := f.scanPages(ctx, 1, func(page *Page) error {
			if !yield(page, nil) {
				return errReaderClosed
			}
			return nil
		}); err != nil && !errors.Is(err, errReaderClosed) {
			yield(nil, err)
		}
	})
	return r
}

// FindEntry returns the encoded record at index, or nil if the archive ends before it. Indices ascend from 1.
func (r *EntryReader) FindEntry(index uint64) ([]byte, error) {
	for index >= r.page.GetEnd() {
		page, err, hasPage := r.nextPage()
		if err != nil || !hasPage {
			return nil, err
		}
		r.page = page
	}
	return r.page.Entries[index-r.page.Start].Record, nil
}
