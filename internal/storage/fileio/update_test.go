package fileio_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

func appendByte(content []byte) ([]byte, error) { return append(content, 'x'), nil }

func TestConcurrentUpdatesAreAllKept(t *testing.T) {
	const updateCount = 16
	path := filepath.Join(t.TempDir(), "file")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Symlink(path, path+".link")); err != nil {
		t.Fatal(err)
	}
	var writers sync.WaitGroup
	for index := range updateCount {
		writers.Go(func() {
			if err := fileio.UpdateFile(t.Context(), path+[]string{"", ".link"}[index%2], updateCount, appendByte); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if fileio.UpdateFile(t.Context(), path, updateCount, appendByte) == nil {
		t.Error("an update exceeded the size limit")
	}
	if content, err := os.ReadFile(path); len(content) != updateCount {
		t.Errorf("the file has %d updates, with error %v, expected %d", len(content), err, updateCount)
	}
}

func TestUpdateWaitsForAnotherOneUntilItsContextEnds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	updateAgain := func([]byte) ([]byte, error) { return nil, fileio.UpdateFile(canceled, path, 1, appendByte) }
	err := errors.Join(os.WriteFile(path, nil, 0o600), fileio.UpdateFile(t.Context(), path, 1, updateAgain))
	if !errors.Is(err, fileio.ErrLocked) {
		t.Errorf("the error is %v, expected ErrLocked", err)
	}
}
