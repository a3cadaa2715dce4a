package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// AddOperator adds an operator to the bundle in directory, which it creates if necessary. keyPath is relative to
// directory. The genesis and the settings come from the configuration at templatePath. An existing configuration is
// kept.
func AddOperator(directory, name, keyPath, templatePath string) error {
	var settings config.Operator
	if err := config.DecodeFile(templatePath, &settings); err != nil {
		return err
	}
	if err := installGenesis(directory, settings.Genesis); err != nil {
		return fmt.Errorf("genesis of %s: %w", templatePath, err)
	}
	path := filepath.Join(directory, RoleOperator.getDirectoryName(), name, configFileName)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := fileio.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	settings.Name, settings.DataDirectory = name, dataDirectoryName
	settings.Genesis, settings.KeyFile = filepath.Join("..", "..", GenesisFileName), filepath.Join("..", "..", keyPath)
	settings.Telemetry = config.Telemetry{} // Two operators cannot share a listener.
	return config.WriteFile(path, settings)
}

func installGenesis(directory, sourcePath string) error {
	genesis, err := config.LoadGenesis(sourcePath)
	if err != nil {
		return err
	}
	if !ContainsCluster(directory) {
		return writeJSON(genesis, GenesisFileName, directory)
	}
	installed, err := config.LoadGenesis(filepath.Join(directory, GenesisFileName))
	if err == nil && installed.ComputeDigest() != genesis.ComputeDigest() {
		return fmt.Errorf("%s already holds another genesis", directory)
	}
	return err
}
