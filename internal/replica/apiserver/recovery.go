package apiserver

import (
	"context"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ValidateRecovery implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ValidateRecovery(
	ctx context.Context, request *keyforgev1.ValidateRecoveryRequest,
) (*keyforgev1.ValidateRecoveryResponse, error) {
	return new(keyforgev1.ValidateRecoveryResponse), s.handleRecovery(ctx, request.GetRecovery(), true)
}

// RecoverReplica implements keyforgev1.KeyforgeServiceHandler.
func (s *server) RecoverReplica(
	ctx context.Context, request *keyforgev1.RecoverReplicaRequest,
) (*keyforgev1.RecoverReplicaResponse, error) {
	return new(keyforgev1.RecoverReplicaResponse), s.handleRecovery(ctx, request, false)
}

func (s *server) handleRecovery(ctx context.Context, request *keyforgev1.RecoverReplicaRequest, isDryRun bool) error {
	if err := requireDirectAdministrator(ctx); err != nil {
		return err
	}
	authorization := new(record.SignedAction)
	if err := wire.Decode(request.GetAuthorization(), authorization); err != nil {
		return refusal.New(refusal.InvalidArgument, "authorization: %v", err)
	}
	return s.applyRecovery(authorization, isDryRun)
}

// applyPendingRecoveries treats a peer's copy of an authorization as the administrators' request, which may have been
// lost. Like that, it applies only if it has not expired and names the unused nonce of this process.
func (s *server) applyPendingRecoveries(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case authorization := <-s.PendingRecoveries:
			if err := s.applyRecovery(authorization, false); err != nil {
				s.Logger.Info("the pending recovery does not authorize a rebuild of this replica", "error", err)
			}
		}
	}
}

// applyRecovery uses up the authorization only if the replica applies it. A repeat then succeeds without an effect.
func (s *server) applyRecovery(authorization *record.SignedAction, isDryRun bool) error {
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	if s.recovery.isRepeat(authorization) {
		return nil
	}
	if err := s.recovery.verifyRecovery(s.getAuthority(), authorization, time.Now()); err != nil {
		return refusal.New(refusal.PermissionDenied, "authorization: %v", err)
	}
	if isDryRun {
		return s.Backend.ValidateRecovery(authorization)
	}
	err := s.Backend.RecoverReplica(authorization)
	if err == nil {
		s.recovery.consumeAuthorization(authorization)
	}
	return err
}
