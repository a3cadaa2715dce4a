package pebblekv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// These tags of LevelDB's format start each record of a manifest. Pebble does not export its decoder.
const (
	tagComparator         = 1
	tagLogNumber          = 2
	tagNextFileNumber     = 3
	tagLastSequenceNumber = 4
)

// firstSequenceNumber is that of the first commit of a new store.
const firstSequenceNumber = 10

// lastFlush is what a manifest says about the commits that its tables lack.
type lastFlush struct {
	manifestNumber uint64
	// firstUnflushed is the lowest number of a WAL that Pebble replays.
	firstUnflushed wal.NumWAL
	// maxNextSequenceNumber is an upper bound of the first unflushed sequence number. It is exact
	// after the flush in pebble.Open.
	maxNextSequenceNumber uint64
	// nextFileNumber exceeds the number of every table and blob file that the manifest names.
	nextFileNumber uint64
}

func readLastFlush(fileSystem vfs.FS, path string) (flush lastFlush, err error) {
	flush.manifestNumber, err = strconv.ParseUint(strings.TrimPrefix(filepath.Base(path), manifestPrefix), 10, 64)
	if err != nil {
		return flush, err
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return flush, err
	}
	defer file.Close()
	var lastSequenceNumber uint64
	for records := record.NewReader(file, 0); ; {
		var edit []byte
		reader, err := records.Next()
		if err == nil {
			edit, err = io.ReadAll(reader)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			flush.maxNextSequenceNumber = max(lastSequenceNumber+1, firstSequenceNumber)
			return flush, nil
		}
		if err != nil {
			return flush, fmt.Errorf("read %s: %w", path, err)
		}
		valueByTag := decodeEditHeader(edit)
		flush.nextFileNumber = max(flush.nextFileNumber, valueByTag[tagNextFileNumber])
		if number := valueByTag[tagLogNumber]; number != 0 {
			flush.firstUnflushed, lastSequenceNumber = wal.NumWAL(number), 0
		}
		// The first record of a manifest leaves the sequence number to the second.
		if lastSequenceNumber == 0 {
			lastSequenceNumber = valueByTag[tagLastSequenceNumber]
		}
	}
}

// decodeEditHeader returns the leading fields of a manifest record. An absent field is zero.
func decodeEditHeader(edit []byte) (valueByTag [tagLastSequenceNumber + 1]uint64) {
	for len(edit) > 0 && edit[0] >= tagComparator && edit[0] <= tagLastSequenceNumber {
		tag := edit[0]
		value, size := binary.Uvarint(edit[1:])
		valueByTag[tag], edit = value, edit[1+max(size, 0):]
		if tag == tagComparator { // The value is the length of a name.
			edit = edit[min(value, uint64(len(edit))):]
		}
	}
	return valueByTag
}
