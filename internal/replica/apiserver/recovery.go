package apiserver

import (
	"context"
	"encoding/hex"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// inventoryTimeout covers an operator's scan of all its shares.
const inventoryTimeout = 5 * time.Minute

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
	return s.applyRecovery(request, isDryRun)
}

// applyPendingRecoveries treats a peer's copy of an authorization as the administrators' request, which may have been
// lost. Like that, it applies only if it has not expired and names the unused nonce of this process.
func (s *server) applyPendingRecoveries(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case authorization := <-s.PendingRecoveries:
			action := record.GetRecovery(authorization)
			if err := s.applyRecovery(&keyforgev1.RecoverReplicaRequest{RestartTerm: action.RestartTerm,
				LedgerSize: action.Size, LedgerRoot: action.Root.String(), Authorization: wire.Encode(authorization)},
				false); err != nil {
				s.Logger.Info("the pending recovery does not authorize a rebuild of this replica", "error", err)
			}
		}
	}
}

// applyRecovery uses up the authorization only if the replica applies it. A repeat then succeeds without an effect.
func (s *server) applyRecovery(request *keyforgev1.RecoverReplicaRequest, isDryRun bool) error {
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	if s.recovery.isRepeat(request) {
		return nil
	}
	if err := s.recovery.verifyRecovery(s.getAuthority(), request, time.Now()); err != nil {
		return refusal.New(refusal.PermissionDenied, "authorization: %v", err)
	}
	recovery, err := s.parseRecovery(request)
	if err != nil {
		return err
	}
	authorization := new(record.SignedAction)
	if wire.Decode(request.GetAuthorization(), authorization) != nil { // verifyRecovery accepts only an empty one.
		authorization = nil
	}
	if isDryRun {
		return s.Backend.ValidateRecovery(recovery, authorization)
	}
	if err = s.Backend.RecoverReplica(recovery, authorization); err == nil {
		s.recovery.consumeAuthorization(request)
	}
	return err
}

func (s *server) parseRecovery(request *keyforgev1.RecoverReplicaRequest) (replication.Recovery, error) {
	recovery := replication.Recovery{RestartTerm: request.GetRestartTerm()}
	if recovery.RestartTerm != 0 {
		var root protocol.Digest
		if err := root.UnmarshalText([]byte(request.GetLedgerRoot())); err != nil {
			return recovery, refusal.New(refusal.InvalidArgument, "restart_term needs ledger_size and ledger_root: %v", err)
		}
		recovery.Checkpoint = replication.Checkpoint{Size: request.GetLedgerSize(), Root: root}
	}
	for _, name := range request.GetIntact() {
		index := protocol.FindPartyByName(s.Genesis.Referees, name)
		if index < 0 {
			return recovery, refusal.New(refusal.InvalidArgument, "intact lists %q, which is not a referee of the genesis",
				name)
		}
		recovery.Intact = append(recovery.Intact, replication.ReplicaID(index+1))
	}
	return recovery, nil
}

// ListMissingKeys implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ListMissingKeys(
	ctx context.Context, request *keyforgev1.ListMissingKeysRequest,
) (*keyforgev1.ListMissingKeysResponse, error) {
	if err := requireDirectAdministrator(ctx); err != nil {
		return nil, err
	}
	listKeys := s.Backend.ListMissingKeys
	if request.GetOmitOpenSessions() {
		listKeys = func(ctx context.Context, timeout time.Duration) (*status.MissingKeys, error) {
			return s.Backend.ListMissingKeysOfEndedSessions(ctx, timeout, request.GetAllowStale())
		}
	}
	missing, err := listKeys(ctx, getResponseTimeout(ctx, inventoryTimeout))
	if err != nil {
		return nil, err
	}
	response := &keyforgev1.ListMissingKeysResponse{OperatorCount: missing.OperatorCount,
		RespondingOperatorCount: missing.RespondingOperatorCount, SilentOperators: missing.SilentOperators,
		UnconfirmedKeyCount: missing.UnconfirmedKeyCount, Truncated: missing.IsTruncated, Complete: missing.IsComplete(),
		Serving: missing.IsServing, MissingBackupSize: missing.MissingBackupSize,
		LatestRestartTerm: missing.LatestRestartTerm, SeenLedgerSize: missing.SeenLedgerSize,
		MayOmitOperators: missing.MayOmitOperators}
	for _, key := range missing.Keys {
		response.Keys = append(response.Keys, convertMissingKey(key))
	}
	for _, closing := range missing.Closings {
		closing.Generation, closing.IsReshare = 0, false
		response.ClosedVaults = append(response.ClosedVaults, convertMissingKey(closing))
	}
	for _, lost := range missing.Records {
		response.Records = append(response.Records, &keyforgev1.MissingRecord{LedgerIndex: lost.LedgerIndex,
			Time: lost.Time.String(), Description: lost.Description, Abandoned: lost.IsAbandoned})
	}
	return response, nil
}

// ListUnappliedEntries implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ListUnappliedEntries(
	ctx context.Context, _ *keyforgev1.ListUnappliedEntriesRequest,
) (*keyforgev1.ListUnappliedEntriesResponse, error) {
	if err := requireDirectAdministrator(ctx); err != nil {
		return nil, err
	}
	entries, err := s.Backend.ListUnappliedEntries(ctx)
	if err != nil {
		return nil, err
	}
	response := new(keyforgev1.ListUnappliedEntriesResponse)
	for _, entry := range entries {
		response.Entries = append(response.Entries, &keyforgev1.UnappliedEntry{LedgerIndex: entry.LedgerIndex,
			LedgerRoot: entry.Root.String(), Time: entry.Time.String(),
			PublicKey: hex.EncodeToString([]byte(entry.PublicKey)), Generation: entry.Generation})
	}
	return response, nil
}

func convertMissingKey(key status.MissingKey) *keyforgev1.MissingKey {
	return &keyforgev1.MissingKey{PublicKey: hex.EncodeToString([]byte(key.PublicKey)), Generation: key.Generation,
		LedgerIndex: key.LedgerIndex, HolderCount: key.HolderCount, Reshare: key.IsReshare, Abandoned: key.IsAbandoned}
}
