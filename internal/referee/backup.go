package referee

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/config"
	"github.com/fuller-keyforge/keyforge/internal/export"
	"github.com/fuller-keyforge/keyforge/internal/fileio"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/verify"
)

const stagingDirectoryName = "incomplete-restore"

// BackupReport describes the ledger of a verified backup.
type BackupReport struct {
	*verify.LedgerReport
	// LastRecordTime is when the last record was proposed. Later keys are not in the backup.
	LastRecordTime time.Time
}

// RestoreBackup fills the empty dataDirectory from the backup at path, and verifies its whole ledger.
// The replica then counts as wiped, so it adopts any newer history that its peers hold.
// The stores enter dataDirectory only once verified, so no replica starts from a refused backup.
func RestoreBackup(ctx context.Context, settings *config.Referee, path, dataDirectory string) (_ *BackupReport, err error) {
	if err := prepareEmptyDirectory(dataDirectory); err != nil {
		return nil, err
	}
	stagingDirectory := filepath.Join(dataDirectory, stagingDirectoryName)
	defer func() { err = errors.Join(err, os.RemoveAll(stagingDirectory)) }()
	report, err := unpackBackup(ctx, settings, path, stagingDirectory)
	if err != nil {
		return nil, err
	}
	stores, err := os.ReadDir(stagingDirectory)
	for _, store := range stores {
		err = errors.Join(err, os.Rename(filepath.Join(stagingDirectory, store.Name()), filepath.Join(dataDirectory, store.Name())))
	}
	return report, errors.Join(err, fileio.SyncDirectory(dataDirectory))
}

func prepareEmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("data_directory %s contains %s, expected an empty directory; move its content away", directory, entry.Name())
		}
	}
	return err
}

func unpackBackup(ctx context.Context, settings *config.Referee, path, dataDirectory string) (_ *BackupReport, err error) {
	genesisFile, err := fileio.ReadFile(settings.Genesis, config.MaxGenesisSize)
	if err != nil {
		return nil, err
	}
	genesis, genesisErr := config.LoadGenesis(settings.Genesis)
	checker, checkerErr := verify.NewChecker(genesisFile)
	keys, keysErr := identity.ReadKeyFile(settings.KeyFile)
	if err := errors.Join(genesisErr, checkerErr, keysErr); err != nil {
		return nil, err
	}
	backup, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	storage, err := replication.OpenStorage(dataDirectory, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, storage.Close()) }()
	if err := replication.RestoreBackup(bufio.NewReader(backup), storage, genesis.ComputeDigest()); err != nil {
		return nil, fmt.Errorf("restore %s: %w", path, err)
	}
	restored, err := ledger.Load(storage.State, genesis)
	if err != nil {
		return nil, err
	}
	view := restored.GetView()
	last, recordErr := view.GetRecord(view.Size - 1)
	checkpoint, checkpointErr := view.SignCheckpoint(keys.SigningKey)
	if err := errors.Join(recordErr, checkpointErr); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	exported := make(chan struct{})
	go func() {
		defer close(exported)
		writer.CloseWithError(export.WriteLedger(writer, view, checkpoint))
	}()
	report, err := checker.VerifyLedger(ctx, reader, dataDirectory)
	reader.CloseWithError(err)
	<-exported
	return &BackupReport{LedgerReport: report, LastRecordTime: last.Time.ToTime()}, err
}
