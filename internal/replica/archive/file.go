package archive

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// FileWriter writes pages as one backup file. It writes nothing before the first page.
type FileWriter struct {
	output io.Writer
	frames frameChain
	// pending precedes the next frame.
	pending []byte
}

// NewFileWriter returns a writer whose file is complete after FinishFile.
func NewFileWriter(output io.Writer, genesis *protocol.Genesis, key *Key) *FileWriter {
	frames, start := encodeFileStart(genesis, key)
	return &FileWriter{output, frames, start}
}

// WritePage implements PageWriter.
func (w *FileWriter) WritePage(page *Page) error {
	return w.writeBytes(w.frames.appendPage(w.pending, page))
}

// FinishFile writes the frame by which a reader knows that the file is not truncated.
func (w *FileWriter) FinishFile() error { return w.writeBytes(w.frames.appendFrame(w.pending, nil)) }

func (w *FileWriter) writeBytes(content []byte) error {
	_, err := w.output.Write(content)
	w.pending = nil
	return err
}

// WriteFile writes all of log as a plaintext backup file.
func WriteFile(output io.Writer, log *ledger.CertifiedLog) error {
	return log.GetView().ReadSnapshot(log.GetSize(), func(view *ledger.View) error {
		return writePages(output, view.AttachCheckpoint(log.CertifiedCheckpoint))
	})
}

func writePages(output io.Writer, log *ledger.CertifiedLog) error {
	writer := NewFileWriter(output, log.GetView().Genesis, nil)
	for size := uint64(1); size < log.GetSize(); {
		page, err := ReadPage(log, size, MaxPageSize)
		if err != nil {
			return err
		}
		if err := writer.WritePage(page); err != nil {
			return err
		}
		size = page.GetEnd()
	}
	return writer.FinishFile()
}

// RestoreFile passes the entries of a backup file to rebuilder, whose store must be empty. After ErrDamaged, that store
// holds the intact part. A file of an earlier release is unpacked into the empty store that openScratch returns.
func RestoreFile(
	ctx context.Context, input io.Reader, key *Key, rebuilder *ledger.Rebuilder, openScratch func() (kv.Store, error),
) error {
	magic, err := readMagic(input)
	switch {
	case err != nil:
		return err
	case magic == snapshotMagic:
		return restoreSnapshot(ctx, input, rebuilder, openScratch)
	case magic != pagesMagic:
		return errors.New("the input is not a Keyforge referee backup")
	}
	frames, err := readFileHeader(input, rebuilder.GetView().Genesis, key)
	if err != nil {
		return err
	}
	restored := New(nil, rebuilder)
	err = replayFrames(ctx, input, frames, restored)
	return cmp.Or(restored.WaitForReplay(), err)
}

func replayFrames(ctx context.Context, input io.Reader, frames frameChain, restored *Archive) error {
	for ctx.Err() == nil {
		payload, err := frames.readRequiredFrame(input)
		if err != nil {
			return err
		}
		if len(payload) == 0 {
			return requireEnd(input, frames)
		}
		page, err := frames.decodePage(payload, restored.GetSize())
		if err != nil {
			return err
		}
		if err := restored.replayStoredPage(page); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func requireEnd(input io.Reader, frames frameChain) error {
	if count, _ := io.ReadFull(input, make([]byte, 1)); count > 0 {
		return newDamageError("it does not end after its last frame, at byte %d", frames.byteCount)
	}
	return nil
}
