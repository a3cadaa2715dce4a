package pebblekv

import (
	"bytes"
	"context"
	"time"
)

const (
	// firstScrubDelay keeps the first pass from slowing the start of a node.
	firstScrubDelay = 10 * time.Second
	scrubInterval   = 24 * time.Hour
	// A pass reads scrubChunkSize bytes per scrubChunkInterval, which is about 9 GB an hour.
	scrubChunkSize     = 256 << 10
	scrubChunkInterval = 100 * time.Millisecond
)

// scrubRows reads every row periodically until ctx ends, so that damage stops the node while other copies are intact.
// The first read starts after delay.
func (r pebbleReader) scrubRows(ctx context.Context, delay time.Duration) {
	for start := []byte(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		var next []byte
		size := 0
		err := r.Scan(start, nil, func(key, value []byte) (bool, error) {
			if size += len(key) + len(value); size >= scrubChunkSize {
				next = append(bytes.Clone(key), 0)
			}
			return next == nil, nil
		})
		delay = scrubChunkInterval
		if err != nil { // Scan never returns after damage, so a repetition can succeed.
			continue
		}
		if start = next; start == nil {
			delay = scrubInterval
		}
	}
}
