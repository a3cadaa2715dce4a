package apiserver

import (
	"context"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// runReshare requests a new committee if the tenant has signed for one.
func (s *server) runReshare(
	ctx context.Context, view *ledger.View, vault *state.Vault, request *keyforgev1.ReshareKeyRequest,
) error {
	authorization, tenantKey := request.GetRedraw(), getCaller(ctx).key
	if authorization == nil {
		return s.Backend.ReshareKey(ctx, tenantKey, vault.Owner, request.GetGeneration())
	}
	key, err := view.GetKeyRecord(vault.GetCurrentGeneration().IssueIndex)
	if err != nil {
		return err
	}
	redraw := &record.RequestRedraw{PublicKey: key.PublicKey, Generation: request.GetGeneration(), TenantKey: tenantKey}
	nonce, signed := authorization.GetNonce(), authorization.GetSignature()
	if len(nonce) != len(redraw.Nonce) || len(signed) != len(redraw.Signature) {
		return refusal.New(refusal.InvalidArgument, "redraw.nonce has %d bytes and redraw.signature %d, expected %d and %d",
			len(nonce), len(signed), len(redraw.Nonce), len(redraw.Signature))
	}
	redraw.Approval, err = parseOptionalSignature(authorization.GetApproval(), "redraw.approval")
	if err != nil {
		return err
	}
	copy(redraw.Nonce[:], nonce)
	copy(redraw.Signature[:], signed)
	return s.submitWithApproval(view, vault.Owner.Tenant, redraw.Approval,
		func(approval *protocol.SpendingSignature) error {
			attempt := *redraw
			attempt.Approval = approval
			return s.Backend.RedrawKey(ctx, &attempt)
		})
}
