package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// newWaitingErasure returns a ledger in which newErasure waits only for a backup.
func newWaitingErasure(version protocol.Version, archivists ...string) fixture {
	f := newErasureFixture()
	f.commitUnsignedKey("vault")
	f.CommitBody(f.newConfirmation(f.rotateAndReshare(), false, 0, 1, 2))
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: version}))
	for _, name := range archivists {
		f.CommitBody(f.SignAction(&record.AddArchivist{Party: ledgertest.NewParty(name)}))
	}
	return f
}

func (f fixture) signBackup(signerName string) *record.Backup {
	backup, key := ledgertest.NewBackup(f.GetView()), protocoltest.NewKey(signerName)
	backup.Administrator = key.GetPublicKey()
	backup.Signature = key.Sign(backup.ComputeDigest(f.Genesis.ClusterID))
	return backup
}

func TestErasureNeedsASecondKeysBackupWhileAnotherArchivistExists(t *testing.T) {
	administrator := newErasureFixture().Genesis.Administrators[0].Name
	for thief, archivists := range map[string][]string{administrator: {"honest"}, "stolen": {"honest", "stolen"}} {
		f := newWaitingErasure(protocol.Version5, archivists...)
		stored := f.signBackup("honest")
		for range 2 {
			f.CommitBody(f.signBackup(thief))
			f.requireRejection(t, f.newErasure(), state.ErrEpochInUse)
		}
		f.CommitBody(stored)
		f.requireRejection(t, stored, state.ErrAlreadyApplied)
		f.CommitBody(f.signBackup(thief))
		requireEqual(t, "recorded size", protocoltest.Require(f.GetView().GetBackupSize()), stored.Size)
		f.CommitBody(f.newErasure())
	}
}

func TestRevokedArchivistNeitherConfirmsNorBlocksABackup(t *testing.T) {
	f := newWaitingErasure(protocol.Version5, "stolen", "stopped", "running")
	f.CommitBody(f.signBackup("stolen"))
	f.CommitBody(f.SignAction(&record.RevokeArchivist{Name: "stolen"}))
	backup := f.signBackup("running")
	f.CommitBody(backup)
	f.requireRejection(t, backup, state.ErrAlreadyApplied)
	f.requireRejection(t, f.newErasure(), state.ErrEpochInUse)
	f.CommitBody(f.SignAction(&record.RevokeArchivist{Name: "stopped"}))
	f.CommitBody(backup)
	f.CommitBody(f.newErasure())
}

func TestOneKeyRecordsABackupAtVersion4(t *testing.T) {
	f := newWaitingErasure(protocol.Version4, "first", "second")
	backup := f.signBackup("first")
	f.CommitBody(backup)
	requireEqual(t, "recorded size", protocoltest.Require(f.GetView().GetBackupSize()), backup.Size)
}

func TestOnlyArchivistRecordsABackupThatDoesNotExist(t *testing.T) {
	f := newWaitingErasure(protocol.Version5, "stolen")
	knownissue.Bug{Name: "false-backup-of-the-only-archivist"}.ExpectFailure(t, func() error {
		f.SubmitCommand(&state.Command{Record: record.Record{Body: f.signBackup("stolen")}})
		if protocoltest.Require(f.GetView().ListEpochStates(f.GetView().Registry.Operators[0]))[0].IsErasable() {
			return errors.New("an epoch is erasable, although no backup was stored")
		}
		return nil
	})
}

func TestOneKeyRecordsNoFalseBackupAtVersion4OrWithoutAnArchivist(t *testing.T) {
	for signer, f := range map[string]fixture{
		"stolen": newWaitingErasure(protocol.Version4, "stolen", "second"),
		newErasureFixture().Genesis.Administrators[0].Name: newWaitingErasure(protocol.Version5),
	} {
		knownissue.Bug{Name: "known-8-false-backup-record"}.ExpectFailure(t, func() error {
			f.SubmitCommand(&state.Command{Record: record.Record{Body: f.signBackup(signer)}})
			if protocoltest.Require(f.GetView().ListEpochStates(f.GetView().Registry.Operators[0]))[0].IsErasable() {
				return errors.New("an epoch is erasable, although no backup was stored")
			}
			return nil
		})
	}
}
