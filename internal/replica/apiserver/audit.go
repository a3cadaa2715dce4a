package apiserver

import (
	"context"
	"encoding/hex"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// ListAuditEvents implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ListAuditEvents(
	ctx context.Context, request *keyforgev1.ListAuditEventsRequest,
) (*keyforgev1.ListAuditEventsResponse, error) {
	pageSize, err := parsePageSize(request.GetPageSize())
	if err != nil {
		return nil, err
	}
	// A ledger that has lost the subject must not answer that it does not exist.
	if _, err := s.checkPin(ctx, request.GetPin()); err != nil {
		return nil, err
	}
	filter, err := s.parseAuditFilter(ctx, request)
	if err != nil {
		return nil, err
	}
	view, proof, err := s.readLedger(ctx, request.GetPin())
	if err != nil {
		return nil, err
	}
	if filter.Tenant != "" && !view.Registry.HasTenant(filter.Tenant) {
		return nil, refusal.New(refusal.NotFound, "no tenant has the name %.80q; see `keyforge status`", filter.Tenant)
	}
	// A caller that verifies proofs interprets cursors itself, and passes ledger indices.
	var branch record.Branch
	if !request.GetPin().GetCertified() {
		if branch, err = view.ReadBranch(); err != nil {
			return nil, err
		}
	}
	startIndex := branch.FindStartIndex(request.GetStartIndex())
	if err := checkCursorIndex(view, "start_index", startIndex); err != nil {
		return nil, err
	}
	events, nextIndex, err := view.ListAuditEvents(filter, startIndex, pageSize)
	if err != nil {
		return nil, err
	}
	response := &keyforgev1.ListAuditEventsResponse{NextIndex: branch.NewCursor(nextIndex),
		HasMore: nextIndex < view.Size,
		Tenant:  filter.Tenant, PublicKey: hex.EncodeToString(filter.PublicKey), Ledger: proof}
	for _, event := range events {
		listed := &keyforgev1.AuditEvent{LedgerIndex: event.LedgerIndex}
		if !request.GetPin().GetCertified() {
			listed = convertEvent(event)
		} else if listed.Proof, err = s.proveEntry(proof, event.LedgerIndex); err != nil {
			return nil, err
		}
		if err := addResponsePart(ctx, listed); err != nil {
			return nil, err
		}
		response.Events = append(response.Events, listed)
	}
	return response, nil
}

// parseAuditFilter resolves the subject of request, and refuses one that the caller may not read.
func (s *server) parseAuditFilter(
	ctx context.Context, request *keyforgev1.ListAuditEventsRequest,
) (filter *auditlog.Filter, err error) {
	filter = &auditlog.Filter{Tenant: getCaller(ctx).tenant, IncludesEnrollments: request.GetIncludeEnrollments(),
		IncludesVaultChanges: request.GetIncludeVaultChanges()}
	if since := request.GetSince(); since != "" {
		if filter.Since, err = time.Parse(time.RFC3339, since); err != nil {
			return nil, refusal.New(refusal.InvalidArgument, "since is %.80q, expected an RFC 3339 time", since)
		}
	}
	var vault issuedVault
	switch vaultID, publicKey, tenant := request.GetVaultId(), request.GetPublicKey(), request.GetTenant(); {
	case vaultID != "" && publicKey+tenant != "" || publicKey != "" && tenant != "":
		return nil, refusal.New(refusal.InvalidArgument, "expected at most one of vault_id, public_key and tenant")
	case vaultID != "":
		vault, err = s.readVault(ctx, vaultID, nil)
	case publicKey != "" && requireAuditor(ctx) == nil:
		vault, err = s.searchVault(ctx, publicKey)
		err = convertNotFound(err, "no vault has public key %s", publicKey)
	case publicKey != "":
		vault, err = s.readVaultByPublicKey(ctx, publicKey)
	case tenant != "" && tenant != filter.Tenant:
		filter.Tenant = tenant
		return filter, requireAuditor(ctx)
	case filter.Tenant == "":
		return nil, refusal.New(refusal.InvalidArgument, "this certificate is an administrator's or an auditor's, which "+
			"has no signatures of its own; pass a public key or a tenant")
	default:
		return filter, nil
	}
	if err == nil {
		filter.PublicKey, err = vault.readPublicKey()
	}
	if err == nil && vault.Owner.Tenant != filter.Tenant {
		filter.Tenant, err = findPublishedTenant(vault, filter)
	}
	return filter, err
}

// findPublishedTenant returns the tenant whose enrollments an auditor's listing of one key includes, or "". Only an
// authorization reveals who owns a key.
func findPublishedTenant(vault issuedVault, filter *auditlog.Filter) (string, error) {
	for index := uint64(0); filter.IncludesEnrollments && index < vault.view.Size; {
		events, nextIndex, err := vault.view.ListAuditEvents(&auditlog.Filter{PublicKey: filter.PublicKey}, index, 1)
		if err != nil {
			return "", err
		}
		if len(events) > 0 && events[0].IsAuthorization() {
			return events[0].Tenant, nil
		}
		index = nextIndex
	}
	return "", nil
}

func convertEvent(event *auditlog.Event) *keyforgev1.AuditEvent {
	converted := &keyforgev1.AuditEvent{LedgerIndex: event.LedgerIndex, Time: record.NewTimestamp(event.Time).String(),
		Kind: string(event.Kind), Tenant: event.Tenant, AuthorizedBy: event.AuthorizedBy.String(),
		PublicKey: event.PublicKey.String(), RequestId: event.RequestID.String(),
		MessageDigest: event.MessageDigest.String(), Sequence: event.Sequence, SpendingKey: event.SpendingKey.String(),
		RecoveryKey: event.RecoveryKey.String(), EndorsedBy: event.EndorsedBy.String(), Delayed: event.IsDelayed}
	if event.IsAuthorization() {
		converted.Expiry = record.NewTimestamp(event.Expiry).String()
	}
	converted.ApprovedBy = encodeKeys(event.ApprovedBy)
	if policy := event.ApprovalPolicy; policy != nil {
		converted.ApprovalPolicy = &keyforgev1.ApprovalPolicy{Quorum: policy.Quorum, Approvers: encodeKeys(policy.Approvers),
			RequiredApprovers: encodeKeys(policy.RequiredApprovers)}
	}
	for _, tweak := range event.Tweaks {
		converted.Tweaks = append(converted.Tweaks, &keyforgev1.Tweak{Value: tweak.Value, XOnly: tweak.IsXOnly})
	}
	return converted
}
