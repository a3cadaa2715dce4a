package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
)

// bucketWriter stores each page as a file of its own, because an object cannot grow. Only the head is ever replaced.
type bucketWriter struct {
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
		err = bucket.CreateObject(ctx, headFileName, encodeHead(1))
	}
	return &bucketWriter{files, bucket, ctx}, err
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
	resumed.writer = w
	// A crash may have left the head behind.
	return resumed, w.bucket.WriteObject(ctx, headFileName, encodeHead(end.size))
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
	return w.bucket.WriteObject(w.ctx, headFileName, encodeHead(page.GetEnd()))
}
