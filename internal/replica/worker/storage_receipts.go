package worker

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// receiptInterval is how long an operator's receipt waits to share a packet with those of others.
const receiptInterval = 15 * time.Millisecond

// relayReceipt passes on at most message.MaxStorageKeyCount indices of one operator per receiptInterval. The replica
// queries the operator for any others.
func (n *Node) relayReceipt(operator signature.PublicKey, receipt *message.ShareStorageReceipt) {
	if len(n.receipts) == 0 {
		n.options.Loop.Schedule(receiptInterval, n.flushReceipts)
	}
	index := slices.IndexFunc(n.receipts, func(r message.OperatorReceipt) bool { return r.Operator == operator })
	if index < 0 {
		n.receipts = append(n.receipts, message.OperatorReceipt{Operator: operator, ShareStorageReceipt: *receipt})
	} else if waiting := &n.receipts[index]; len(waiting.Indices)+len(receipt.Indices) <= message.MaxStorageKeyCount {
		waiting.Indices = slices.Concat(waiting.Indices, receipt.Indices)
	}
}

func (n *Node) flushReceipts() {
	for chunk := range slices.Chunk(n.receipts, message.MaxRelayedReceiptCount) {
		n.sender.Send(n.replicaKey, &message.RelayedStorageReceipts{Receipts: chunk})
	}
	n.receipts = nil
}
