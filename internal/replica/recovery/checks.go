package recovery

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// findCertifiedSize returns the largest prefix of the ledger that the source holds, or that an operator has shown to be
// certified by the keys of that time or later ones.
func (r *Reader) findCertifiedSize() (uint64, error) {
	size := r.sourceSize
	for _, w := range r.witnesses {
		if w.report == nil {
			continue
		}
		for _, checkpoint := range []*record.Checkpoint{&w.report.Checkpoint, &w.report.FirstCheckpoint} {
			if checkpoint.Size <= size {
				continue
			}
			isContained, err := containsBoundary(r.view, segment.NewBoundary(checkpoint))
			if err != nil {
				return size, err
			}
			if isContained && r.isCertified(checkpoint) {
				size = checkpoint.Size
			}
		}
	}
	return size, nil
}

func (r *Reader) isCertified(checkpoint *record.Checkpoint) bool {
	signer := r.options.Authority.GetAuthority().FindLatest(func(a *protocol.Authority) bool {
		_, err := validity.VerifyCertifiedCheckpoint(a, checkpoint, record.CertificationQuorum)
		return err == nil
	})
	return signer != nil && signer.Number >= r.view.GetAuthorityAt(checkpoint.Size-1).Number
}

// checkCompleteLedger makes the checks that follow once no segment continues the ledger.
func (r *Reader) checkCompleteLedger(certifiedSize uint64) error {
	switch {
	case !r.view.Rules.WitnessesEntries:
		return fmt.Errorf("%w: it ends after %d entries, before the selection of protocol version 6, and witnesses store "+
			"only later entries", ErrUnprovable, r.view.Size)
	case r.view.GetTerm() >= r.term:
		return newUsedFenceError(r.term)
	case certifiedSize < r.anchorSize:
		return fmt.Errorf("%w: too few witnesses cover ledger index %d, and certified checkpoints confirm only %d entries",
			ErrUnprovable, r.anchorSize-1, certifiedSize)
	}
	var names []string
	for _, w := range r.witnesses {
		if w.report == nil {
			continue
		}
		operator := r.view.Registry.FindOperatorByKey(w.key)
		if term := r.verifyRecovery(w.report.Recovery); term > r.view.GetTerm() {
			return fmt.Errorf("%w: it lacks the recovery of term %d, which %s proves at ledger index %d; restore a backup "+
				"that holds that", ErrUnprovable, term, operator.Name, w.report.Recovery.Index)
		}
		// The claim counts without its signatures, which may be those of keys that only the missing entries name.
		checkpoint := segment.NewBoundary(&w.report.Checkpoint)
		isContained, err := containsBoundary(r.view, checkpoint)
		if err != nil {
			return err
		}
		if !isContained && checkpoint.Size > 0 && !operator.IsRemoved() &&
			w.report.LedgerTerm >= r.view.GetLatestLoss().RestartTerm {
			names = append(names, operator.Name)
		}
	}
	if len(names) > r.getMaxFaultCount() {
		slices.Sort(names)
		return fmt.Errorf("%w: it ends after %d entries, and lacks the checkpoints of %s", ErrUnprovable, r.view.Size,
			protocol.FormatNames(names))
	}
	return nil
}

// verifyRecovery returns the term of claim if that is a recovery that was signed and certified, or else 0.
func (r *Reader) verifyRecovery(claim *record.CertifiedEntry) uint64 {
	if claim == nil {
		return 0
	}
	authority := r.options.Authority.GetAuthority()
	var signed *record.SignedAction
	if authority.VerifyHistorical(func(a *protocol.Authority) error {
		certified, err := validity.VerifyCertified[*record.SignedAction](a, claim, record.CertificationQuorum)
		if err == nil {
			signed = certified.GetBody()
		}
		return err
	}) != nil || record.GetRecovery(signed) == nil || authority.VerifyHistorical(func(a *protocol.Authority) error {
		return a.VerifyAdministratorQuorum(signed.ComputeDigest(a.Genesis.ClusterID), signed.Approvals)
	}) != nil {
		return 0
	}
	return record.GetRecovery(signed).RestartTerm
}
