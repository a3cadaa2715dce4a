package operator

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// erasedClosingPrefix is retainedRecordPrefix for the closings of the keys whose shares the operator has erased. They
// stay permanently, because a recovery from an outdated backup would otherwise reopen a vault that has no shares.
const erasedClosingPrefix = "Retention/erased-closing/"

// erasedKeyPrefix is followed by the public key of a closing under erasedClosingPrefix. The value is empty.
const erasedKeyPrefix = "Retention/erased-key/"

// storeErasedClosing stores the verified closing of publicKey if the operator's share of that key is erasable or
// erased. A recovery commits the closing again, and only that copy orders it on the new branch.
// It must precede the deletions of the ordinary copy and of the share, so that no crash preserves only those.
func (n *Node) storeErasedClosing(closing *record.CertifiedEntry, publicKey []byte) error {
	erasedKey := append([]byte(erasedKeyPrefix), publicKey...)
	if _, err := n.options.Database.Get(erasedKey); errors.Is(err, kv.ErrNotFound) {
		entry, err := n.shares.GetEntry(publicKey)
		if err != nil || entry == nil || entry.Epoch > n.erasure.erasableEpoch {
			return err
		}
	} else if err != nil {
		return err
	}
	batch, digest := n.options.Database.NewBatch(), record.ComputeEntryDigest(closing.Entry)
	batch.Set(erasedKey, nil)
	batch.Set(buildRetentionKey(erasedClosingPrefix, closing.Index, digest[:]), wire.Encode(closing))
	return batch.Commit(kv.NoSync)
}
