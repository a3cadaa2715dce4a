package apiserver

import (
	"bufio"
	"context"
	"encoding/hex"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

const (
	backupChunkSize = 256 << 10
	// inventoryTimeout covers an operator's scan of all its shares.
	inventoryTimeout = 5 * time.Minute
)

func requireAdministrator(ctx context.Context) error {
	if !getCaller(ctx).isAdministrator {
		return refusal.New(refusal.PermissionDenied, "this method needs an administrator's certificate")
	}
	return nil
}

// requireDirectAdministrator is for methods that no replica forwards. A compromised one can name any caller.
func requireDirectAdministrator(ctx context.Context) error {
	if getCaller(ctx).isForwarded {
		return refusal.New(refusal.PermissionDenied, "a replica cannot call this method for an administrator")
	}
	return requireAdministrator(ctx)
}

// SubmitAdminAction implements keyforgev1.KeyforgeServiceHandler.
func (s *server) SubmitAdminAction(
	ctx context.Context, request *keyforgev1.SubmitAdminActionRequest,
) (*keyforgev1.SubmitAdminActionResponse, error) {
	isArchivist := getCaller(ctx).isArchivist
	if err := requireAdministrator(ctx); err != nil && !isArchivist {
		return nil, err
	}
	var decoded record.Record
	if err := wire.Decode(request.GetAction(), &decoded); err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "action: %v", err)
	}
	if _, isBackup := decoded.Body.(*record.Backup); isArchivist && !isBackup {
		return nil, errArchivistRestricted
	}
	submitToLeader := func(ctx context.Context) (*keyforgev1.SubmitAdminActionResponse, error) {
		return serveOnLeader(ctx, s, request,
			func(ctx context.Context, _ *keyforgev1.SubmitAdminActionRequest) (*keyforgev1.SubmitAdminActionResponse, error) {
				index, err := s.Backend.SubmitAdminAction(ctx, decoded.Body)
				return &keyforgev1.SubmitAdminActionResponse{LedgerIndex: index}, err
			}, serviceClient.SubmitAdminAction)
	}
	signed, change := record.GetAuthorityChange(decoded.Body)
	if change == nil || getCaller(ctx).isForwarded {
		return submitToLeader(ctx)
	}
	// The leader goes first, so that its ledger orders concurrent changes. Its response may be a lie.
	limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, authorityCommitTimeout))
	defer cancel()
	_, _ = submitToLeader(limited)
	_ = s.waitForReadBarrier(ctx) // A leader that blocks its replacement can also block this.
	index, err := s.acceptAuthorityChange(signed, change)
	return &keyforgev1.SubmitAdminActionResponse{LedgerIndex: index}, err
}

// BackUpReferee implements keyforgev1.KeyforgeServiceHandler.
func (s *server) BackUpReferee(
	ctx context.Context, request *keyforgev1.BackUpRefereeRequest,
	stream *connect.ServerStream[keyforgev1.BackUpRefereeResponse],
) error {
	if err := requireDirectAdministrator(ctx); err != nil {
		return err
	}
	_, proof, err := s.readLedger(ctx, request.GetPin())
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(&chunkWriter{proof: proof,
		send: func(chunk []byte, proof *keyforgev1.LedgerProof) error {
			return stream.Send(&keyforgev1.BackUpRefereeResponse{Chunk: chunk, Ledger: proof})
		}}, backupChunkSize)
	if err := s.Backend.WriteBackup(ctx, output); err != nil {
		return err
	}
	return output.Flush()
}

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
	return new(keyforgev1.RecoverReplicaResponse), s.Backend.RecoverReplica(recovery)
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
		RespondingOperatorCount: missing.RespondingOperatorCount, Truncated: missing.IsTruncated}
	for _, key := range missing.Keys {
		response.Keys = append(response.Keys, &keyforgev1.MissingKey{PublicKey: hex.EncodeToString([]byte(key.PublicKey)),
			Generation: key.Generation, LedgerIndex: key.LedgerIndex, HolderCount: key.HolderCount})
	}
	return response, nil
}
