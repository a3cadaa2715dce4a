package ledgertest

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// NewBackup returns the first administrator's record of a backup of view.
func NewBackup(view *ledger.View) *record.Backup {
	key := protocoltest.NewKey(view.Genesis.Administrators[0].Name)
	backup := &record.Backup{Size: view.Size, Root: view.ComputeCheckpoint().Root, Administrator: key.GetPublicKey()}
	backup.Signature = key.Sign(backup.ComputeDigest(view.Genesis.ClusterID))
	return backup
}
