// Package exporttest reads exported files for tests.
package exporttest

import (
	"io"

	"github.com/fuller-keyforge/keyforge/internal/spec/export"
)

// ReadKey parses a key file, and keeps all of its generations.
func ReadKey(input io.Reader) (*export.KeyFile, error) {
	generations := []export.KeyGeneration{}
	file, err := export.ScanKey(input, func(_ *export.KeyFile, generation *export.KeyGeneration) error {
		generations = append(generations, *generation)
		return nil
	})
	if err == nil {
		file.Generations = generations
	}
	return file, err
}
