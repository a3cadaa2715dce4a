package sessions

import (
	"cmp"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const activationPollInterval = 100 * time.Millisecond

// checkFirstPin refuses a reshare that would pin vault to a credential chain whose activation a recovery could lose,
// because dealers keep that pin permanently. It must precede the effects of its step, which CheckRetention executes.
// A repair passes: a key with a lost pin can be exported, and one with too few holders cannot.
// See journal/bugs/lost-pin-freezes-recorded-key.md.
func (m *manager) checkFirstPin(r *request, vault *ledger.Vault) error {
	if r.isRepair || vault.IsPinned() {
		return nil
	}
	enrollment, err := m.GetView().GetEnrollment(vault.Owner.Tenant)
	if err == nil && enrollment.ChainIndex <= m.retainedIndex {
		return nil
	}
	backupSize, backupErr := m.GetView().GetBackupSize()
	if err := cmp.Or(err, backupErr); err != nil {
		m.ReportFailure(err)
		return err
	}
	if enrollment.ChainIndex >= backupSize && m.CheckRetention(enrollment.ChainIndex+1) != nil {
		return refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"the reshare would pin the key to an enrollment that a restore could still lose; repeat it once more operators "+
				"have stored that, or once `keyforge referee backup` has recorded a backup")
	}
	m.retainedIndex = enrollment.ChainIndex
	return nil
}

// startApprovals repeats checkFirstPin for a reshare that pins its key. The ledger selects the pin when it opens s, so
// the activation may have followed the check of the proposal.
func (m *manager) startApprovals(s *session) {
	switch vault, err := m.GetView().GetVault(s.opened.VaultHash); {
	case err != nil:
		m.ReportFailure(err)
	case s.opened.Pin == vault.Pin:
		m.requestApprovals(s)
	default:
		s.timer.RestartTimer(m, 0, func() { m.requestFirstPinApprovals(s, vault) })
	}
}

// requestFirstPinApprovals is requestApprovals once checkFirstPin passes.
func (m *manager) requestFirstPinApprovals(s *session, vault *ledger.Vault) {
	if err := m.checkFirstPin(s.request, vault); err == nil {
		m.requestApprovals(s)
	} else if m.Now()-s.startTime >= approvalTimeout {
		m.abortSession(s, "too few operators have stored the enrollment that the reshare would pin")
	} else {
		s.timer.RestartTimer(m, activationPollInterval, func() { m.requestFirstPinApprovals(s, vault) })
	}
}
