package apiserver

import (
	"bufio"
	"context"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	backupChunkSize = 256 << 10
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
	var decoded record.Submission
	if err := wire.Decode(request.GetAction(), &decoded); err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "action: %v", err)
	}
	if _, isBackup := decoded.Body.(*record.Backup); isArchivist && !isBackup {
		return nil, errArchivistRestricted
	}
	signed, change := record.GetAuthorityChange(decoded.Body)
	if change != nil {
		if err := s.checkAuthorityKeys(signed, change); err != nil {
			return nil, err
		}
		if len(signed.Approvals) == 0 {
			return nil, refusal.New(refusal.Rejected, "administrator quorum: the authority change has no signature")
		}
	}
	submitToLeader := func(ctx context.Context) (*keyforgev1.SubmitAdminActionResponse, error) {
		return serveOnLeader(ctx, s, request,
			func(ctx context.Context, _ *keyforgev1.SubmitAdminActionRequest) (*keyforgev1.SubmitAdminActionResponse, error) {
				// An action whose effect the local ledger has succeeds without a proposal. An upgrade always needs one, and
				// must not wait for the witnesses that it may replace.
				selection := state.GetVersionSelection(decoded.Body)
				if record.GetRevokedTenant(decoded.Body) != "" {
					if err := s.waitForRaftBarrier(ctx); err != nil {
						return nil, err
					}
				} else if selection == nil || selection.Version <= s.Backend.GetView().GetProtocolVersion() {
					if err := s.confirmLeadership(ctx); err != nil {
						return nil, err
					}
				}
				if err := s.Backend.GetView().CheckSubmissionBinding(&decoded); err != nil {
					return nil, machine.ConvertRejection(err)
				}
				if selection != nil {
					if err := s.Backend.CheckSelectionConditions(request.GetForce()); err != nil {
						return nil, err
					}
				}
				index, err := s.commitAction(ctx, decoded.Body)
				return &keyforgev1.SubmitAdminActionResponse{LedgerIndex: index}, err
			}, serviceClient.SubmitAdminAction)
	}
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

// commitAction returns the ledger index of body, or 0 if other records have its effect.
func (s *server) commitAction(ctx context.Context, body record.Body) (uint64, error) {
	if query.IsIdempotentAction(body) {
		s.idempotentActionMutex.Lock()
		defer s.idempotentActionMutex.Unlock()
		isRedundant, err := s.Backend.GetView().IsRedundantAction(state.NewCommand(time.Now(), body))
		if isRedundant || err != nil {
			return 0, err
		}
	}
	return s.Backend.SubmitAdminAction(ctx, body)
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
