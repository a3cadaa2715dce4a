package replicabench

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// auditOutcomeCount is the number of outcomes after which an operator has another replica audit them.
	auditOutcomeCount = message.MaxAuditedOutcomeCount / 2
	// auditStreamID is even, as the IDs of an operator's own audits are.
	auditStreamID = 2
)

// outcomeFilter is the daemon.Middleware of an operator. It removes the outcomes from each batch, because precomputed
// keys have no valid shares, and confirms and audits them in place of the operator. So the replicas serve as much as
// for real keys.
type outcomeFilter struct {
	message.Handler
	network  message.Sender
	replicas []protocol.Party
	workers  [protocol.RefereeCount][]message.ListedWorker
	// lastIndex is the highest ledger index of a removed outcome.
	lastIndex uint64
	// unauditedIndices lists the ledger indices of the removed outcomes above auditedIndex.
	unauditedIndices []uint64
	auditedIndex     uint64
	auditCount       int
}

// WrapSender implements daemon.Middleware.
func (f *outcomeFilter) WrapSender(environment *daemon.Environment, network message.Sender) message.Sender {
	f.network, f.replicas = network, environment.Genesis.Referees
	return f
}

// WrapHandler implements daemon.Middleware.
func (f *outcomeFilter) WrapHandler(node message.Handler) message.Handler {
	f.Handler = node
	return f
}

// Send implements message.Sender. It drops the operator's own audits, which would request the removed outcomes again.
func (f *outcomeFilter) Send(to signature.PublicKey, sent message.Message) {
	if request, isRequest := sent.(*message.CertifiedOutcomeRequest); !isRequest || request.Audit == nil {
		f.network.Send(to, sent)
	}
}

// HandleMessage implements message.Handler.
func (f *outcomeFilter) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.ShareStorageQuery: // The operator would request the removed outcomes again.
		receipt := new(message.ShareStorageReceipt)
		for _, key := range received.Keys {
			if key.Index <= f.lastIndex {
				receipt.Indices = append(receipt.Indices, key.Index)
			}
		}
		if len(receipt.Indices) > 0 {
			f.network.Send(from, receipt)
		}
		return
	case *message.WorkerList:
		f.workers[received.Replica] = received.Workers
	case *message.CertifiedOutcomeBatch:
		if received.Request.StreamID == auditStreamID {
			return
		}
		indices := slices.DeleteFunc(listClaimIndices(received), func(index uint64) bool { return index <= f.lastIndex })
		if len(indices) > 0 {
			f.lastIndex = indices[len(indices)-1]
			f.sendReceipts(&message.ShareStorageReceipt{Indices: indices}, !protocol.ContainsParty(f.replicas, from))
		}
		f.unauditedIndices = append(f.unauditedIndices, indices...)
		f.auditBatch(from, received)
		received.Claims, received.BatchProof = nil, nil
	}
	f.Handler.HandleMessage(from, received)
}

func (f *outcomeFilter) sendReceipts(receipt *message.ShareStorageReceipt, usesWorkers bool) {
	for index, replica := range f.replicas {
		if worker, found := message.FindReceiptWorker(f.workers[index]); found && usesWorkers {
			f.network.Send(worker, receipt)
		} else {
			f.network.Send(replica.Key, receipt)
		}
	}
}

// claimIndex decodes only the first field of a record.OutcomeClaim.
type claimIndex uint64

func (i *claimIndex) Transcode(c *wire.Codec) { wire.Uint(c, i) }

func listClaimIndices(batch *message.CertifiedOutcomeBatch) (indices []uint64) {
	for _, claim := range batch.Claims {
		var index claimIndex
		_ = wire.Decode(claim, &index) // The error is for the claim's other fields.
		indices = append(indices, uint64(index))
	}
	return indices
}

func (f *outcomeFilter) auditBatch(source signature.PublicKey, batch *message.CertifiedOutcomeBatch) {
	for len(f.unauditedIndices) >= auditOutcomeCount {
		known := f.unauditedIndices[:min(len(f.unauditedIndices), message.MaxAuditedOutcomeCount)]
		f.auditCount++
		if auditor := f.replicas[f.auditCount%len(f.replicas)].Key; auditor != source {
			audit := &message.OutcomeAudit{Limit: known[len(known)-1], KnownIndices: known}
			f.network.Send(auditor, &message.CertifiedOutcomeRequest{Audit: audit, OutcomeRequest: message.OutcomeRequest{
				StreamID: auditStreamID, After: f.auditedIndex, PinnedSize: batch.Checkpoint.Size}})
			f.unauditedIndices, f.auditedIndex = f.unauditedIndices[len(known):], audit.Limit
		}
	}
}
