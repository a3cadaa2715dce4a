package witness

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	// acknowledgementTimeout is how long a quorum of healthy witnesses takes to acknowledge a segment.
	acknowledgementTimeout = 1500 * time.Millisecond
	// stallTimeout is how long the witnessed size may stay below the required size before the leader refuses new work.
	stallTimeout = 5 * time.Second
)

// conditionState holds the times from which the writer derives machine.WitnessCondition.
type conditionState struct {
	// progressTime is when the witnessed size last increased, or the required size first exceeded it.
	progressTime time.Duration
	// unrequiredTime is the leader's last tick at which every entry was required or witnessed.
	unrequiredTime time.Duration
}

var (
	errFenced = refusal.New(refusal.NoQuorum, "the administrators have fenced this replica's term for a recovery; it "+
		"serves again only as part of that recovery")
	errUnchecked = refusal.NewWithDelay(refusal.NoQuorum, refusal.MinRetryDelay, "neither two other replicas nor a "+
		"quorum of witnesses have confirmed this replica's ledger since its start, or since it lost its leader")
	errNoWitness = refusal.New(refusal.NoQuorum, "no operator of this replica's ledger can confirm it, because all are "+
		"removed")
	errRecoveryUnwitnessed = refusal.NewWithDelay(refusal.NoQuorum, refusal.MinRetryDelay,
		"the referee has recovered, and the witnesses have not stored its ledger again yet; they do so from %v after the "+
			"fence, when no lost machine can serve reads", segment.LeaseWait)
)

func (w *writer) getStallDuration() time.Duration {
	if _, hasLeader := w.GetLeader(); !hasLeader || w.requiredSize <= w.witnessed.Size {
		return 0
	}
	return w.Now() - w.progressTime
}

func (w *writer) isRecoveryUnwitnessed() bool {
	return w.witnessed.Size <= w.GetView().GetLatestRecovery().Index
}

// getLeaseWait returns how long correct witnesses can ignore the pending segments.
func (w *writer) getLeaseWait() time.Duration {
	if w.isRecoveryUnwitnessed() {
		return segment.LeaseWait
	}
	return 0
}

func (w *writer) publishCondition() {
	hadLease, previousSize := w.hasLease(), w.confirmedSize
	w.updateConfirmation()
	condition := w.computeCondition()
	w.leaseExpiry = condition.LeaseExpiry
	w.Publish(condition)
	if !hadLease && w.hasLease() || w.confirmedSize != previousSize { // A peer may depend on it.
		w.announcePrefix()
	}
	w.serveAnchorRequests()
}

func (w *writer) computeCondition() (condition machine.WitnessCondition) {
	if !w.isReadable() {
		return machine.WitnessCondition{ReadRefusal: errUnchecked, SelectionRefusal: errUnchecked}
	}
	sets := w.listSets()
	if len(sets) == 0 {
		return machine.WitnessCondition{ReadRefusal: errNoWitness}
	}
	condition.LeaseExpiry = w.computeLeaseExpiry(sets)
	condition.Rollback = w.checkRollback(append(sets[:1:1], w.listSelectionSets()...))
	condition.Shortage = cmp.Or(condition.Rollback, w.checkQuorum(sets[0]), w.checkAnchors(w.listPolledSets()))
	condition.SelectionRefusal = w.checkSelection()
	switch {
	case w.isFenced(sets):
		return machine.WitnessCondition{ReadRefusal: errFenced, Shortage: errFenced, WriteRefusal: errFenced,
			SelectionRefusal: errFenced}
	case !w.isCurrent:
		condition.ReadRefusal = cmp.Or(condition.Shortage, errUnchecked)
	case w.isRecoveryUnwitnessed():
		condition.ReadRefusal = cmp.Or(condition.Shortage, errRecoveryUnwitnessed)
	}
	if duration := w.getStallDuration(); duration >= stallTimeout+w.getLeaseWait() {
		condition.WriteRefusal = cmp.Or(condition.Shortage, refusal.NewWithDelay(refusal.NoQuorum,
			refusal.UnavailableRetryDelay, "no follower has sent ledger index %d to the witnesses for %v", w.witnessed.Size,
			duration.Round(time.Second)))
	}
	return condition
}

