package signingservice

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A request that repeats a recorded request ID is signed under that record. Holders bound the runs of an authorization,
// so such requests share one job's runs, and then its signature.

// maxCachedSignatureCount bounds dispatcher.signatures. A request that misses it starts another run.
const maxCachedSignatureCount = 8192

// commitRequest passes done the ledger index of the request's record, which may exist already.
func (d *dispatcher) commitRequest(request *SignRequest, done func(index uint64, err error)) {
	proposed := d.NewCommand(request.Record)
	proposed.CallerKey = request.TenantKey
	d.CheckAndPropose(proposed, func(index uint64, err error) {
		if !errors.Is(err, state.ErrRequestIDUsed) {
			done(index, machine.ConvertRejection(err))
			return
		}
		// No proposal shows that this leader is current, and its successor may have replaced the spending key.
		d.RequestReadBarrier(func(err error) {
			if err != nil {
				done(0, err)
				return
			}
			view, command := d.GetView(), d.NewCommand(request.Record)
			d.Offload(func() { index, err = view.FindRepeatedRequest(command) }, func() {
				if err != nil {
					done(0, machine.ConvertRejection(err))
					return
				}
				d.consumeApprovals(request, func(err error) { done(index, err) })
			})
		})
	})
}

// consumeApprovals calls done once a certified record has used the approvals of a repeated request, if it has any. They
// can differ from those of its first record.
func (d *dispatcher) consumeApprovals(request *SignRequest, done func(error)) {
	certifyUse := func(usedIndex uint64, err error) {
		if err != nil || usedIndex == 0 {
			done(machine.ConvertRejection(err))
			return
		}
		d.RequestCertifiedEntry(usedIndex, record.CertificationQuorum,
			func(_ *record.CertifiedEntry, err error) { done(err) })
	}
	usedIndex, isUnused, err := d.GetView().FindApprovalUse(request.Record)
	if err != nil || !isUnused {
		certifyUse(usedIndex, err)
		return
	}
	command := d.NewCommand(&record.ConsumeApprovals{Request: *request.Record})
	command.CallerKey = request.TenantKey
	d.CheckAndPropose(command, func(index uint64, err error) {
		if errors.Is(err, state.ErrInvalid) { // A concurrent repetition may have consumed them.
			if usedIndex, _, findErr := d.GetView().FindApprovalUse(request.Record); findErr == nil && usedIndex > 0 {
				index, err = usedIndex, nil
			}
		}
		certifyUse(index, err)
	})
}

// signRecord continues a job whose record is certified.
func (d *dispatcher) signRecord(j *job) {
	index := j.certified.Index
	cached, isCached := d.signatures.Get(index)
	switch first := d.signingJobs[index]; {
	case j.isFinished:
	case isCached:
		d.finishJob(j, cached, nil)
	case first != nil:
		first.repeats = append(first.repeats, j)
	default:
		d.signingJobs[index] = j
		d.assignJob(j)
	}
}

// finishRepeats passes the result of j to the jobs that wait for it.
func (d *dispatcher) finishRepeats(j *job, result Signature, err error) {
	if j.certified == nil || d.signingJobs[j.certified.Index] != j {
		return
	}
	delete(d.signingJobs, j.certified.Index)
	for _, repeat := range j.repeats {
		d.finishJob(repeat, result, err)
	}
}
