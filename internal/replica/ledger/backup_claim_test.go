package ledger_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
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

// No ledger can verify a disk, which is a limit in docs/security.md.
func TestOneKeysBackupCountsOnlyWithoutAnotherArchivist(t *testing.T) {
	administrator := newErasureFixture().Genesis.Administrators[0].Name
	for _, test := range []struct {
		signer     string
		archivists []string
		isErasable bool
	}{
		{"stolen", []string{"stolen"}, true}, {administrator, nil, true},
		{"stolen", []string{"stolen", "second"}, false}, {administrator, []string{"second"}, false},
	} {
		f := newWaitingErasure(protocol.Version6, test.archivists...)
		f.CommitBody(f.signBackup(test.signer))
		epochs := protocoltest.Require(f.GetView().ListEpochStates(f.GetView().Registry.Operators[0]))[0]
		requireEqual(t, fmt.Sprint("IsErasable after a record of ", test.signer, " beside ", test.archivists),
			epochs.IsErasable(), test.isErasable)
	}
}
