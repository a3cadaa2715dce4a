package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
)

// maxHeadVersionCount is the number of writes after which the head gets a new name. A versioned bucket keeps each
// write, servers limit the versions of one object, and Object Lock forbids their deletion.
const maxHeadVersionCount = 8

// bucketWriter stores each page as a file of its own, because an object cannot grow. Only heads are ever replaced.
type bucketWriter struct {
	// headName has been written headVersionCount times.
	headName         string
	headVersionCount int

	files  Files
	bucket Bucket
	// ctx ends the repetition of a write.
	ctx context.Context //nolint:containedctx // PageWriter has no context, because an Archive uses no clock.
}

func openBucket(ctx context.Context, files Files, bucket Bucket) (*bucketWriter, error) {
	if files.Key == nil {
		return nil, fmt.Errorf("%s needs an encrypted archive, and so protocol version 6; finish the upgrade first", bucket)
	}
	isNew, err := isNewLocation(ctx, bucket)
	if err == nil && isNew {
		if err = bucket.CheckPrefix(); err == nil {
			err = bucket.CreateObject(ctx, headFileName, encodeHead(1))
		}
	}
	if errors.Is(err, fs.ErrExist) { // The listing is older than the archive.
		err = nil
	}
	return &bucketWriter{files: files, bucket: bucket, ctx: ctx}, err
}

func (w *bucketWriter) writeHead(ctx context.Context, size uint64) error {
	if w.headName == "" || w.headVersionCount == maxHeadVersionCount {
		w.headName, w.headVersionCount = formatHeadName(size), 0
	}
	w.headVersionCount++
	return w.bucket.WriteObject(ctx, w.headName, encodeHead(size))
}

// Close implements Writer.
func (*bucketWriter) Close() error { return nil }

// ResumeArchive implements Writer.
func (w *bucketWriter) ResumeArchive(ctx context.Context, rebuilder *ledger.Rebuilder) (*Archive, error) {
	resumed, end, err := w.files.resumeReplay(ctx, rebuilder)
	if err != nil {
		return nil, err
	}
	if end.fileStart != 0 && (end.fileStart == end.size || end.hasIncompleteFrame) {
		return nil, fmt.Errorf("%s in %s ends with an interrupted write; extend the directory once more, and copy it again",
			formatFileName(end.fileStart), w.bucket)
	}
	if resumed.writer = w; end.headSize < end.size { // A crash has left the head behind.
		err = w.writeHead(ctx, end.size)
	}
	return resumed, err
}

// WritePage implements PageWriter. The page is durable once it returns.
func (w *bucketWriter) WritePage(page *Page) error {
	frames, content := encodeFileStart(w.files.Genesis, w.files.Key)
	err := w.bucket.CreateObject(w.ctx, formatFileName(page.Start), frames.appendPage(content, page))
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another process is extending the archive in %s: %w", w.bucket, err)
	} else if err != nil {
		return err
	}
	return w.writeHead(w.ctx, page.GetEnd())
}
