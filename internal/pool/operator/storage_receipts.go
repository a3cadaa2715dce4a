package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// sendStorageReceipt syncs the new keys' shares among derivations, for which clients wait, and then tells every
// replica. If a worker has sent the batch, it tells their workers instead. It reports whether there is any such key.
func (n *Node) sendStorageReceipt(derivations []*derivation) bool {
	receipt := new(message.ShareStorageReceipt)
	for _, d := range derivations {
		if d.entry != nil && d.entry.Generation == 0 && d.entry.State != sharestore.StateLost {
			receipt.Indices = append(receipt.Indices, d.entry.LedgerIndex)
		}
	}
	if len(receipt.Indices) == 0 {
		return false
	}
	usesWorkers := n.stream.usesRelay()
	n.syncer.requestSync(func() {
		for index, replica := range n.options.Genesis.Referees {
			worker, found := message.FindReceiptWorker(n.workers.GetList(index).Workers)
			if found && usesWorkers && n.isConnected[worker] {
				n.options.Sender.Send(worker, receipt)
			} else if n.link.IsConnected(index) {
				n.options.Sender.Send(replica.Key, receipt)
			}
		}
	})
	return true
}

func (n *Node) handleStorageQuery(replica int, query *message.ShareStorageQuery) {
	if n.checkBranch() != nil {
		return
	}
	receipt := new(message.ShareStorageReceipt)
	for _, key := range query.Keys {
		entry, err := n.shares.GetEntry(key.PublicKey)
		isStored := entry != nil && entry.State != sharestore.StateLost
		if err == nil && !isStored && len(key.PublicKey) > 0 { // An empty key would scan the whole table.
			err = n.shares.ScanSuperseded(key.PublicKey, func(superseded *sharestore.Entry) error {
				isStored = isStored || superseded.LedgerIndex == key.Index
				return nil
			})
		}
		switch {
		case err != nil:
			n.stopOnError(err)
			return
		case isStored:
			receipt.Indices = append(receipt.Indices, key.Index)
		case key.Index > n.shares.GetProgress().Cursor:
			n.stream.hedgeRequest(replica)
			if entry == nil {
				n.stream.requestLookahead(replica, key.Index)
			}
		}
	}
	if len(receipt.Indices) > 0 {
		n.syncer.requestSync(func() { n.options.Sender.Send(n.options.Genesis.Referees[replica].Key, receipt) })
	}
}
