package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// erasedClosingPrefix is retainedRecordPrefix for the closings of the keys whose shares the operator has erased. They
// stay permanently, because a recovery from an outdated backup would otherwise reopen a vault that has no shares.
const erasedClosingPrefix = "Retention/erased-closing/"

// storeErasedClosing stores the verified closing of publicKey if the operator's share of that key is erasable.
// It must precede the deletion of the share, whose sync then covers it.
func (n *Node) storeErasedClosing(closing *record.CertifiedEntry, publicKey []byte) error {
	entry, err := n.shares.GetEntry(publicKey)
	if err != nil || entry == nil || entry.Epoch > n.erasure.erasableEpoch {
		return err
	}
	batch, digest := n.options.Database.NewBatch(), record.ComputeEntryDigest(closing.Entry)
	batch.Set(buildRetentionKey(erasedClosingPrefix, closing.Index, digest[:]), wire.Encode(closing))
	return batch.Commit(kv.NoSync)
}
