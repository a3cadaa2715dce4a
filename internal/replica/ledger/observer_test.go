package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestArchivistNeedsVersion4AndRecordsBackupsUntilItIsRevoked(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	requireResult := func(body record.Body, expected error) {
		t.Helper()
		if err := f.SubmitCommand(state.NewCommand(ledgertest.Now, body)).Rejection; !errors.Is(err, expected) {
			t.Fatalf("the result of %T is %v, expected %v", body, err, expected)
		}
		protocoltest.Require(0, f.Reload())
	}
	signBackup := func(name string) *record.Backup {
		backup, key := ledgertest.NewBackup(f.GetView()), protocoltest.NewKey(name)
		backup.Administrator, backup.Signature = key.GetPublicKey(), key.Sign(backup.ComputeDigest(f.Genesis.ClusterID))
		return backup
	}
	addition := &record.AddArchivist{Party: ledgertest.NewParty("archivist")}
	requireResult(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}), nil)
	requireResult(f.SignAction(addition), state.ErrInvalid)
	requireResult(f.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}), nil)
	requireResult(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version4}), nil)
	requireResult(f.SignAction(addition), nil)
	requireResult(signBackup("auditor"), state.ErrInvalid)
	requireResult(f.SignAction(&record.RevokeAuditor{Name: "archivist"}), state.ErrUnknownTarget)
	requireResult(signBackup("archivist"), nil)
	requireResult(f.SignAction(&record.RevokeArchivist{Name: "archivist"}), nil)
	requireResult(signBackup("archivist"), state.ErrInvalid)
	requireResult(f.SignAction(addition), state.ErrDuplicate)
}
