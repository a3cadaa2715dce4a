package client

import (
	"context"
	"io"
)

type truncatableFile interface {
	io.WriteSeeker
	Truncate(size int64) error
}

// rewindableOutput can remove what it has written to its file.
type rewindableOutput struct {
	file        truncatableFile
	writtenSize int64
}

// newRewindableOutput returns nil unless output can be truncated.
func newRewindableOutput(output io.Writer) *rewindableOutput {
	file, isFile := output.(truncatableFile)
	if !isFile {
		return nil
	} else if _, err := file.Seek(0, io.SeekCurrent); err != nil { // It is a pipe, a socket or a terminal.
		return nil
	}
	return &rewindableOutput{file: file}
}

func (o *rewindableOutput) Write(data []byte) (int, error) {
	count, err := o.file.Write(data)
	o.writtenSize += int64(count)
	return count, err
}

// removeWrittenBytes seeks relative to the last write, because a file in append mode has no valid offset before that.
func (o *rewindableOutput) removeWrittenBytes() error {
	if o.writtenSize == 0 {
		return nil
	}
	startOffset, err := o.file.Seek(-o.writtenSize, io.SeekCurrent)
	if err != nil {
		return err
	}
	o.writtenSize = 0
	return o.file.Truncate(startOffset)
}

// rewriteLostStream is repeatLostStream for a stream that another replica cannot continue. It calls copyStream only
// once, unless output can be truncated.
func (c *Client) rewriteLostStream(
	ctx context.Context, output io.Writer, copyStream func(context.Context, io.Writer) error,
) error {
	rewindable := newRewindableOutput(output)
	if rewindable == nil {
		return copyStream(ctx, output)
	}
	return c.repeatLostStream(ctx, func(ctx context.Context) (bool, error) {
		if err := rewindable.removeWrittenBytes(); err != nil {
			return false, err
		}
		err := copyStream(ctx, rewindable)
		return rewindable.writtenSize > 0, err
	})
}
