package referee

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

// CheckReadiness returns the reason why the replica cannot serve, or nil.
func (n *Node) CheckReadiness() error {
	if waitingFor := n.replica.GetStatus().WaitingFor; waitingFor != "" {
		return errors.New(waitingFor)
	}
	return nil
}

func (n *Node) listNodeStatuses(parties []protocol.Party) (statuses []*keyforgev1.NodeStatus, disconnected []string) {
	for _, party := range parties {
		isConnected := n.connected[party.Key] || n.findReplica(party.Key) == n.id
		statuses = append(statuses, &keyforgev1.NodeStatus{Name: party.Name, Connected: isConnected})
		if !isConnected {
			disconnected = append(disconnected, party.Name)
		}
	}
	return statuses, disconnected
}

// GetStatus returns what only this replica's memory knows, as apiserver.Backend describes.
func (n *Node) GetStatus() *keyforgev1.GetStatusResponse {
	status := &keyforgev1.GetStatusResponse{Term: n.leadership.Term}
	addProblem := func(remedy, format string, arguments ...any) {
		status.Problems = append(status.Problems, &keyforgev1.Problem{Description: fmt.Sprintf(format, arguments...), Remedy: remedy})
	}
	if err := n.CheckReadiness(); err != nil {
		addProblem("start or reconnect the replicas; if one is permanently lost, see `keyforge referee recover`", "%v", err)
	}
	l := n.leader
	if l != nil {
		if refusal := l.checkAdmission(); refusal != nil {
			addProblem("", "%s", refusal.Message)
		}
	}
	status.Ready = len(status.Problems) == 0
	var referees, coordinators []string
	status.Referees, referees = n.listNodeStatuses(n.genesis.Referees)
	status.Coordinators, coordinators = n.listNodeStatuses(n.genesis.Coordinators)
	if len(referees) > 0 && n.CheckReadiness() == nil { // Otherwise the first problem names them.
		addProblem("start them or check the network; the referee needs 3 of 5", "replicas are unreachable: %s", statustext.FormatNames(referees))
	}
	if len(coordinators) > 0 {
		addProblem("start them or check the network; without any, every session is a dispute", "coordinators are unreachable: %s", statustext.FormatNames(coordinators))
	}
	if l == nil {
		return status
	}
	if names := l.listLowDiskReplicas(); len(names) > 0 && status.Ready {
		addProblem("add disk space; no session opens once the leader or a second replica is affected", "free disk space on %s is below the watermark", statustext.FormatNames(names))
	}
	if report := l.repair.report; report != nil && report.BelowThresholdCount > 0 {
		addProblem("bring lost operators back with their key files", "%d keys have fewer than %d holders and cannot be reshared", report.BelowThresholdCount, n.genesis.Threshold)
	}
	if report := l.repair.report; report != nil && report.RepairableCount > 0 {
		addProblem("repair is running; admit operators if it does not progress", "%d keys have fewer than %d live holders", report.RepairableCount, n.settings.MinLiveHolders)
	}
	if offlineCount, domains := describeOfflineDomains(l.pool.registry); offlineCount > 0 {
		addProblem("ask their owners to run `keyforge operator status`. Nobody is ejected for this, but their keys have fewer signers; `keyforge console` shows the margins",
			"%d operators are offline, by failure domain: %s", offlineCount, statustext.FormatNames(domains))
	}
	statistics := l.arbiter.GetStatistics()
	status.OpenSessionCount, status.QueuedRequestCount = uint32(len(l.sessions)), uint32(l.queue.Count())
	status.DisputedSessionCount = uint32(statistics.ActiveDisputes + statistics.QueuedDisputes)
	var slowNames []string
	for _, operator := range l.pool.registry.Operators {
		state := l.pool.operators[operator.ID]
		if state.exclusionCount+state.lateDealings.totalCount > 0 {
			status.Operators = append(status.Operators, &keyforgev1.OperatorStatus{Name: operator.Name, ExclusionCount: state.exclusionCount, LateDealingCount: state.lateDealings.totalCount})
		}
		if state.lateDealings.isFrequent(l.loop.Now()) && operator.IsDrawable() && !isUnavailable(operator) {
			slowNames = append(slowNames, operator.Name)
		}
	}
	if len(slowNames) > 0 {
		addProblem("ask them to check their CPU load and their links to the coordinators; being slow ejects nobody",
			"%d online operators have repeatedly dealt too late, which causes disputes: %s", len(slowNames), statustext.FormatNames(slowNames))
	}
	return status
}

