package cluster

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// readJSON strictly decodes the file at path. description names the expected content in errors.
func readJSON(path, description string, target any) error {
	content, err := fileio.ReadFile(path, config.MaxGenesisSize)
	if err != nil {
		return err
	}
	if err := wire.DecodeJSON(content, target); err != nil {
		return fmt.Errorf("%s is not %s: %w", path, description, err)
	}
	return nil
}

// writeJSON durably writes value to fileName in each of directories.
func writeJSON(value any, fileName string, directories ...string) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", fileName, err)
	}
	content = append(content, '\n')
	for _, directory := range directories {
		if err := fileio.ReplaceFile(filepath.Join(directory, fileName), content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
