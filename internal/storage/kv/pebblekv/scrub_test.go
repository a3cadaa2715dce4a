package pebblekv

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func TestScrubContinuesAtTheSavedCursorAndReadsEveryRow(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(directory, Options{Profile: ProfileLarge, scrubDelay: time.Hour})
	requireNoError(t, err)
	defer store.Close()
	batch := store.NewBatch()
	for _, key := range "abcd" {
		batch.Set([]byte{byte(key)}, make([]byte, scrubChunkSize))
	}
	requireNoError(t, batch.Commit(kv.NoSync))
	cursorPath := filepath.Join(directory, scrubCursorFileName)
	requirePass := func(s *scrubber, expected string) {
		t.Helper()
		cursors := []string{string(s.cursor)}
		for !s.scrubChunk() {
			cursors = append(cursors, string(s.cursor))
		}
		if actual := fmt.Sprintf("%.1q", cursors); actual != expected {
			t.Fatalf("the chunks start after the keys %s, expected %s", actual, expected)
		}
	}
	first := newScrubber(store.pebbleReader, cursorPath)
	requirePass(first, `["" "a" "b" "c" "d"]`)
	first.scrubChunk()
	first.scrubChunk()
	first.saveCursor()
	second := newScrubber(store.pebbleReader, cursorPath)
	for range 2 {
		requirePass(second, `["b" "c" "d" "" "a" "b"]`)
	}
}
