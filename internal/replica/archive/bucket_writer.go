package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// bucketWriter stores each page as a file of its own, because an object cannot grow, and then a head that names it.
// From protocol version 7 on, those names are unique, so that no upload can replace a page. Until then they are plain
// and written conditionally, because a rollback to release 0.5.0 must be able to read them.
type bucketWriter struct {
	files     Files
	bucket    Bucket
	rebuilder *ledger.Rebuilder
	// ctx ends the repetition of a write.
	ctx context.Context //nolint:containedctx // PageWriter has no context, because an Archive uses no clock.
}

func openBucket(ctx context.Context, files Files, bucket Bucket) (*bucketWriter, error) {
	if files.Key == nil {
		return nil, fmt.Errorf("%s needs an encrypted archive, and so protocol version 6; finish the upgrade first", bucket)
	}
	isNew, err := isNewLocation(ctx, bucket)
	if err == nil && isNew {
		err = createFirstHead(ctx, bucket)
	}
	return &bucketWriter{files: files, bucket: bucket, ctx: ctx}, err
}

func createFirstHead(ctx context.Context, bucket Bucket) error {
	if err := bucket.CheckPrefix(); err != nil {
		return err
	}
	// The listing may be older than the archive.
	if _, err := bucket.ReadObject(ctx, headFileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return bucket.WriteObject(ctx, headFileName, encodeHead(archiveHead{Size: 1}))
}

// writeHead states that the file fileName holds the entries from start to size.
func (w *bucketWriter) writeHead(ctx context.Context, start, size uint64, fileName string) error {
	head := archiveHead{Size: size}
	if fileName != formatFileName(start) {
		head.File = fileName
	}
	return w.bucket.WriteObject(ctx, formatHeadName(start), encodeHead(head))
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
			end.fileName, w.bucket)
	}
	if w.rebuilder, resumed.writer = rebuilder, w; end.headSize < end.size { // A crash has left the head behind.
		err = w.writeHead(ctx, end.fileStart, end.size, end.fileName)
	}
	return resumed, err
}

// WritePage implements PageWriter. The page is durable once it returns.
func (w *bucketWriter) WritePage(page *Page) (err error) {
	frames, content := encodeFileStart(w.files.Genesis, w.files.Key)
	content = frames.appendPage(content, page)
	name := formatFileName(page.Start)
	if max(w.files.ProtocolVersion, w.rebuilder.GetView().GetProtocolVersion()) < protocol.Version7 {
		err = w.bucket.CreateObject(w.ctx, name, content)
	} else if err = w.requireNoLaterHead(page.Start); err == nil {
		name = formatUniqueName(page, content)
		err = w.bucket.WriteObject(w.ctx, name, content)
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("another process is extending the archive in %s: %w", w.bucket, err)
	} else if err != nil {
		return err
	}
	return w.writeHead(w.ctx, page.Start, page.GetEnd(), name)
}

// requireNoLaterHead returns fs.ErrExist if the latest head is for entries from start on. It can miss a writer that is
// only one upload ahead, whose page then overlaps this one's.
func (w *bucketWriter) requireNoLaterHead(start uint64) error {
	number, err := listFunc(w.bucket.ListObjects).findFirstNumber(w.ctx, headsFilePrefix, 1)
	if number == 0 || math.MaxUint64-number < start {
		return err
	}
	head, _, err := w.files.readHead(w.ctx, formatNumberedName(headsFilePrefix, number))
	if head.Size > start {
		return fs.ErrExist
	}
	return err
}
