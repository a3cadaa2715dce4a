package sessions

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func (m *manager) addStatus(replica *status.Replica) {
	if refused := m.checkAdmission(); refused != nil {
		replica.AddProblem(status.Blocking, "", "%s", refused.Message)
	}
	if names := m.listLowDiskReplicas(); len(names) > 0 && replica.IsReady() {
		replica.AddProblem(status.Degraded,
			"add disk space; no session opens once the leader or a second replica is affected",
			"free disk space on %s is below the watermark", protocol.FormatNames(names))
	}
	replica.OpenSessionCount, replica.QueuedRequestCount = len(m.sessions), m.queuedCount
	replica.DisputedSessionCount = m.countDisputes()
	replica.Operators = make(map[protocol.OperatorID]status.OperatorCounts)
	var slowNames []string
	for _, operator := range m.GetView().GetRegistry().Operators {
		statistics := m.statistics[operator.ID]
		if statistics == nil {
			continue
		}
		replica.Operators[operator.ID] = status.OperatorCounts{ExclusionCount: statistics.exclusionCount,
			LateDealingCount: statistics.lateDealings.totalCount}
		if statistics.lateDealings.isFrequent(m.Now()) && operator.IsDrawable() && !operator.IsUnavailable() {
			slowNames = append(slowNames, operator.Name)
		}
	}
	if len(slowNames) > 0 {
		replica.AddProblem(status.Notice,
			"ask them to check their CPU load and their links to the referee; being slow ejects nobody",
			"%s repeatedly dealt too late, which causes disputes: %s",
			protocol.FormatCount(len(slowNames), "online operator has", "online operators have"),
			protocol.FormatNames(slowNames))
	}
}

// RequestQuery asks for the request with VaultHash, or for that of the open session with SessionID.
type RequestQuery struct {
	VaultHash protocol.Digest
	SessionID protocol.SessionID
	// Result stays nil if there is none.
	Result *status.Request
}

func (m *manager) describeRequest(query *RequestQuery) {
	r := m.requests[query.VaultHash]
	if s := m.sessions[query.SessionID]; s != nil {
		r = s.request
	}
	if r == nil {
		return
	}
	result := &status.Request{KeyType: r.keyType, Generation: r.generation, LastFailure: r.lastFailure,
		OpenSessionCount: len(m.sessions), QueuedRequestCount: m.queuedCount}
	if s := r.session; s != nil {
		result.Session, result.Elapsed = s.opened, m.Now()-s.startTime
		if s.isLocal {
			result.Runner = m.Genesis.Referees[m.ReplicaIndex].Name
		} else if count := len(s.runners); count > 0 {
			result.Runner = m.Genesis.Referees[s.runners[count-1].Worker].Name
		}
		if s.isRunning() {
			result.IsDisputed, result.MissingMembers = s.progress.IsDisputed, s.progress.MissingMembers&s.GetAllIndices()
			result.AnsweredMembers = s.GetAllIndices() &^ result.MissingMembers
		}
	}
	query.Result = result
}