// checkQuorum returns a refusal if too few members of set are healthy, or acknowledge what a follower has sent them.
func (w *writer) checkQuorum(set *witnessSet) *refusal.Error {
	description, requiredCount := w.describeWitnesses(set), set.quorum.AcknowledgementCount
	if count := description.CountHealthy(); count < requiredCount {
		return refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"%d of the %d witnesses are healthy, and the referee needs %d; start or reconnect those that `keyforge status` "+
				"lists", count, len(set.members), requiredCount)
	}
	if w.getStallDuration() >= acknowledgementTimeout+w.getLeaseWait() && (w.awaitsWitnesses() ||
		slices.ContainsFunc(w.peers[:], func(peer peerPrefix) bool { return peer.verified.AwaitsWitnesses })) {
		return refusal.NewWithDelay(refusal.TooFewOperators, refusal.UnavailableRetryDelay,
			"fewer than %d of the %d witnesses have stored ledger index %d; check their disks and their logs", requiredCount,
			len(set.members), w.witnessed.Size)
	}
	return nil
}

func (w *writer) describeFirstSet() status.Witnessing {
	if sets := w.listSets(); w.isReadable() && len(sets) > 0 {
		return w.describeWitnesses(sets[0])
	}
	return status.Witnessing{}
}

func (w *writer) addStatus(report *status.Replica) {
	report.Witnessing = w.describeFirstSet()
	_, hasLeader := w.GetLeader()
	switch condition := w.computeCondition(); {
	case !hasLeader: // The replica already reports why it cannot serve.
	case !w.isWitnessing() && !w.isRolledBack(): // The pending upgrade's problem names the missing operators.
	case condition.ReadRefusal == errFenced:
		report.AddProblem(status.Blocking, "complete the recovery; see disaster-recovery.md", "%v", errFenced)
	case condition.ReadRefusal != nil:
		report.AddProblem(status.Blocking, "", "%v", condition.ReadRefusal)
	case w.Now() >= condition.LeaseExpiry:
		report.AddProblem(status.Blocking, "", "%v", condition.CheckLease(w.Now()))
	case report.Witnessing.CountHealthy() < report.Witnessing.Quorum.AcknowledgementCount: // Nothing can be certified.
		report.AddProblem(status.Blocking, "", "%v", condition.Shortage)
	case condition.WriteRefusal != nil && w.proposer != nil: // Package sessions reports it.
	case condition.Shortage != nil:
		report.AddProblem(status.Degraded, "", "%v", condition.Shortage)
	}
	if hasLeader {
		w.addMemberProblems(report)
		w.addCoverageProblem(report)
	}
	if w.proposalError != nil && w.witnessed.Size <= w.invalidIndex {
		report.AddProblem(status.Degraded, "if this persists, run `keyforge referee transfer-leader`; see witnesses.md",
			"%v", w.proposalError)
	}
}

func (w *writer) addMetrics(query *machine.MetricsQuery) {
	description, size := w.describeFirstSet(), w.GetView().GetSize()
	query.AddSample("referee_witnesses", "Members of the witness set.", uint64(description.Quorum.WitnessCount))
	query.AddSample("referee_healthy_witnesses", "Witnesses that are connected, respond and can store the ledger.",
		uint64(description.CountHealthy()))
	query.AddSample("referee_required_witnesses", "Witnesses that must acknowledge a segment.",
		uint64(description.Quorum.AcknowledgementCount))
	_, lackingCount := w.countMembersWithoutBackupEnd()
	query.AddSample("referee_witnesses_beyond_backup",
		"Witnesses that lack the entries after the latest recorded backup, if they are too many for a restore, or else 0.",
		uint64(lackingCount))
	query.AddSample("referee_unwitnessed_entries", "Ledger entries that are not known to be witnessed.",
		size-min(w.witnessed.Size, size))
}
