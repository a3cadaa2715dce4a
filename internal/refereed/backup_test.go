package refereed

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

func readLedgerRows(c *refereetest.Cluster, store ledger.Reader) map[string]string {
	rows := make(map[string]string)
	addRow := func(key, value []byte) (bool, error) {
		rows[string(key)] = string(value)
		return true, nil
	}
	c.RequireSuccess(store.Scan([]byte{ledger.KeyPrefix}, []byte{ledger.KeyPrefix + 1}, addRow))
	return rows
}

func TestRestoreRebuildsTablesThatContradictTheEntries(t *testing.T) {
	c, directory := refereetest.StartCluster(t, refereetest.Options{}), t.TempDir()
	c.CreateKeys(c.Leader, 2)
	revoked, forged, digest := c.Genesis.Tenants[0], ledgertest.NewParty("forged"), c.Genesis.ComputeDigest()
	c.RequireSuccess(c.SubmitAction(&record.RevokeTenantKey{Party: revoked}))
	source := replication.Storage{Log: kvtest.NewMemory(), State: kvtest.NewMemory()}
	c.RequireSuccess(replication.RestoreBackup(bytes.NewReader(c.TakeBackup()), source, digest))
	expected, batch := readLedgerRows(c, source.State), source.State.NewBatch()
	batch.Delete(append([]byte("lT"), revoked.Key[:]...))
	batch.Set(append([]byte("lT"), forged.Key[:]...), wire.Encode(&ledger.Tenant{Party: forged}))
	var backup bytes.Buffer
	genesisPath, backupPath := filepath.Join(directory, "genesis.json"), filepath.Join(directory, "backup")
	c.RequireSuccess(errors.Join(batch.Commit(kv.NoSync), replication.WriteBackup(&backup, source.State, digest),
		os.WriteFile(backupPath, backup.Bytes(), 0o600),
		os.WriteFile(genesisPath, protocoltest.EncodeGenesis(c.Genesis), 0o600)))

	dataDirectory := filepath.Join(directory, "data")
	report, err := RestoreBackup(t.Context(), genesisPath, backupPath, dataDirectory)
	c.RequireSuccess(err)
	restored := protocoltest.Require(replication.OpenStorage(dataDirectory, slog.New(slog.DiscardHandler)))
	defer restored.Close()
	if !maps.Equal(readLedgerRows(c, restored.State), expected) {
		t.Error("the restored tables differ from those before the forgery")
	}
	c.RequireEqual("CorrectedRowCount", int(report.CorrectedRowCount), 2)
}
