package apiserver

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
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
	if err := s.Backend.WaitForReadBarrier(ctx); err != nil {
		return false, err
	}
	recoveryIndex, err := s.Backend.GetView().FindUnacceptedLoss(getCaller(ctx).tenant)
	return recoveryIndex != 0, err
}
