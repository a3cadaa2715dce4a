package apiserver

import (
	"context"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// AcceptLoss implements keyforgev1.KeyforgeServiceHandler.
func (s *server) AcceptLoss(
	ctx context.Context, request *keyforgev1.AcceptLossRequest,
) (*keyforgev1.AcceptLossResponse, error) {
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.AcceptLossResponse, error) {
		return new(keyforgev1.AcceptLossResponse), s.commitLossAcceptance(ctx, request)
	}, serviceClient.AcceptLoss)
}

func (s *server) commitLossAcceptance(ctx context.Context, request *keyforgev1.AcceptLossRequest) error {
	acceptance := &record.AcceptLoss{Size: request.GetLedgerSize(), TenantKey: getCaller(ctx).key}
	root, signed := request.GetLedgerRoot(), request.GetSignature()
	if len(root) != len(acceptance.Root) || len(signed) != len(acceptance.Signature) {
		return refusal.New(refusal.InvalidArgument, "ledger_root has %d bytes and signature %d, expected %d and %d",
			len(root), len(signed), len(acceptance.Root), len(acceptance.Signature))
	}
	copy(acceptance.Root[:], root)
	copy(acceptance.Signature[:], signed)
	if hasLoss, err := s.hasUnacceptedLoss(ctx); !hasLoss {
		return err
	}
	_, submitErr := s.Backend.SubmitTenantRecord(ctx, acceptance.TenantKey, acceptance)
	if submitErr == nil {
		return nil
	}
	if hasLoss, err := s.hasUnacceptedLoss(ctx); !hasLoss && err == nil { // A concurrent request has accepted it.
		return nil
	}
	return submitErr
}

// hasUnacceptedLoss is a linearizable read. Its result is false for a caller that is not a tenant.
func (s *server) hasUnacceptedLoss(ctx context.Context) (bool, error) {
	tenant := getCaller(ctx).tenant
	if err := s.Backend.WaitForReadBarrier(ctx); err != nil || tenant == "" {
		return false, err
	}
	suspension, err := s.Backend.GetView().FindSuspension(tenant)
	return suspension != nil, err
}

// isSuspended is false for a revoked key, and after a storage error, despite which the status must answer.
func isSuspended(view *ledger.View, tenant *state.Tenant) bool {
	suspension, _ := view.FindSuspension(tenant.Name)
	return suspension != nil && !tenant.IsRevoked
}

// addSuspensionProblem names the tenants whose creates are suspended. A tenant learns only of itself.
func addSuspensionProblem(ctx context.Context, replica *status.Replica, view *ledger.View) {
	origin, isAuditor := getCaller(ctx), requireAuditor(ctx) == nil
	var names []string
	for _, tenant := range view.Registry.ListTenants() {
		if (isAuditor || tenant.Name == origin.tenant) && isSuspended(view, tenant) {
			names = append(names, tenant.Name)
		}
	}
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	names = slices.Compact(names) // A tenant has two keys during a rotation.
	severity, startTime := status.Degraded, time.Now()
	if slices.Contains(names, origin.tenant) {
		severity = status.Blocking
	}
	if recovery, err := view.GetRecord(view.GetLatestLoss().Index); err == nil {
		startTime = recovery.Time.ToTime()
	}
	replica.AddRecordedProblem(startTime, severity,
		"with the tenant's profile, find its lost keys with `keyforge key reconcile`, and repeat that with --accept-loss",
		"a disaster recovery suspends the creates of %s: %s", protocol.FormatCount(len(names), "tenant", "tenants"),
		protocol.FormatNames(names))
}
