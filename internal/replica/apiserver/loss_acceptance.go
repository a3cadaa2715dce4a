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
	origin := getCaller(ctx)
	resumption := record.ResumeTenant{Tenant: origin.tenant, Size: request.GetLedgerSize()}
	signed := protocol.SpendingSignature{Value: request.GetSignature()}
	if rootSize := len(request.GetLedgerRoot()); len(signed.Value) > 0 && rootSize != len(resumption.Root) {
		return refusal.New(refusal.InvalidArgument, "ledger_root has %d bytes, expected %d", rootSize, len(resumption.Root))
	}
	copy(resumption.Root[:], request.GetLedgerRoot())
	suspension, err := s.readSuspension(ctx)
	if suspension == nil {
		return err
	}
	switch signed.Key, err = s.Backend.GetView().FindResumptionKey(origin.tenant, suspension); {
	case err != nil:
		return err
	case signed.Key == nil:
		return refusal.New(refusal.CreatesSuspended, "tenant %[1]s had no recovery key at the recovery, so administrators "+
			"end its suspension with `keyforge admin resume-tenant %[1]s`", origin.tenant)
	case signed.VerifyDigest(resumption.ComputeDigest(s.Backend.GetView().Genesis.ClusterID)) != nil:
		return refusal.New(refusal.CreatesSuspended, "only a signature by recovery key %x ends the suspension of tenant %s; "+
			"pass that key in --recovery-key", signed.Key, origin.tenant)
	}
	_, submitErr := s.Backend.SubmitTenantRecord(ctx, origin.key,
		&record.SignedResumption{Resumption: resumption, Approval: signed})
	if submitErr == nil {
		return nil
	}
	if suspension, err := s.readSuspension(ctx); suspension == nil && err == nil { // A concurrent request has ended it.
		return nil
	}
	return submitErr
}

// readSuspension is a linearizable read. Its result is nil for a caller that is not a tenant.
func (s *server) readSuspension(ctx context.Context) (*state.Suspension, error) {
	tenant := getCaller(ctx).tenant
	if err := s.Backend.WaitForReadBarrier(ctx); err != nil || tenant == "" {
		return nil, err
	}
	return s.Backend.GetView().FindSuspension(tenant)
}

// isSuspended is false for a revoked key, and after a storage error, despite which the status must answer.
func isSuspended(view *ledger.View, tenant *state.Tenant) bool {
	suspension, _ := view.FindSuspension(tenant.Name)
	return suspension != nil && !tenant.IsRevoked
}

// addSuspensionProblem names the suspended tenants. A tenant learns only of itself.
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
		"record a backup; then find each tenant's lost keys with `keyforge key reconcile`, and repeat that with "+
			"--accept-loss --recovery-key FILE, or run `keyforge admin resume-tenant` for a tenant without a recovery key",
		"a disaster recovery suspends %s: %s", protocol.FormatCount(len(names), "tenant", "tenants"),
		protocol.FormatNames(names))
}
