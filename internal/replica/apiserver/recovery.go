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

// RecoverReplica implements keyforgev1.KeyforgeServiceHandler.
func (s *server) RecoverReplica(
	ctx context.Context, request *keyforgev1.RecoverReplicaRequest,
) (*keyforgev1.RecoverReplicaResponse, error) {
	if err := requireDirectAdministrator(ctx); err != nil {
		return nil, err
	}
	if err := s.recovery.verifyRecovery(s.getAuthority(), request, time.Now()); err != nil {
		return nil, refusal.New(refusal.PermissionDenied, "authorization: %v", err)
	}
	recovery := replication.Recovery{RestartTerm: request.GetRestartTerm()}
	if recovery.RestartTerm != 0 {
		var root protocol.Digest
		if err := root.UnmarshalText([]byte(request.GetLedgerRoot())); err != nil {
			return nil, refusal.New(refusal.InvalidArgument, "restart_term needs ledger_size and ledger_root: %v", err)
		}
		recovery.Checkpoint = replication.Checkpoint{Size: request.GetLedgerSize(), Root: root}
	}
	idByName := make(map[string]replication.ReplicaID)
	for index, referee := range s.Genesis.Referees {
		idByName[referee.Name] = replication.ReplicaID(index + 1)
	}
	for _, name := range request.GetIntact() {
		if idByName[name] == 0 {
			return nil, refusal.New(refusal.InvalidArgument, "intact lists %q, which is not a referee of the genesis", name)
		}
		recovery.Intact = append(recovery.Intact, idByName[name])
	}
	authorization := new(record.SignedAction)
	if wire.Decode(request.GetAuthorization(), authorization) != nil { // verifyRecovery accepts only an empty one.
		authorization = nil
	}
	return new(keyforgev1.RecoverReplicaResponse), s.Backend.RecoverReplica(recovery, authorization)
}

// ListMissingKeys implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ListMissingKeys(
	ctx context.Context, _ *keyforgev1.ListMissingKeysRequest,
) (*keyforgev1.ListMissingKeysResponse, error) {
	if err := requireDirectAdministrator(ctx); err != nil {
		return nil, err
	}
	missing, err := s.Backend.ListMissingKeys(ctx, getResponseTimeout(ctx, inventoryTimeout))
	if err != nil {
		return nil, err
	}
	response := &keyforgev1.ListMissingKeysResponse{OperatorCount: missing.OperatorCount,
		RespondingOperatorCount: missing.RespondingOperatorCount, SilentOperators: missing.SilentOperators,
		UnconfirmedKeyCount: missing.UnconfirmedKeyCount, Truncated: missing.IsTruncated, Complete: missing.IsComplete(),
		Serving: missing.IsServing, MissingBackupSize: missing.MissingBackupSize,
		LatestRestartTerm: missing.LatestRestartTerm}
	for _, key := range missing.Keys {
		response.Keys = append(response.Keys, convertMissingKey(key))
	}
	for _, closing := range missing.Closings {
		closing.Generation, closing.IsReshare = 0, false
		response.ClosedVaults = append(response.ClosedVaults, convertMissingKey(closing))
	}
	for _, lost := range missing.Records {
		response.Records = append(response.Records, &keyforgev1.MissingRecord{LedgerIndex: lost.LedgerIndex,
			Time: lost.Time.String(), Description: lost.Description})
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
		LedgerIndex: key.LedgerIndex, HolderCount: key.HolderCount, Reshare: key.IsReshare}
}
