package operator

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	auditInterval = 10 * time.Second
	auditTimeout  = time.Second
	// auditOutcomeCount starts an audit early, while the replicas still list the outcomes in memory.
	auditOutcomeCount = message.MaxAuditedOutcomeCount / 2
)

// outcomeAudit has a second replica report each range of the outcome stream, since a proof of inclusion does not
// show that a batch is complete or current. It also compares the replicas' checkpoints.
type outcomeAudit struct {
	stream *outcomeStream
	// reportedIndices holds, per replica, the ledger index up to which it has reported no outcome that is missing.
	// auditedIndex is the second largest of them.
	reportedIndices [protocol.RefereeCount]uint64
	auditedIndex    uint64
	// knownIndices lists the processed outcomes above auditedIndex in ascending order. incompleteIndices lists
	// instead those that lacked the data to recover a share or to convict its dealer.
	knownIndices, incompleteIndices []uint64
	// unrelated is a checkpoint that is smaller than the pinned one and may lie on another branch, or nil.
	unrelated       *validity.CertifiedCheckpoint
	unrelatedSource int
	// dueSize is the ledger size in the interval's first audit, or 0. A stream that ends the interval below it is stalled.
	dueSize uint64

	// request is the one that replica has not answered, or nil. Its batch must extend pin.
	request     *message.OutcomeRequest
	requestTime time.Duration
	replica     int
	pin         checkpointPin
	transfer    transferTimeout
}

func (a *outcomeAudit) scheduleAudit() {
	s := a.stream
	s.node.loop.Schedule(auditInterval, func() {
		if s.node.failure != nil {
			return
		}
		if s.node.shares.GetProgress().Cursor+1 < a.dueSize {
			s.leaveStalledReplica()
		}
		a.dueSize = 0
		a.sendRequest()
		a.scheduleAudit()
	})
}

// forgetAfter drops the reports above cursor, so that a replay is audited too.
func (a *outcomeAudit) forgetAfter(cursor uint64) {
	a.auditedIndex, a.request, a.unrelated, a.dueSize = min(a.auditedIndex, cursor), nil, nil, 0
	for replica, index := range a.reportedIndices {
		a.reportedIndices[replica] = min(index, cursor)
	}
	a.deleteIndices(func(index uint64) bool { return index > cursor })
}

func (a *outcomeAudit) deleteIndices(isDeleted func(index uint64) bool) {
	a.knownIndices = slices.DeleteFunc(a.knownIndices, isDeleted)
	a.incompleteIndices = slices.DeleteFunc(a.incompleteIndices, isDeleted)
}

// recordBatch counts a processed batch of the stream as the report of its replica.
func (a *outcomeAudit) recordBatch(batch *message.CertifiedOutcomeBatch, derivations []*derivation) {
	for _, d := range derivations {
		if d.lacksProofs || d.entry != nil && d.entry.State == sharestore.StateRecovering && d.outcome.RecoveryData == nil {
			a.incompleteIndices = append(a.incompleteIndices, d.outcome.LedgerIndex)
		} else {
			a.knownIndices = append(a.knownIndices, d.outcome.LedgerIndex)
		}
	}
	a.recordReport(a.stream.replica, batch)
}

func (a *outcomeAudit) recordReport(replica int, batch *message.CertifiedOutcomeBatch) {
	if reported := &a.reportedIndices[replica]; batch.Request.After <= max(*reported, a.auditedIndex) {
		*reported = max(*reported, batch.Through)
	}
	sorted := a.reportedIndices
	slices.Sort(sorted[:])
	if index := sorted[len(sorted)-2]; index > a.auditedIndex {
		a.auditedIndex = index
		a.deleteIndices(func(known uint64) bool { return known <= index })
	}
}

func (a *outcomeAudit) sendRequestIfDue() {
	isAwaited := a.request != nil && a.stream.node.loop.Now() < a.requestTime+auditTimeout
	if !isAwaited && len(a.knownIndices) >= auditOutcomeCount {
		a.sendRequest()
	}
}

