package client

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func spliceStreams(chunkSize int, streams ...string) (string, error) {
	var output strings.Builder
	splicer := newLedgerSplicer(&output)
	for _, stream := range streams {
		splicer.startStream()
		for chunk := range slices.Chunk([]byte(stream), chunkSize) {
			if _, err := splicer.Write(chunk); errors.Is(err, errExportComplete) {
				break
			} else if err != nil {
				return "", err
			}
		}
	}
	return output.String(), splicer.checkCompletion()
}

func TestLedgerSplicerJoinsOnlyMatchingStreams(t *testing.T) {
	const first, second = `{"checkpoint":{"size":2}}` + "\naa\nbb\n", `{"checkpoint":{"size":3}}` + "\naa\nbb\ncc\n"
	for chunkSize := 1; chunkSize <= len(second); chunkSize++ {
		for size := range len(first) + 1 {
			expected := first
			if !strings.Contains(first[:size], "\n") {
				expected = second
			}
			if actual, err := spliceStreams(chunkSize, first[:size], second[:size/2], second); actual != expected || err != nil {
				t.Fatalf("after %d bytes in chunks of %d, the result is %q, %v; expected %q", size, chunkSize, actual, err,
					expected)
			}
		}
		for _, other := range []string{strings.Replace(second, "aa", "xx", 1), second[:len(first)-3]} {
			if _, err := spliceStreams(chunkSize, first[:len(first)-2], other); !errors.Is(err, ErrVerification) {
				t.Fatalf("the second stream %q yields %v, expected ErrVerification", other, err)
			}
		}
	}
}

func TestKnownIssueLedgerExportCannotMoveAcrossAPrune(t *testing.T) {
	knownissue.Bug{Name: "export-fails-with-its-replica"}.ExpectFailure(t, func() error {
		_, err := spliceStreams(8, `{"checkpoint":{"size":2}}`+"\naa\n",
			`{"checkpoint":{"size":3},"prune_index":2}`+"\naa\nbb\ncc\n")
		if err != nil && !errors.Is(err, errExportPruned) {
			t.Fatal(err)
		}
		return err
	})
}
