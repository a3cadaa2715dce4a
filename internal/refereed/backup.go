package refereed

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/config"
	"github.com/fuller-keyforge/keyforge/internal/fileio"
	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/verify"
)

const stagingDirectoryName = "incomplete-restore"

// BackupReport describes the ledger of a verified backup.
type BackupReport struct {
	*verify.LedgerReport
	EntryCount uint64
	// LastRecordTime is when the last record was proposed. Later keys are not in the backup.
	LastRecordTime time.Time
	// CorrectedRowCount counts the rows that contradicted the entries, and were rebuilt from them.
	CorrectedRowCount uint64
}

// RestoreBackup fills the empty dataDirectory from the backup at path, and verifies its whole ledger.
// The replica then counts as wiped, so it adopts any newer history that its peers hold.
// The stores enter dataDirectory only once verified, so no replica starts from a refused backup.
func RestoreBackup(ctx context.Context, genesisPath, path, dataDirectory string) (_ *BackupReport, err error) {
	if err := prepareEmptyDirectory(dataDirectory); err != nil {
		return nil, err
	}
	stagingDirectory := filepath.Join(dataDirectory, stagingDirectoryName)
	defer func() { err = errors.Join(err, os.RemoveAll(stagingDirectory)) }()
	report, err := unpackBackup(ctx, genesisPath, path, stagingDirectory)
	if err != nil {
		return nil, err
	}
	stores, err := os.ReadDir(stagingDirectory)
	for _, store := range stores {
		err = errors.Join(err, os.Rename(filepath.Join(stagingDirectory, store.Name()),
			filepath.Join(dataDirectory, store.Name())))
	}
	return report, errors.Join(err, fileio.SyncDirectory(dataDirectory))
}

func prepareEmptyDirectory(directory string) error {
	if err := fileio.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("data_directory %s contains %s, expected an empty directory; move its content away", directory,
				entry.Name())
		}
	}
	return err
}

func unpackBackup(ctx context.Context, genesisPath, path, dataDirectory string) (_ *BackupReport, err error) {
	genesisFile, err := fileio.ReadFile(genesisPath, config.MaxGenesisSize)
	if err != nil {
		return nil, err
	}
	genesis, genesisErr := config.LoadGenesis(genesisPath)
	checker, checkerErr := verify.NewChecker(genesisFile)
	if err := errors.Join(genesisErr, checkerErr); err != nil {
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
	last, err := view.GetRecord(view.Size - 1)
	if err != nil {
		return nil, err
	}
	report := &BackupReport{EntryCount: view.Size, LastRecordTime: last.Time.ToTime()}
	// One replica served the backup, and the recorded root covers only its entries.
	report.LedgerReport, err = checker.VerifyStore(ctx, view, dataDirectory, func(replayed *ledger.View) error {
		return view.RebuildTables(replayed, func(key, value []byte) error {
			batch := storage.State.NewBatch()
			if report.CorrectedRowCount++; value == nil {
				batch.Delete(key)
			} else {
				batch.Set(key, value)
			}
			return batch.Commit(kv.NoSync)
		})
	})
	return report, errors.Join(err, storage.State.Sync())
}
