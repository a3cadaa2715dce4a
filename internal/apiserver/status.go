package apiserver

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

// GetStatus implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetStatus(ctx context.Context, request *keyforgev1.GetStatusRequest) (*keyforgev1.GetStatusResponse, error) {
	if !request.GetLocal() && !getCaller(ctx).isForwarded {
		limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, leaderTimeout))
		defer cancel()
		if status, err := forwardRequest(limited, s, request, serviceClient.GetStatus); err == nil {
			return status, nil
		}
	}
	status, view := s.Backend.GetStatus(), s.Backend.GetView()
	status.ClusterId, status.Replica = s.Genesis.ClusterID.String(), s.getReplicaName(s.ownIndex)
	if leader, isKnown := s.Backend.GetLeader(); isKnown {
		status.Leader = s.getReplicaName(leader)
	}
	status.ProtocolVersion, status.CommitteeSize, status.Threshold = uint32(view.ProtocolVersion), uint32(s.Genesis.CommitteeSize), uint32(s.Genesis.Threshold)
	status.LedgerSize, status.KeyCount, status.VerdictCount = view.Size, view.Counters.Keys, uint64(len(view.Registry.Verdicts))
	for index, referee := range status.GetReferees() {
		referee.Address, _ = s.getAPIAddress(index) // An unknown address stays empty.
	}
	countsByName := make(map[string]*keyforgev1.OperatorStatus)
	for _, operator := range status.GetOperators() {
		countsByName[operator.GetName()] = operator
	}
	status.Operators = nil
	for _, operator := range view.Registry.Operators {
		entry := &keyforgev1.OperatorStatus{Name: operator.Name, FailureDomain: operator.FailureDomain, State: getOperatorState(operator),
			ExclusionCount: countsByName[operator.Name].GetExclusionCount(), LateDealingCount: countsByName[operator.Name].GetLateDealingCount()}
		if epoch := operator.GetCurrentEpoch(); epoch != nil {
			entry.Epoch = epoch.Keys.Epoch
		}
		status.Operators = append(status.Operators, entry)
	}
	if getCaller(ctx).isAdministrator {
		for _, tenant := range view.Registry.ListTenants() {
			status.Tenants = append(status.Tenants, &keyforgev1.TenantStatus{Name: tenant.Name, PublicKey: tenant.Key.String(), Revoked: tenant.IsRevoked})
		}
	}
	return status, nil
}

