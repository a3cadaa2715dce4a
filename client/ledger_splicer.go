package client

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxLedgerHeaderSize exceeds the limit of a ledger file's lines.
const maxLedgerHeaderSize = 4 * record.MaxRecordSize

var errExportComplete = errors.New("the export is complete")

var errExportPruned = fmt.Errorf("%w: the export's replica was lost, and others have since pruned entries; repeat it",
	ErrUnavailable)

// ledgerSplicer writes one ledger file from the streams of several replicas. The first complete header selects the
// checkpoint. A later stream must repeat the written entries, and supplies the remaining ones of that checkpoint.
type ledgerSplicer struct {
	output io.Writer
	// hasRecoveryData keeps the lines after the entries. Every stream must then end with the same checkpoint.
	hasRecoveryData bool
	// entryCount is the checkpoint's size, or 0 before the header is written.
	entryCount, writtenEntryCount uint64
	// pruneIndex is that of the first header. A stream with another one has other lines.
	pruneIndex uint64
	// writtenSize and writtenHash cover the output after the header.
	writtenSize int64
	writtenHash hash.Hash
	stream      splicedStream
}

type splicedStream struct {
	header []byte
	// offset counts the bytes after the header, and repeatedHash covers those that an earlier stream had supplied.
	offset       int64
	repeatedHash hash.Hash
}

func newLedgerSplicer(output io.Writer) *ledgerSplicer {
	return &ledgerSplicer{output: output, writtenHash: sha256.New()}
}

func (s *ledgerSplicer) startStream() { s.stream = splicedStream{repeatedHash: sha256.New()} }

// Write returns errExportComplete if the stream continues after the checkpoint's last entry. For a repeated chunk it
// makes an empty write, so that the output can observe the progress.
func (s *ledgerSplicer) Write(chunk []byte) (int, error) {
	body, err := s.consumeHeader(chunk)
	if err != nil {
		return 0, err
	}
	repeatedSize := min(int64(len(body)), s.writtenSize-s.stream.offset)
	s.stream.repeatedHash.Write(body[:repeatedSize])
	s.stream.offset += int64(len(body))
	if repeatedSize > 0 && s.stream.offset >= s.writtenSize &&
		!bytes.Equal(s.stream.repeatedHash.Sum(nil), s.writtenHash.Sum(nil)) {
		return 0, newVerificationError("two replicas export different entries up to ledger index %d", s.writtenEntryCount)
	}
	body = body[repeatedSize:]
	excess := body
	for len(excess) > 0 && s.writtenEntryCount < s.entryCount {
		var isComplete bool
		if _, excess, isComplete = bytes.Cut(excess, []byte("\n")); isComplete {
			s.writtenEntryCount++
		}
	}
	if s.hasRecoveryData {
		excess = nil
	}
	body = body[:len(body)-len(excess)]
	s.writtenHash.Write(body)
	s.writtenSize += int64(len(body))
	if _, err = s.output.Write(body); err == nil && len(excess) > 0 {
		err = errExportComplete
	}
	return len(chunk), err
}

// consumeHeader returns the part of chunk after the stream's first line.
func (s *ledgerSplicer) consumeHeader(chunk []byte) ([]byte, error) {
	if bytes.HasSuffix(s.stream.header, []byte("\n")) {
		return chunk, nil
	}
	_, body, isComplete := bytes.Cut(chunk, []byte("\n"))
	s.stream.header = append(s.stream.header, chunk[:len(chunk)-len(body)]...)
	if len(s.stream.header) > maxLedgerHeaderSize {
		return nil, newVerificationError("the first line of the ledger export exceeds %d bytes", maxLedgerHeaderSize)
	}
	if !isComplete {
		return body, nil
	}
	var header struct {
		Checkpoint record.Checkpoint `json:"checkpoint"`
		PruneIndex uint64            `json:"prune_index"`
	}
	if json.Unmarshal(s.stream.header, &header) != nil || header.Checkpoint.Size == 0 {
		return nil, newVerificationError("the first line of the ledger export has no checkpoint")
	}
	if s.entryCount > 0 && header.PruneIndex != s.pruneIndex {
		return nil, errExportPruned
	} else if s.entryCount > 0 {
		return body, nil
	}
	s.entryCount, s.pruneIndex = header.Checkpoint.Size, header.PruneIndex
	_, err := s.output.Write(s.stream.header)
	return body, err
}

// checkCompletion follows a stream that has ended without an error.
func (s *ledgerSplicer) checkCompletion() error {
	if s.writtenEntryCount < s.entryCount {
		return newVerificationError("the ledger export ends after %d of %d entries; repeat it", s.writtenEntryCount,
			s.entryCount)
	} else if s.stream.offset < s.writtenSize {
		return newVerificationError("two replicas export different recovery data; repeat the export")
	}
	return nil
}
