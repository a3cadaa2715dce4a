package archive

import (
	"context"
	"io"
)

// prefetch opens files in order, up to prefetchCount ahead of their reader.
type prefetch struct {
	cancel context.CancelFunc
	open   func(position int) (io.ReadCloser, error)
	count  int
	// files holds the opens that have started. Those before closedCount are released.
	files       []*prefetchedFile
	closedCount int
}

type prefetchedFile struct {
	done chan struct{}
	file io.ReadCloser
	err  error
}

func startPrefetch(ctx context.Context, location Location, files []numberedFile) *prefetch {
	ctx, cancel := context.WithCancel(ctx)
	return &prefetch{cancel: cancel, count: len(files), open: func(position int) (io.ReadCloser, error) {
		return location.openFile(ctx, files[position].name)
	}}
}

// waitForFile closes the files before position, and returns that one. Positions must ascend.
func (p *prefetch) waitForFile(position int) (io.Reader, error) {
	p.closeFilesBefore(position)
	for len(p.files) < min(position+prefetchCount, p.count) {
		next, nextPosition := &prefetchedFile{done: make(chan struct{})}, len(p.files)
		p.files = append(p.files, next)
		go func() {
			defer close(next.done)
			next.file, next.err = p.open(nextPosition)
		}()
	}
	<-p.files[position].done
	return p.files[position].file, p.files[position].err
}

func (p *prefetch) closeFilesBefore(position int) {
	for ; p.closedCount < position; p.closedCount++ {
		opened := p.files[p.closedCount]
		if <-opened.done; opened.err == nil {
			_ = opened.file.Close() // It was only read.
		}
		p.files[p.closedCount] = nil
	}
}

// closeFiles returns once no open is running.
func (p *prefetch) closeFiles() {
	p.cancel()
	p.closeFilesBefore(len(p.files))
}
