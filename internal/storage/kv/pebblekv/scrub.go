package pebblekv

import (
	"bytes"
	"context"
	"os"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	// firstScrubDelay keeps the first pass from slowing the start of a node.
	firstScrubDelay = 10 * time.Second
	scrubInterval   = 24 * time.Hour
	// A pass reads scrubChunkSize bytes per scrubChunkInterval, which is about 9 GB an hour.
	scrubChunkSize     = 256 << 10
	scrubChunkInterval = 100 * time.Millisecond
	// The cursor is saved after every chunksPerSave chunks, which take a minute. A small store never has the file.
	chunksPerSave       = 600
	scrubCursorFileName = "scrub-cursor"
	maxScrubCursorSize  = 1 << 16
)

// scrubber reads every row periodically, so that damage stops the node while other copies are intact. A pass of a large
// store takes days, so the next process starts its own at the saved cursor. Any key will do, because a pass is cyclic.
type scrubber struct {
	reader     pebbleReader
	cursorPath string
	// origin is the first key of each pass, and cursor that of the next chunk. Both are nil for the first row.
	origin, cursor []byte
	hasWrapped     bool
	chunkCount     int
}

func newScrubber(reader pebbleReader, cursorPath string) *scrubber {
	origin, _ := fileio.ReadFile(cursorPath, maxScrubCursorSize) // Without the file, the pass starts at the first row.
	return &scrubber{reader: reader, cursorPath: cursorPath, origin: origin, cursor: origin}
}

// scrubRows reads its first chunk after delay, and returns when ctx ends.
func (s *scrubber) scrubRows(ctx context.Context, delay time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if delay = scrubChunkInterval; s.scrubChunk() {
			delay = scrubInterval
		}
		if s.chunkCount++; s.chunkCount%chunksPerSave == 0 {
			s.saveCursor()
		}
	}
}

// scrubChunk reports whether it has completed a pass.
func (s *scrubber) scrubChunk() bool {
	var end, next []byte
	if s.hasWrapped {
		end = s.origin
	}
	size := 0
	if s.reader.Scan(s.cursor, end, func(key, value []byte) (bool, error) {
		if size += len(key) + len(value); size >= scrubChunkSize {
			next = append(bytes.Clone(key), 0)
		}
		return next == nil, nil
	}) != nil {
		return false // Scan never returns after damage, so a repetition can succeed.
	}
	switch s.cursor = next; {
	case next != nil:
		return false
	case !s.hasWrapped && len(s.origin) > 0:
		s.hasWrapped = true
		return false
	}
	s.cursor, s.hasWrapped = s.origin, false
	return true
}

// saveCursor ignores errors, after which the next process only repeats some reads.
func (s *scrubber) saveCursor() {
	if file, err := fileio.OpenFile(s.cursorPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_, _ = file.Write(s.cursor)
		_ = file.Close()
	}
}
