package apiserver

import (
	"context"
	"errors"
	"maps"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/buildinfo"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// GetStatus implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetStatus(
	ctx context.Context, request *keyforgev1.GetStatusRequest,
) (*keyforgev1.GetStatusResponse, error) {
	if !request.GetLocal() && !getCaller(ctx).isForwarded {
		limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, leaderTimeout))
		defer cancel()
		if response, err := forwardRequest(limited, s, request, serviceClient.GetStatus); err == nil {
			return response, nil
		}
	}
	leader, hasLeader := s.Backend.GetLeader()
	var leadershipErr error
	if hasLeader && leader == s.ownIndex && !request.GetLocal() {
		leadershipErr = s.waitForReadBarrier(ctx)
	}
	replica, view := s.Backend.GetStatus(), s.Backend.GetView()
	if _, hasQuorum := errors.AsType[refusal.AfterQuorum](leadershipErr); leadershipErr != nil && !hasQuorum {
		hasLeader = false
		replica.AddRecordedProblem(time.Now(), status.Blocking, "start or reconnect the replicas",
			"%s cannot confirm that it still leads", s.getReplicaName(s.ownIndex))
	}
	addSuspensionProblem(ctx, replica, view)
	addClosingProblem(ctx, replica, view)
	response := &keyforgev1.GetStatusResponse{
		Term: replica.Term, Ready: replica.IsReady(),
		Referees: convertNodes(replica, s.Genesis.Referees), Coordinators: convertNodes(replica, s.Genesis.Coordinators),
		OpenSessionCount: uint32(replica.OpenSessionCount), DisputedSessionCount: uint32(replica.DisputedSessionCount),
		QueuedRequestCount: uint32(replica.QueuedRequestCount),
		WorkerCount:        uint32(replica.WorkerCount), ReadyWorkerCount: uint32(replica.ReadyWorkerCount),
	}
	if request.GetLocal() {
		response.RecoveryNonce, response.LedgerRoot = s.recovery.getNonce(), view.ComputeCheckpoint().Root.String()
		if marker := s.RecoveryMarker; marker.Term > view.GetTerm() {
			response.RecoveryMarker = &keyforgev1.RecoveryMarker{RestartTerm: marker.Term, LedgerSize: marker.Ledger.Size,
				LedgerRoot: marker.Ledger.Root.String(), CertifiedSize: marker.CertifiedSize}
		}
		response.ConsistencyProof, _ = view.ProveConsistency(request.GetPrefixSize()) // Empty for a size out of range.
		if requireDirectAdministrator(ctx) == nil {
			check, _ := recovery.CompareBackups(view, replica.ReportedBackups) // No operator confirms after a storage error.
			response.BackupCheck = &keyforgev1.BackupCheck{ConfirmingCount: uint32(check.ConfirmingCount),
				SilentCount: uint32(check.SilentCount), MissingSizes: check.MissingSizes}
		}
	}
	response.RestartTerm, response.RecoveryPending = view.GetTerm(), replica.IsRecoveryPending
	response.Serving = hasLeader && leader == s.ownIndex && !request.GetLocal() && leadershipErr == nil
	response.RecoveryAcceptedLoss, response.HasRaftLog = view.GetLatestRecovery().IsLossy, replica.HasRaftLog
	for _, problem := range replica.Problems {
		response.Problems = append(response.Problems, convertProblem(problem))
	}
	response.ClusterId, response.Replica = s.Genesis.ClusterID.String(), s.getReplicaName(s.ownIndex)
	if hasLeader {
		response.Leader = s.getReplicaName(leader)
	}
	response.ProtocolVersion, response.CommitteeSize, response.Threshold = uint32(view.ProtocolVersion),
		uint32(s.Genesis.CommitteeSize), uint32(s.Genesis.Threshold)
	response.LedgerSize, response.KeyCount, response.VerdictCount = view.Size, view.Counters.Keys,
		uint64(len(view.Registry.Verdicts))
	response.UnpinnedKeyCount, _ = view.CountUnpinnedKeys() // An upper bound after a storage error.
	response.ArchiveSize, response.ReshareCount = replica.ArchiveSize, view.Counters.Reshares
	response.Builds = map[string]string{response.GetReplica(): buildinfo.GetVersion()}
	maps.Copy(response.GetBuilds(), replica.Builds)
	response.RecordedBackupSize, _ = view.GetBackupSize() // The status must answer despite a storage error.
	for index, referee := range response.GetReferees() {
		referee.Address, _ = s.getAPIAddress(index) // An unknown address stays empty.
	}
	for _, operator := range view.Registry.Operators {
		entry := &keyforgev1.OperatorStatus{Name: operator.Name, FailureDomain: operator.FailureDomain,
			State:            getOperatorState(operator),
			ExclusionCount:   replica.Operators[operator.ID].ExclusionCount,
			LateDealingCount: replica.Operators[operator.ID].LateDealingCount}
		if epoch := operator.GetCurrentEpoch(); epoch != nil {
			entry.Epoch = epoch.Keys.Epoch
		}
		response.Operators = append(response.Operators, entry)
	}
	addWitnesses(response, replica)
	for _, repair := range replica.Repairs {
		response.Repairs = append(response.Repairs, convertRepair(repair, view.Registry))
	}
	if requireAuditor(ctx) == nil {
		if request.GetIncludeFailedHolders() {
			response.FailedHolders = make(map[uint64]uint64, len(replica.FailedHolders))
			for issueIndex, failed := range replica.FailedHolders {
				response.FailedHolders[issueIndex] = uint64(failed)
			}
		}
		for _, tenant := range view.Registry.ListTenants() {
			response.Tenants = append(response.Tenants, &keyforgev1.TenantStatus{Name: tenant.Name,
				PublicKey: tenant.Key.String(), Revoked: tenant.IsRevoked, CreatesSuspended: isSuspended(view, tenant)})
		}
	}
	return response, nil
}

