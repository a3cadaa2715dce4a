package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// verifyWALs checks that the write-ahead logs (WALs) hold every commit since the last flush. Pebble
// replays the files that it finds, and accepts an early end of any of them. The store would then lack
// commits older than its newest (journal/bugs/truncated-older-wal-leaves-gap.md).
func verifyWALs(fileSystem vfs.FS, directory, manifestName string) error {
	flush, err := readLastFlush(fileSystem, filepath.Join(directory, manifestName))
	if err != nil {
		return err
	}
	logs, err := wal.Scan(wal.Dir{FS: fileSystem, Dirname: directory})
	if err != nil {
		return err
	}
	logs = slices.DeleteFunc(logs, func(log wal.LogicalLog) bool { return log.Num < flush.firstUnflushed })
	// The flush in pebble.Open names a number that no WAL has, and then starts a new manifest.
	if _, exists := logs.Get(flush.firstUnflushed); !exists && uint64(flush.firstUnflushed) > flush.manifestNumber {
		return fmt.Errorf("%s.log is missing, although %s requires it", flush.firstUnflushed, manifestName)
	}
	sequence := sequenceChecker{next: flush.maxNextSequenceNumber}
	for index, log := range logs {
		if err := verifyWAL(log, index == len(logs)-1, &sequence); err != nil {
			return fmt.Errorf("%s.log: %w", log.Num, err)
		}
	}
	return verifyWALChecksum(fileSystem, directory, flush.firstUnflushed)
}

// sequenceChecker requires that no sequence number is skipped. The first batch may start below next.
type sequenceChecker struct{ next uint64 }

func (c *sequenceChecker) checkBatch(batch io.Reader) error {
	encoded := make([]byte, batchrepr.HeaderLen)
	if _, err := io.ReadFull(batch, encoded); err != nil {
		return err
	}
	header, _ := batchrepr.ReadHeader(encoded) // Fails only below HeaderLen bytes.
	if uint64(header.SeqNum) > c.next {
		return fmt.Errorf("a commit has sequence number %d, expected %d: an earlier .log file is missing",
			uint64(header.SeqNum), c.next)
	}
	c.next = uint64(header.SeqNum) + uint64(header.Count)
	return nil
}

func verifyWAL(log wal.LogicalLog, isNewest bool, sequence *sequenceChecker) error {
	reader := log.OpenForRead()
	defer reader.Close()
	for {
		batch, offset, err := reader.NextRecord()
		switch {
		case isNewest && (errors.Is(err, io.EOF) || errors.Is(err, record.ErrUnexpectedEOF)):
			return nil
		case errors.Is(err, io.EOF):
			return verifyTrailer(log, offset.Physical)
		case err != nil:
			return err
		}
		if err := sequence.checkBatch(batch); err != nil {
			return err
		}
	}
}

// verifyTrailer requires the end marker that Pebble syncs before it creates the next WAL: a chunk
// header whose checksum and length are zero. Zeros that pad a block can precede it.
func verifyTrailer(log wal.LogicalLog, offset int64) error {
	const checksumAndLengthSize, maxPaddedSize = 6, 32
	fileSystem, path := log.SegmentLocation(0)
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	trailer, err := io.ReadAll(io.NewSectionReader(file, offset, maxPaddedSize))
	if err != nil {
		return err
	}
	if rest := bytes.TrimLeft(trailer, "\x00"); len(rest) == 0 || len(trailer)-len(rest) < checksumAndLengthSize {
		return fmt.Errorf("the commits end at offset %d without an end marker", offset)
	}
	return nil
}
