package signingservice

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
)

// endRevokedJobs refuses the queued and running jobs whose certificate, spending key or approvals a commit voids.
func (d *dispatcher) endRevokedJobs(event machine.Committed) {
	changesEnrollment := func(result state.Result) bool { return result.ChangesEnrollment }
	if !event.HasRevocation() && !slices.ContainsFunc(event.Results, changesEnrollment) {
		return
	}
	view, enrollments := d.GetView(), make(map[string]*state.Enrollment)
	for _, j := range d.listJobs() {
		var err error
		enrollment := enrollments[j.Record.Tenant]
		if enrollment == nil {
			if enrollment, err = view.GetEnrollment(j.Record.Tenant); err != nil {
				d.ReportFailure(err)
				return
			}
			enrollments[j.Record.Tenant] = enrollment
		}
		if err = cmp.Or(machine.CheckCertificate(view.GetRegistry(), j.TenantKey),
			machine.ConvertRejection(enrollment.CheckSigner(&j.Record.Authorization)),
			machine.ConvertRejection(enrollment.CheckApprovers(j.Record))); err == nil {
			continue
		}
		repeats := j.repeats // These can have another certificate.
		j.repeats = nil
		d.finishJob(j, Signature{}, err)
		for _, repeat := range repeats {
			d.signRecord(repeat)
		}
	}
}