var witnessHealths = map[status.WitnessHealth]keyforgev1.WitnessHealth{
	status.WitnessHealthy:      keyforgev1.WitnessHealth_WITNESS_HEALTH_HEALTHY,
	status.WitnessDisconnected: keyforgev1.WitnessHealth_WITNESS_HEALTH_DISCONNECTED,
	status.WitnessUnresponsive: keyforgev1.WitnessHealth_WITNESS_HEALTH_UNRESPONSIVE,
	status.WitnessFailing:      keyforgev1.WitnessHealth_WITNESS_HEALTH_FAILING,
	status.WitnessFenced:       keyforgev1.WitnessHealth_WITNESS_HEALTH_FENCED,
	status.WitnessConflicting:  keyforgev1.WitnessHealth_WITNESS_HEALTH_CONFLICTING,
}

// addWitnesses requires response.Operators, which is indexed by operator ID.
func addWitnesses(response *keyforgev1.GetStatusResponse, replica *status.Replica) {
	response.RequiredWitnessCount = uint32(replica.Witnessing.Quorum.AcknowledgementCount)
	response.UncertifiedEntryCount = replica.UncertifiedCount
	for _, member := range replica.Witnessing.Members {
		if int(member.Operator) < len(response.GetOperators()) { // A state transfer can replace the view meanwhile.
			response.Operators[member.Operator].WitnessHealth = witnessHealths[member.Health]
		}
	}
}

func getOperatorState(operator *state.Operator) keyforgev1.OperatorState {
	switch {
	case operator.Status == state.StatusEjected:
		return keyforgev1.OperatorState_OPERATOR_STATE_EJECTED
	case operator.Status == state.StatusRetired:
		return keyforgev1.OperatorState_OPERATOR_STATE_RETIRED
	case operator.Status == state.StatusRetiring:
		return keyforgev1.OperatorState_OPERATOR_STATE_RETIRING
	case operator.GetCurrentEpoch() == nil:
		return keyforgev1.OperatorState_OPERATOR_STATE_UNREGISTERED
	case operator.Availability == record.AvailabilityLost:
		return keyforgev1.OperatorState_OPERATOR_STATE_LOST
	case operator.Availability != record.AvailabilityOnline:
		return keyforgev1.OperatorState_OPERATOR_STATE_OFFLINE
	}
	return keyforgev1.OperatorState_OPERATOR_STATE_ONLINE
}

func convertProblem(problem status.Problem) *keyforgev1.Problem {
	return &keyforgev1.Problem{Description: problem.Description, Remedy: problem.Remedy, Node: problem.Node,
		StartTime: problem.StartTime.UTC().Format(time.RFC3339)}
}

func convertRepair(repair status.Repair, registry *state.Registry) *keyforgev1.RepairProgress {
	progress := &keyforgev1.RepairProgress{Cause: keyforgev1.RepairCause_REPAIR_CAUSE_RETIREMENT,
		Operator: repair.Operator, StartTime: repair.StartTime.UTC().Format(time.RFC3339), TotalKeyCount: repair.TotalCount,
		RemainingKeyCount: repair.RemainingCount, KeysPerSecond: repair.KeysPerSecond}
	if operator := registry.FindOperatorByName(repair.Operator); operator == nil {
		progress.Cause = keyforgev1.RepairCause_REPAIR_CAUSE_MARGIN
	} else if operator.Status == state.StatusEjected {
		progress.Cause = keyforgev1.RepairCause_REPAIR_CAUSE_EJECTION
	}
	if !repair.ExpectedEndTime.IsZero() {
		progress.ExpectedEndTime = repair.ExpectedEndTime.UTC().Format(time.RFC3339)
	}
	return progress
}

func convertNodes(replica *status.Replica, parties []protocol.Party) (nodes []*keyforgev1.NodeStatus) {
	for _, party := range parties {
		nodes = append(nodes, &keyforgev1.NodeStatus{Name: party.Name, Connected: replica.IsConnected[party.Key]})
	}
	return nodes
}
