package config

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// MaxGenesisSize is the size limit of a genesis file, in bytes.
const MaxGenesisSize = 256 << 20

// LoadGenesis reads and validates the genesis file at path.
func LoadGenesis(path string) (*protocol.Genesis, error) {
	content, err := fileio.ReadFile(path, MaxGenesisSize)
	if err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	genesis, err := protocol.ParseGenesis(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}
