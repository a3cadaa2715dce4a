package sessions

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// diskRetryDelay is the delay that a refusal for a full disk asks clients to wait.
const diskRetryDelay = 5 * time.Second

// checkAdmission returns the reason why no session can open now, or nil.
func (m *manager) checkAdmission() *refusal.Error {
	// One follower with a full disk stops by itself and costs only redundancy.
	if names := m.listLowDiskReplicas(); m.IsDiskLow() || len(names) > 1 {
		return refusal.NewWithDelay(refusal.DiskFull, diskRetryDelay,
			"free disk space on %s is below the watermark, and the rest is kept for verdicts; add disk space",
			protocol.FormatNames(names))
	}
	if err := m.GetView().GetRegistry().CheckPool(); err != nil {
		return refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"%v; start the admitted operators, or admit more", err)
	}
	if m.pool.IsSettled && m.pool.OnlineCount < int(m.Genesis.Threshold) {
		return refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"%d operators are online, a session needs %d; unreachable: %s",
			m.pool.OnlineCount, m.Genesis.Threshold, protocol.FormatNames(m.listUnavailableOperators()))
	}
	return m.GetWitnessCondition().WriteRefusal
}

func (m *manager) listLowDiskReplicas() (names []string) {
	for index, report := range m.replicaReports {
		if report != nil && report.IsDiskLow || index == m.ReplicaIndex && m.IsDiskLow() {
			names = append(names, m.Genesis.Referees[index].Name)
		}
	}
	return names
}

// checkDealers refuses a reshare of a closed vault, and one for which too few of the current holders are reachable.
func (m *manager) checkDealers(vault *state.Vault) error {
	if err := vault.CheckNotClosed(); err != nil {
		return machine.ConvertRejection(err)
	}
	current, err := m.GetView().GetSession(vault.GetCurrentGeneration().OpenIndex)
	if err != nil {
		m.ReportFailure(err)
		return err
	}
	unreachable := m.listUnreachable(current.Members)
	if dealerCount := len(current.Members) - len(unreachable); dealerCount < int(m.Genesis.Threshold) {
		return refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"%d holders of the key are reachable, a reshare needs %d; unreachable or removed: %s", dealerCount,
			m.Genesis.Threshold, protocol.FormatNames(unreachable))
	}
	return m.checkRecipients(vault, current.Members)
}

// checkRecipients refuses a reshare whose committee would have too few reachable members, because each attempt would
// abort. It accepts a redraw, which returns to current only after aborted attempts.
func (m *manager) checkRecipients(vault *state.Vault, current []record.EpochID) error {
	view, threshold := m.GetView(), int(m.Genesis.Threshold)
	kept := slices.DeleteFunc(slices.Clone(current), func(member record.EpochID) bool {
		return !view.GetRegistry().Operators[member.Operator].IsLiveHolder()
	})
	if len(kept)-len(m.listUnreachable(kept)) >= threshold {
		return nil
	}
	members, err := view.PlanRepair(vault, current)
	if members == nil || err != nil {
		return nil // The opening record meets the same error.
	}
	if unreachable := m.listUnreachable(members); len(members)-len(unreachable) < threshold {
		return refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"%d members of the key's next committee are reachable, a reshare needs %d; unreachable: %s",
			len(members)-len(unreachable), threshold, protocol.FormatNames(unreachable))
	}
	return nil
}

// listUnreachable returns the names of the operators of a committee that are removed or absent.
func (m *manager) listUnreachable(committee []record.EpochID) (names []string) {
	for _, member := range committee {
		if operator := m.GetView().GetRegistry().Operators[member.Operator]; m.reachability.IsUnreachable(operator) {
			names = append(names, operator.Name)
		}
	}
	return names
}

// listUnavailableOperators returns the names of the drawable operators that are not online.
func (m *manager) listUnavailableOperators() (names []string) {
	for _, operator := range m.GetView().GetRegistry().Operators {
		if operator.IsDrawable() && operator.IsUnavailable() {
			names = append(names, operator.Name)
		}
	}
	return names
}
