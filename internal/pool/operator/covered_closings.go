package operator

import (
	"errors"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// A backup record can belong to another branch than a certified closing, so neither indices nor times show that the
// backup holds the closing. The operator requests a new inclusion proof of the closing, and compares it with that of
// the backup record.

// closingQueryInterval is long, because all operators send their queries after the same record.
const closingQueryInterval = 50 * time.Millisecond

// queryCoveredClosings requests the proof of each closing from startIndex to the backup's size, one ledger index at a
// time. A closing whose response is lost stays until the next backup record.
func (r *retention) queryCoveredClosings(startIndex uint64) {
	n := r.node
	eventloop.StopTimer(r.closingTimer)
	var publicKeys [][]byte
	backup, backupErr := readRetainedBackup(n.options.Database)
	endIndex := backup.prefix.Size
	scanErr := r.scanRows(certifiedClosingPrefix, startIndex, func(value []byte) (bool, error) {
		entry, decoded, err := decodeRetainedRecord(value)
		if err != nil || entry.Index >= endIndex {
			return false, err
		}
		publicKeys, endIndex = append(publicKeys, record.GetClosedKey(decoded.Body)), entry.Index+1
		return true, nil
	})
	if err := errors.Join(backupErr, scanErr); err != nil {
		n.stopOnError(fmt.Errorf("read certified closings: %w", err))
	}
	if n.failure != nil || len(publicKeys) == 0 {
		return
	}
	for _, publicKey := range publicKeys {
		n.options.Sender.Send(n.options.Genesis.Referees[n.stream.replica].Key, &message.ClosedKeyQuery{PublicKey: publicKey})
	}
	r.closingTimer = n.loop.Schedule(closingQueryInterval, func() { r.queryCoveredClosings(endIndex) })
}

// deleteCoveredClosing deletes the stored copy of the verified closing, if the retained backup holds it.
func (r *retention) deleteCoveredClosing(closing *record.CertifiedEntry) error {
	backup, err := readRetainedBackup(r.node.options.Database)
	if err != nil || closing.Index >= backup.prefix.Size || !closing.PrecedesOnBranch(&backup.entry) {
		return err
	}
	batch, digest := r.node.options.Database.NewBatch(), record.ComputeEntryDigest(closing.Entry)
	batch.Delete(buildRetentionKey(certifiedClosingPrefix, closing.Index, digest[:]))
	return batch.Commit(kv.NoSync)
}