func getOperatorState(operator *ledger.Operator) keyforgev1.OperatorState {
	switch {
	case operator.Status == ledger.StatusEjected:
		return keyforgev1.OperatorState_OPERATOR_STATE_EJECTED
	case operator.Status == ledger.StatusRetired:
		return keyforgev1.OperatorState_OPERATOR_STATE_RETIRED
	case operator.Status == ledger.StatusRetiring:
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

// GetSession implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetSession(ctx context.Context, request *keyforgev1.GetSessionRequest) (*keyforgev1.GetSessionResponse, error) {
	if (request.GetSessionId() == "") == (request.GetVaultId() == "") {
		return nil, newArgumentRefusal("expected exactly one of session_id and vault_id")
	}
	find := s.findSessionByID
	if request.GetVaultId() != "" {
		find = s.findSessionByVault
	}
	return serveOnLeader(ctx, s, request, func(ctx context.Context, request *keyforgev1.GetSessionRequest) (*keyforgev1.GetSessionResponse, error) {
		if _, _, err := s.readLedger(ctx, nil); err != nil {
			return nil, err
		}
		session, err := find(ctx, request)
		return &keyforgev1.GetSessionResponse{Session: session}, err
	}, serviceClient.GetSession)
}

func (s *server) findSessionByID(_ context.Context, request *keyforgev1.GetSessionRequest) (*keyforgev1.Session, error) {
	var id protocol.SessionID
	if err := id.UnmarshalText([]byte(request.GetSessionId())); err != nil {
		return nil, newArgumentRefusal("%v", err)
	}
	if open, err := s.Backend.DescribeSession(id); open != nil || err != nil {
		return open, err
	}
	view := s.Backend.GetView()
	session, err := view.FindSession(id)
	if err != nil {
		return nil, convertNotFound(err, "there is no session %s", id)
	}
	return describeRecordedSession(view, session)
}

func (s *server) findSessionByVault(ctx context.Context, request *keyforgev1.GetSessionRequest) (*keyforgev1.Session, error) {
	owner, err := getOwner(ctx, request.GetVaultId())
	if err != nil {
		return nil, err
	}
	if open, err := s.Backend.DescribeVault(owner); open != nil || err != nil {
		return open, err
	}
	view := s.Backend.GetView()
	vault, err := s.getVault(view, owner)
	if err != nil {
		return nil, err
	}
	openIndex := vault.LastOpenIndex
	if openIndex == 0 && vault.IsIssued() { // The latest session opened after the view.
		openIndex = vault.GetCurrentGeneration().OpenIndex
	}
	session, err := view.GetSession(openIndex)
	if err != nil {
		return nil, convertNotFound(err, "vault %q has no session", owner.VaultID)
	}
	return describeRecordedSession(view, session)
}

// DescribeSession returns a session as open. getState gives the state of each member that is not ejected.
func DescribeSession(view *ledger.View, session *ledger.Session, getState func(protocol.Index, *ledger.Operator) keyforgev1.MemberState) *keyforgev1.Session {
	description := &keyforgev1.Session{SessionId: session.ID.String(), State: keyforgev1.SessionState_SESSION_STATE_OPEN, Curve: session.Curve.String(),
		Generation: session.Generation, Attempt: session.Attempt, Threshold: uint32(view.Genesis.Threshold)}
	for index, member := range session.Members {
		operator, state := view.Registry.Operators[member.Operator], keyforgev1.MemberState_MEMBER_STATE_EJECTED
		if !isEjectedFromSession(operator.Verdict, session) {
			state = getState(protocol.Index(index+1), operator)
		}
		description.Members = append(description.Members, &keyforgev1.SessionMember{Index: uint32(index + 1), Operator: operator.Name, State: state})
	}
	return description
}

// isEjectedFromSession reports whether verdict, which may be nil, precedes the close of session. A
// later verdict does not change how the session ended.
func isEjectedFromSession(verdict *ledger.Verdict, session *ledger.Session) bool {
	return verdict != nil && (session.CloseIndex == 0 || verdict.LedgerIndex < session.CloseIndex)
}

// describeRecordedSession lists the dealers, which in a reshare are the previous committee.
func describeRecordedSession(view *ledger.View, session *ledger.Session) (*keyforgev1.Session, error) {
	outcome, err := view.GetOutcome(session.OpenIndex)
	if err != nil {
		return nil, convertNotFound(err, "session %s has just opened; repeat the request", session.ID)
	}
	var dealt, qualified protocol.IndexSet
	for _, header := range outcome.ListKnownHeaders() {
		dealt.Add(header.Dealer)
	}
	if outcome.Record != nil {
		qualified = outcome.Record.GetQualified()
	}
	dealers := *session
	dealers.Members = nil
	for _, dealer := range outcome.Descriptor.GetDealers() {
		dealers.Members = append(dealers.Members, record.EpochID{Operator: dealer.Operator, Epoch: dealer.Epoch})
	}
	description := DescribeSession(view, &dealers, func(index protocol.Index, operator *ledger.Operator) keyforgev1.MemberState {
		switch {
		case qualified.Contains(index):
			return keyforgev1.MemberState_MEMBER_STATE_QUALIFIED
		case operator.Verdict != nil && operator.Verdict.SessionID == session.ID:
			return keyforgev1.MemberState_MEMBER_STATE_EJECTED
		case !dealt.Contains(index):
			return keyforgev1.MemberState_MEMBER_STATE_EXCLUDED
		case outcome.Record == nil, session.Generation > 0 && qualified.Count() == int(view.Genesis.Threshold):
			// A reshare omits the dealers that it does not need, so the record does not show who failed.
			return keyforgev1.MemberState_MEMBER_STATE_DEALT
		}
		return keyforgev1.MemberState_MEMBER_STATE_DISQUALIFIED
	})
	if description.State = keyforgev1.SessionState_SESSION_STATE_ISSUED; outcome.Record != nil {
		return description, nil
	}
	abort, err := view.GetAbort(session.CloseIndex)
	if err != nil {
		return nil, err
	}
	description.State, description.Reason = keyforgev1.SessionState_SESSION_STATE_ABORTED, keyforgev1.Reason_REASON_TOO_FEW_OPERATORS
	description.Problem = &keyforgev1.Problem{Description: abort.Reason, Remedy: "check those operators, then repeat the request"}
	return description, nil
}
