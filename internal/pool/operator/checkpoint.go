package operator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// loadCertification reads the signatures of the pinned checkpoint, and the progress of the audit.
func (s *outcomeStream) loadCertification() error {
	stored, err := s.node.shares.ReadCertification()
	if err != nil {
		return err
	}
	if _, err := s.node.readRow(historySizeKey, &s.historySize); err != nil {
		return err
	}
	progress := s.node.shares.GetProgress()
	s.audit = outcomeAudit{stream: s, auditedIndex: min(stored.AuditedIndex, progress.Cursor)}
	if stored.Pinned.Size == progress.PinnedSize && stored.Pinned.Root == progress.PinnedRoot {
		// After a change of the replicas' keys, the pin still holds but proves no fork.
		s.pinned, _ = s.node.verifyCheckpoint(&stored.Pinned)
	}
	s.audit.scheduleAudit()
	s.needsFullOutcomes = true
	return nil
}

func (s *outcomeStream) storeCertification(t *sharestore.Transaction) {
	certification := &sharestore.Certification{AuditedIndex: s.audit.auditedIndex}
	if s.pinned != nil {
		certification.Pinned = *s.pinned.GetSigned()
	}
	t.PutCertification(certification)
}

// pinCheckpoint replaces the pinned checkpoint with one that was verified earlier, or with none if its size is 0.
func (s *outcomeStream) pinCheckpoint(t *sharestore.Transaction, checkpoint *record.Checkpoint) {
	t.Progress.PinnedSize, t.Progress.PinnedRoot = checkpoint.Size, checkpoint.Root
	s.pinned, _ = s.node.verifyCheckpoint(checkpoint)
	s.storeCertification(t)
}

func (n *Node) verifyCheckpoint(signed *record.Checkpoint) (*validity.CertifiedCheckpoint, error) {
	if pinned := n.stream.pinned; pinned != nil && pinned.GetSize() == signed.Size &&
		pinned.GetSigned().Root == signed.Root {
		return pinned, nil
	}
	return validity.VerifyCertifiedCheckpoint(n.options.Authority, signed, record.CertificationQuorum)
}

// checkpointPin is a checkpoint that a batch's ledger must extend. The zero value pins nothing.
type checkpointPin struct {
	record.Checkpoint
	// certified is nil if the operator lacks the signatures.
	certified *validity.CertifiedCheckpoint
	// source is the replica that served the checkpoint, or nil for that of the stored progress.
	source *int
}

// verifyExtension checks that checkpoint, which is that of batch, extends the pin.
func (p *checkpointPin) verifyExtension(
	checkpoint *validity.CertifiedCheckpoint, batch *message.CertifiedOutcomeBatch,
) error {
	if p.certified != nil {
		return checkpoint.VerifyExtension(p.certified, batch.PinnedRoot, batch.ConsistencyProof)
	} else if p.Size > 0 {
		return checkpoint.GetSigned().VerifyConsistency(&p.Checkpoint, batch.ConsistencyProof)
	}
	return nil
}

func (s *outcomeStream) getPin() checkpointPin {
	progress := s.node.shares.GetProgress()
	return checkpointPin{record.Checkpoint{Size: progress.PinnedSize, Root: progress.PinnedRoot}, s.pinned, nil}
}

// verifyBatch returns the batch's checkpoint, which extends pin, and its unverified claims, which are in range.
func (s *outcomeStream) verifyBatch(
	replica int, batch *message.CertifiedOutcomeBatch, pin checkpointPin,
) (*validity.CertifiedCheckpoint, []*record.OutcomeClaim, error) {
	checkpoint, err := s.node.verifyCheckpoint(&batch.Checkpoint)
	if err != nil {
		return nil, nil, err
	}
	if checkpoint.GetSize() < pin.Size {
		s.audit.unrelated, s.audit.unrelatedSource = checkpoint, replica
	}
	err = pin.verifyExtension(checkpoint, batch)
	if fork, isFork := errors.AsType[*validity.ForkError](err); isFork {
		source := replica
		if pin.source != nil {
			source, s.audit.unrelated = *pin.source, nil
		}
		if !s.node.isLossPending() && !s.node.lacksRecovery(replica) && !s.node.lacksRecovery(source) {
			s.node.recordFork(fork, source)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	after := batch.Request.After
	claims, err := batch.DecodeClaims()
	isOutOfRange := func(claim *record.OutcomeClaim) bool { return claim.Index <= after || claim.Index > batch.Through }
	if batch.Through < after || batch.Through >= checkpoint.GetSize() || slices.ContainsFunc(claims, isOutOfRange) {
		err = fmt.Errorf("a batch through ledger index %d does not lie between the cursor %d and the ledger size %d, "+
			"or has an outcome outside its range", batch.Through, after, checkpoint.GetSize())
	}
	return checkpoint, claims, err
}

// verifyOutcomeResponse returns nil for a replica's unproved claim that the ledger lacks the key.
// A certified outcome may have been superseded.
func (n *Node) verifyOutcomeResponse(response *message.CertifiedOutcomeResponse) (*validity.Outcome, error) {
	claims, err := response.DecodeClaims()
	if len(claims) == 0 {
		return nil, err
	}
	checkpoint, err := n.verifyCheckpoint(&response.Checkpoint)
	if err != nil {
		return nil, err
	}
	outcomes, err := validity.VerifyOutcomes(checkpoint, claims[:1], response.BatchProof, nil)
	if err != nil {
		return nil, err
	}
	if outcomes[0] == nil {
		return nil, errors.New("the key record belongs to another descriptor")
	}
	return outcomes[0], nil
}

// getCheckedIndex stays below each unsettled late header, because the ledger refuses one of a listed generation.
func (n *Node) getCheckedIndex() (index, lossTerm uint64) {
	return n.member.FindSettledIndex(n.stream.audit.auditedIndex), n.retention.restartTerm
}