// describeOfflineDomains lists the failure domains that have offline operators, with the most first.
func describeOfflineDomains(registry *ledger.Registry) (offlineCount int, descriptions []string) {
	sizeByDomain, offlineCountByDomain := make(map[string]int), make(map[string]int)
	for _, operator := range registry.Operators {
		if !operator.IsDrawable() {
			continue
		}
		if sizeByDomain[operator.FailureDomain]++; isUnavailable(operator) {
			offlineCountByDomain[operator.FailureDomain]++
			offlineCount++
		}
	}
	for _, domain := range slices.SortedFunc(maps.Keys(offlineCountByDomain), func(a, b string) int {
		return cmp.Or(cmp.Compare(offlineCountByDomain[b], offlineCountByDomain[a]), cmp.Compare(a, b))
	}) {
		descriptions = append(descriptions, fmt.Sprintf("%d of %d in %s", offlineCountByDomain[domain], sizeByDomain[domain], domain))
	}
	return offlineCount, descriptions
}

// DescribeVault returns the vault's queued request or open session, or nil.
func (n *Node) DescribeVault(owner ledger.Owner) (*keyforgev1.Session, error) {
	l := n.leader
	if l == nil {
		return nil, apiserver.ErrNotLeader
	}
	r := l.requests[n.computeVaultHash(owner)]
	if r == nil {
		return nil, nil
	}
	if r.session != nil {
		return l.describeSession(r.session), nil
	}
	description := &keyforgev1.Session{State: keyforgev1.SessionState_SESSION_STATE_QUEUED, Curve: r.curve.String(), Generation: r.generation,
		Threshold: uint32(n.genesis.Threshold), Reason: keyforgev1.Reason_REASON_QUEUED}
	description.Problem = &keyforgev1.Problem{Remedy: "wait, or lower the request rate",
		Description: fmt.Sprintf("the request waits for admission: %d sessions are open and %d requests are queued", len(l.sessions), l.queue.Count())}
	if r.lastFailure != "" {
		description.Reason = keyforgev1.Reason_REASON_TOO_FEW_OPERATORS
		description.Problem = &keyforgev1.Problem{Description: "the last session was aborted because " + r.lastFailure, Remedy: "check those operators; a new session follows"}
	}
	return description, nil
}

// DescribeSession returns the open session with this ID, or nil.
func (n *Node) DescribeSession(id protocol.SessionID) (*keyforgev1.Session, error) {
	if n.leader == nil {
		return nil, apiserver.ErrNotLeader
	}
	if s := n.leader.sessions[id]; s != nil {
		return n.leader.describeSession(s), nil
	}
	return nil, nil
}

func (l *leader) describeSession(s *openSession) *keyforgev1.Session {
	progress, _ := l.arbiter.GetSessionStatus(s.ID)
	description := apiserver.DescribeSession(l.getView(), s.Session, func(index protocol.Index, operator *ledger.Operator) keyforgev1.MemberState {
		switch {
		case progress.Phase == dispute.PhaseDisputed && !progress.MissingMembers.Contains(index):
			return keyforgev1.MemberState_MEMBER_STATE_DEALT
		case isUnavailable(operator):
			return keyforgev1.MemberState_MEMBER_STATE_OFFLINE
		}
		return keyforgev1.MemberState_MEMBER_STATE_PENDING
	})
	description.Coordinator, description.ElapsedMs = progress.Coordinator, uint64((l.loop.Now() - s.startTime).Milliseconds())
	description.Reason = keyforgev1.Reason_REASON_IN_PROGRESS
	description.Problem = &keyforgev1.Problem{Description: fmt.Sprintf("session %s is open", s.ID), Remedy: "wait"}
	if progress.Phase == dispute.PhaseDisputed || progress.Phase == dispute.PhaseDisputeQueued {
		description.State = keyforgev1.SessionState_SESSION_STATE_DISPUTED
		description.Problem.Description = fmt.Sprintf("session %s is in its complaint and justification rounds", s.ID)
	}
	var names []string
	for index, member := range description.GetMembers() {
		if progress.MissingMembers.Contains(protocol.Index(index+1)) || member.GetState() == keyforgev1.MemberState_MEMBER_STATE_OFFLINE {
			names = append(names, member.GetOperator())
		}
	}
	if len(names) > len(s.Members)-int(l.genesis.Threshold) {
		description.Reason = keyforgev1.Reason_REASON_TOO_FEW_OPERATORS
		description.Problem = &keyforgev1.Problem{Remedy: "check those operators; the session is redrawn if they stay silent",
			Description: fmt.Sprintf("session %s needs %d members, and %d have not answered: %s", s.ID, l.genesis.Threshold, len(names), statustext.FormatNames(names))}
	}
	return description
}
