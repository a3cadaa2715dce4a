package state

import (
	"math"
	"reflect"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (v *View) canRecordBackup(key signature.PublicKey) bool {
	return protocol.ContainsParty(v.GetAuthority().Administrators, key) || v.Registry.HasRole(key, RoleArchivist)
}

// needsSecondBackup reports whether a backup of signer counts only as far as another key has recorded one too. That
// holds from protocol version 5, while another key is an archivist's.
func (v *View) needsSecondBackup(signer signature.PublicKey) bool {
	for key := range v.Registry.observersByKey {
		if key != signer && v.Registry.HasRole(key, RoleArchivist) {
			return v.Rules.RequiresSecondBackup
		}
	}
	return false
}

// backupSizes describes the recorded backups for one signer.
type backupSizes struct {
	// limit is the size up to which a record of the signer raises the result of GetBackupSize.
	limit uint64
	// covered is the size up to which a record of the signer would change nothing.
	covered uint64
}

func (v *View) readBackupSizes(signer signature.PublicKey) (backupSizes, error) {
	recorded, err := v.GetBackupSize()
	if err != nil || !v.needsSecondBackup(signer) {
		return backupSizes{limit: math.MaxUint64, covered: recorded}, err
	}
	sizes := backupSizes{limit: recorded, covered: recorded}
	var ownSize uint64
	err = table.ScanTable(v.Rows, table.BackupClaims, func(claim *record.Backup) {
		if claim.Administrator == signer {
			ownSize = claim.Size
		} else if v.canRecordBackup(claim.Administrator) {
			sizes.limit = max(sizes.limit, claim.Size)
		}
	})
	if sizes.limit == recorded {
		sizes.covered = max(recorded, ownSize)
	}
	return sizes, err
}

// selectCountedPrefix returns the Counted field of the record of b. Like a pin, a proposal needs none.
func selectCountedPrefix(
	view *View, b *record.Backup, recordedSize uint64, command *Command,
) (counted *record.BackupPrefix, _ error) {
	if recordedSize < b.Size {
		counted = &record.BackupPrefix{Size: recordedSize}
	}
	if counted != nil && recordedSize > 0 {
		prefix, err := view.ComputePrefixCheckpoint(recordedSize)
		if err != nil {
			return nil, err
		}
		counted.Root = prefix.Root
	}
	if (command.isReplay || b.Counted != nil) && !reflect.DeepEqual(b.Counted, counted) {
		return nil, newRejection(ErrInvalid, "the backup's counted prefix is %v, expected %v", b.Counted, counted)
	}
	return counted, nil
}

// GetCoveredBackupSize is GetBackupSize, but also counts a backup of signer that waits for a second one.
func (v *View) GetCoveredBackupSize(signer signature.PublicKey) (uint64, error) {
	sizes, err := v.readBackupSizes(signer)
	return sizes.covered, err
}
