package replicabench

import (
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
	if batch, isBatch := received.(*message.CertifiedOutcomeBatch); isBatch {
		if batch.Request.StreamID == auditStreamID {
			return
		}
		indices := listClaimIndices(batch)
		if len(indices) > 0 {
			for _, replica := range f.replicas {
				f.network.Send(replica.Key, &message.ShareStorageReceipt{Indices: indices})
			}
		}
		f.unauditedIndices = append(f.unauditedIndices, indices...)
		f.auditBatch(from, batch)
		batch.Claims, batch.BatchProof = nil, nil
	}
	f.Handler.HandleMessage(from, received)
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
