package referee

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/config"
	"github.com/fuller-keyforge/keyforge/internal/export"
	"github.com/fuller-keyforge/keyforge/internal/fileio"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/verify"
)

// BackupReport describes the ledger of a verified backup.
type BackupReport struct {
	*verify.LedgerReport
	// LastRecordTime is when the last record was proposed. Later keys are not in the backup.
	LastRecordTime time.Time
}

// RestoreBackup fills the empty dataDirectory from the backup at path, and verifies its whole ledger.
// The replica then counts as wiped, so it adopts any newer history that its peers hold.
func RestoreBackup(ctx context.Context, settings *config.Referee, path, dataDirectory string) (_ *BackupReport, err error) {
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
		return nil, fmt.Errorf("restore %s to %s: %w", path, dataDirectory, err)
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
