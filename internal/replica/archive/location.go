package archive

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
)

// Location holds the files of an archive: a Directory or a Bucket. A copy of one's files is valid in the other.
type Location interface {
	String() string
	openListing() (listFunc, error)
	// openFile returns an error that wraps fs.ErrNotExist for an absent file. A failed read of the result is damage.
	openFile(ctx context.Context, name string) (io.ReadCloser, error)
	// getCheckBytes returns the size of the earlier files that one check reads again.
	getCheckBytes() int64
}

// OpenLocation takes a URL s3://BUCKET/PREFIX, or the path of a directory. It reads nothing.
func OpenLocation(name string, options objectstore.Options) (Location, error) {
	if !objectstore.IsURL(name) {
		return Directory(name), nil
	}
	bucket, err := objectstore.Open(name, options)
	return Bucket{bucket}, err
}

// Directory is the path of a local directory.
type Directory string

func (d Directory) String() string { return string(d) }

func (d Directory) openFile(_ context.Context, name string) (io.ReadCloser, error) {
	file, err := os.Open(filepath.Join(string(d), name))
	if err != nil {
		return nil, err
	}
	evictCachedPages(file)
	return file, nil
}

func (Directory) getCheckBytes() int64 { return 256 << 20 }

// Bucket is a prefix in object storage.
type Bucket struct{ *objectstore.Bucket }

// openFile downloads the whole object, so that a network error never counts as damage.
func (b Bucket) openFile(ctx context.Context, name string) (io.ReadCloser, error) {
	content, err := b.ReadObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(content)), nil
}

// getCheckBytes is small, because providers charge for reads, and repair their own disks.
func (Bucket) getCheckBytes() int64 { return 4 << 20 }
