package operator

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/writeback"
)

// The subdirectories of the data directory.
const (
	// databaseDirectoryName holds shares and evidence.
	databaseDirectoryName = "database"
	// headerDirectoryName holds the headers of open sessions.
	headerDirectoryName = "headers"
)

// diskStorage holds the daemon's stores. The event loop waits for a write to none of them.
type diskStorage struct {
	database                          kv.Store
	headerDirectory, witnessDirectory *filedir.OSDirectory
	unlockWitnessDirectory            func()
}

func openStorage(settings *config.Operator, logger *slog.Logger) (*diskStorage, error) {
	// The database's lock keeps a second daemon out of the data directory.
	database, err := pebblekv.Open(filepath.Join(settings.DataDirectory, databaseDirectoryName),
		pebblekv.Options{Profile: pebblekv.ProfileSmall, Logger: logger})
	if err != nil {
		return nil, err
	}
	s := &diskStorage{
		database:         writeback.New(database),
		headerDirectory:  filedir.NewOSDirectory(filepath.Join(settings.DataDirectory, headerDirectoryName)),
		witnessDirectory: filedir.NewOSDirectory(settings.GetWitnessDirectory()),
	}
	if s.unlockWitnessDirectory, err = s.witnessDirectory.Lock(); err != nil {
		return nil, errors.Join(fmt.Errorf("witness_directory %w; give each process its own", err), s.database.Close())
	}
	return s, nil
}

// closeStorage must follow the end of the event loop's offloaded work.
func (s *diskStorage) closeStorage() error {
	s.headerDirectory.Close()
	s.witnessDirectory.Close()
	s.unlockWitnessDirectory()
	return s.database.Close()
}
