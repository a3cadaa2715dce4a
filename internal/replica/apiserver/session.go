package apiserver

import (
	"context"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// GetSession implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetSession(
	ctx context.Context, request *keyforgev1.GetSessionRequest,
) (*keyforgev1.GetSessionResponse, error) {
	if (request.GetSessionId() == "") == (request.GetVaultId() == "") {
		return nil, refusal.New(refusal.InvalidArgument, "expected exactly one of session_id and vault_id")
	}
	find := s.findSessionByID
	if request.GetVaultId() != "" {
		find = s.findSessionByVault
	}
	return serveOnLeader(ctx, s, request,
		func(ctx context.Context, request *keyforgev1.GetSessionRequest) (*keyforgev1.GetSessionResponse, error) {
			if _, err := s.readView(ctx); err != nil {
				return nil, err
			}
			session, err := find(ctx, request)
			return &keyforgev1.GetSessionResponse{Session: session}, err
		}, serviceClient.GetSession)
}

func (s *server) findSessionByID(
	_ context.Context, request *keyforgev1.GetSessionRequest,
) (*keyforgev1.Session, error) {
	var id protocol.SessionID
	if err := id.UnmarshalText([]byte(request.GetSessionId())); err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "%v", err)
	}
	if open, err := s.convertRequest(s.Backend.DescribeSession(id)); open != nil || err != nil {
		return open, err
	}
	view := s.Backend.GetView()
	session, err := view.FindSession(id)
	if err != nil {
		return nil, convertNotFound(err, "there is no session %s", id)
	}
	return describeRecordedSession(view, session)
}