// sendRequest asks the next replica in turn, and abandons any earlier request unless its response is arriving.
func (a *outcomeAudit) sendRequest() {
	s := a.stream
	if s.node.isLossPending() ||
		a.request != nil && a.transfer.extendWait(s.node, a.replica, a.requestTime, auditTimeout) {
		return
	}
	replica, found := s.findReplica(a.replica + 1)
	if replica == s.replica {
		replica, found = s.findReplica(replica + 1)
	}
	a.request, a.replica = nil, replica
	if !found {
		return
	}
	after := max(a.reportedIndices[replica], a.auditedIndex)
	start, _ := slices.BinarySearch(a.knownIndices, after+1)
	known := a.knownIndices[start:]
	audit := &message.OutcomeAudit{Limit: s.node.shares.GetProgress().Cursor}
	if len(known) > message.MaxAuditedOutcomeCount {
		known, audit.Limit = known[:message.MaxAuditedOutcomeCount], known[message.MaxAuditedOutcomeCount]-1
	}
	audit.KnownIndices = slices.Clone(known)
	a.pin = s.getPin()
	if a.unrelated != nil {
		a.pin = checkpointPin{*a.unrelated.GetSigned(), a.unrelated, new(a.unrelatedSource)}
	}
	a.requestTime = s.node.loop.Now()
	// The stream's ID is odd.
	a.request = &message.OutcomeRequest{StreamID: s.streamID &^ 1, After: after, PinnedSize: a.pin.Size,
		HistorySize: uint64(s.historySize)}
	s.node.options.Sender.Send(s.node.options.Genesis.Referees[replica].Key,
		&message.CertifiedOutcomeRequest{OutcomeRequest: *a.request, Audit: audit})
}

func (a *outcomeAudit) handleBatch(replica int, batch *message.CertifiedOutcomeBatch) {
	s := a.stream
	if a.request == nil || s.node.isLossPending() || replica != a.replica || batch.Request != *a.request {
		return
	}
	a.request = nil
	checkpoint, claims, err := s.verifyBatch(replica, batch, a.pin)
	if err != nil || batch.Through > s.node.shares.GetProgress().Cursor {
		return
	}
	if a.unrelated != nil && a.unrelated == a.pin.certified {
		if checkpoint.GetSize() >= s.getPin().Size {
			a.unrelated = nil
		}
		return
	}
	outcomes, err := validity.VerifyOutcomes(checkpoint, claims, batch.BatchProof, nil)
	if err != nil {
		return
	}
	if position := slices.IndexFunc(outcomes, a.isMissing); position >= 0 {
		index := claims[position].Index
		s.node.logger.Info("reading outcomes again from another replica", "ledger_index", index)
		s.selectReplica(replica)
		s.rewindStream(func(t *sharestore.Transaction) { t.Progress.Cursor = index - 1 })
		return
	}
	a.dueSize, a.transfer = cmp.Or(a.dueSize, checkpoint.GetSize()), transferTimeout{}
	previousIndex := a.auditedIndex
	a.recordReport(replica, batch)
	if a.auditedIndex > previousIndex {
		s.node.updateShares(func(t *sharestore.Transaction) error { s.storeCertification(t); return nil })
	}
	a.sendRequestIfDue()
}

// isMissing reports whether the outcome gives the operator something that the stream has not.
func (a *outcomeAudit) isMissing(certified *validity.Outcome) bool {
	if certified == nil {
		return false
	}
	outcome, signingKey := certified.GetOutcome(), a.stream.node.signingKey
	if _, isKnown := slices.BinarySearch(a.knownIndices, outcome.LedgerIndex); isKnown {
		return false
	}
	switch {
	case slices.Contains(a.incompleteIndices, outcome.LedgerIndex):
		return outcome.RecoveryData != nil
	case outcome.Record == nil:
		return a.stream.node.member.FindReceiver(&outcome.Descriptor) != nil
	}
	return protocol.FindIndex(outcome.Descriptor.Members, signingKey) != 0 ||
		protocol.FindIndex(outcome.Descriptor.GetDealers(), signingKey) != 0
}