func (s *server) findSessionByVault(
	ctx context.Context, request *keyforgev1.GetSessionRequest,
) (*keyforgev1.Session, error) {
	owner, err := getOwner(ctx, request.GetVaultId())
	if err != nil {
		return nil, err
	}
	if open, err := s.convertRequest(s.Backend.DescribeVault(owner)); open != nil || err != nil {
		return open, err
	}
	view := s.Backend.GetView()
	vault, err := view.GetOwnedVault(owner)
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

// describeSession returns a session as open. getState gives the state of each member that is not ejected.
func describeSession(
	view *ledger.View, session *state.Session, getState func(protocol.Index, *state.Operator) keyforgev1.MemberState,
) *keyforgev1.Session {
	description := &keyforgev1.Session{SessionId: session.ID.String(), State: keyforgev1.SessionState_SESSION_STATE_OPEN,
		Curve: session.Curve.String(), Scheme: session.Scheme.String(),
		Generation: session.Generation, Attempt: session.Attempt, Threshold: uint32(view.Genesis.Threshold)}
	for index, member := range session.Members {
		operator, state := view.Registry.Operators[member.Operator], keyforgev1.MemberState_MEMBER_STATE_EJECTED
		if !isEjectedFromSession(operator.Verdict, session) {
			state = getState(protocol.Index(index+1), operator)
		}
		description.Members = append(description.Members, &keyforgev1.SessionMember{Index: uint32(index + 1),
			Operator: operator.Name, State: state})
	}
	return description
}

// isEjectedFromSession reports whether verdict, which may be nil, precedes the close of session. A
// later verdict does not change how the session ended.
func isEjectedFromSession(verdict *state.Verdict, session *state.Session) bool {
	return verdict != nil && (session.CloseIndex == 0 || verdict.LedgerIndex < session.CloseIndex)
}

// describeRecordedSession lists the dealers, which in a reshare are the previous committee.
func describeRecordedSession(view *ledger.View, session *state.Session) (*keyforgev1.Session, error) {
	outcome, err := view.GetOutcome(session.OpenIndex)
	if err != nil {
		return nil, convertNotFound(err, "session %s has just opened; repeat the request", session.ID)
	}
	var dealt, qualified, spares protocol.IndexSet
	for _, header := range outcome.ListKnownHeaders() {
		dealt.Add(header.Dealer)
	}
	if outcome.Record != nil {
		qualified, spares = outcome.Record.GetQualified(), outcome.Record.FindSpareDealers(&outcome.Descriptor)
	}
	dealers := *session
	dealers.Members = nil
	for _, dealer := range outcome.Descriptor.GetDealers() {
		dealers.Members = append(dealers.Members, record.EpochID{Operator: dealer.Operator, Epoch: dealer.Epoch})
	}
	description := describeSession(view, &dealers,
		func(index protocol.Index, operator *state.Operator) keyforgev1.MemberState {
			switch {
			case qualified.Contains(index):
				return keyforgev1.MemberState_MEMBER_STATE_QUALIFIED
			case operator.Verdict != nil && operator.Verdict.SessionID == session.ID:
				return keyforgev1.MemberState_MEMBER_STATE_EJECTED
			case !dealt.Contains(index):
				return keyforgev1.MemberState_MEMBER_STATE_EXCLUDED
			case outcome.Record == nil, session.Generation == 0 && spares.Contains(index),
				session.Generation > 0 && qualified.Count() == int(view.Genesis.Threshold):
				// The record omits dealers that it does not need, and so does not show who failed.
				return keyforgev1.MemberState_MEMBER_STATE_DEALT
			}
			return keyforgev1.MemberState_MEMBER_STATE_DISQUALIFIED
		})
	description.State = keyforgev1.SessionState_SESSION_STATE_ISSUED
	if outcome.Record != nil {
		return description, nil
	}
	abort, err := view.GetAbort(session.CloseIndex)
	if err != nil {
		return nil, err
	}
	description.State, description.Reason = keyforgev1.SessionState_SESSION_STATE_ABORTED,
		keyforgev1.Reason_REASON_TOO_FEW_OPERATORS
	description.Problem = &keyforgev1.Problem{Description: abort.Reason,
		Remedy: "check those operators, then repeat the request"}
	return description, nil
}

// convertRequest takes the result of a Describe method of Backend, and adds the reason why the request waits.
func (s *server) convertRequest(request *status.Request, err error) (*keyforgev1.Session, error) {
	if request == nil {
		return nil, err
	}
	if request.Session != nil {
		return describeOpenSession(s.Backend.GetView(), request), nil
	}
	description := &keyforgev1.Session{State: keyforgev1.SessionState_SESSION_STATE_QUEUED,
		Curve: request.KeyType.Curve.String(), Scheme: request.KeyType.Scheme.String(),
		Generation: request.Generation, Threshold: uint32(s.Genesis.Threshold), Reason: keyforgev1.Reason_REASON_QUEUED}
	description.Problem = &keyforgev1.Problem{Remedy: "wait, or lower the request rate",
		Description: fmt.Sprintf("the request waits for admission: %d sessions are open and %d requests are queued",
			request.OpenSessionCount, request.QueuedRequestCount)}
	if request.LastFailure != "" {
		description.Reason = keyforgev1.Reason_REASON_TOO_FEW_OPERATORS
		description.Problem = &keyforgev1.Problem{Description: "the last session was aborted because " + request.LastFailure,
			Remedy: "check those operators; a new session follows"}
	}
	return description, nil
}

func describeOpenSession(view *ledger.View, request *status.Request) *keyforgev1.Session {
	session, threshold := request.Session, int(view.Genesis.Threshold)
	description := describeSession(view, session,
		func(index protocol.Index, operator *state.Operator) keyforgev1.MemberState {
			switch {
			case request.AnsweredMembers.Contains(index):
				return keyforgev1.MemberState_MEMBER_STATE_DEALT
			case operator.IsUnavailable():
				return keyforgev1.MemberState_MEMBER_STATE_OFFLINE
			}
			return keyforgev1.MemberState_MEMBER_STATE_PENDING
		})
	description.Coordinator, description.ElapsedMs = request.Runner, uint64(request.Elapsed.Milliseconds())
	description.Reason = keyforgev1.Reason_REASON_IN_PROGRESS
	description.Problem = &keyforgev1.Problem{Description: fmt.Sprintf("session %s is open", session.ID), Remedy: "wait"}
	if request.IsDisputed {
		description.State = keyforgev1.SessionState_SESSION_STATE_DISPUTED
		description.Problem.Description = fmt.Sprintf("session %s is in its complaint and justification rounds", session.ID)
	}
	var names []string
	for index, member := range description.GetMembers() {
		if request.MissingMembers.Contains(protocol.Index(index+1)) ||
			member.GetState() == keyforgev1.MemberState_MEMBER_STATE_OFFLINE {
			names = append(names, member.GetOperator())
		}
	}
	if len(names) > len(session.Members)-threshold {
		description.Reason = keyforgev1.Reason_REASON_TOO_FEW_OPERATORS
		description.Problem = &keyforgev1.Problem{Remedy: "check those operators; the session is redrawn if they stay silent",
			Description: fmt.Sprintf("session %s needs %d members, and %d have not answered: %s", session.ID, threshold,
				len(names), protocol.FormatNames(names))}
	}
	return description
}
