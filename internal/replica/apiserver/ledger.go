package apiserver

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const maxVerdictWait = 30 * time.Second

// ListVerdicts implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ListVerdicts(
	ctx context.Context, request *keyforgev1.ListVerdictsRequest,
) (*keyforgev1.ListVerdictsResponse, error) {
	pageSize, err := parsePageSize(request.GetPageSize())
	if err != nil {
		return nil, err
	}
	wait := time.Duration(request.GetWaitMs()) * time.Millisecond
	if wait > maxVerdictWait {
		return nil, refusal.New(refusal.InvalidArgument, "wait_ms is %d, expected at most %d", request.GetWaitMs(),
			maxVerdictWait.Milliseconds())
	}
	if request.GetOnlyPinProof() {
		view, err := s.readView(ctx)
		if err != nil {
			return nil, err
		}
		proof, err := s.provePrefix(ctx, view, 0, request.GetPin())
		return &keyforgev1.ListVerdictsResponse{Ledger: proof}, err
	}
	// The wait is sliced, so that a replica that loses its quorum fails the next read and the caller fails over.
	for deadline := time.Now().Add(getResponseTimeout(ctx, wait)); ; {
		view, err := s.readView(ctx)
		if err != nil {
			return nil, err
		}
		branch, err := reportBranch(ctx, view)
		if err != nil {
			return nil, err
		}
		afterIndex, missed, err := resolveVerdictCursor(view, branch, request)
		if err != nil {
			return nil, err
		}
		verdicts := view.Registry.ListVerdicts(afterIndex, pageSize+1)
		page, shownSize := append(missed, verdicts[:min(len(verdicts), pageSize)]...), uint64(0)
		for _, verdict := range page {
			shownSize = max(shownSize, verdict.LedgerIndex+1)
		}
		proof, err := s.provePrefix(ctx, view, shownSize, request.GetPin())
		if err != nil {
			return nil, err
		}
		if len(verdicts) == 0 && time.Now().Before(deadline) {
			if err := getCallMemory(ctx).limitError; err != nil {
				return nil, err // A long poll would occupy the reserved slot.
			}
			limited, cancel := context.WithTimeout(ctx, min(time.Until(deadline), leaderTimeout))
			err := s.Backend.WaitForVerdict(limited, afterIndex)
			cancel()
			if err != nil && !errors.Is(err, context.DeadlineExceeded) {
				return nil, err
			}
			continue
		}
		response := &keyforgev1.ListVerdictsResponse{HasMore: len(verdicts) > pageSize, Ledger: proof}
		for _, verdict := range page {
			listed := &keyforgev1.Verdict{LedgerIndex: verdict.LedgerIndex, Cursor: branch.NewCursor(verdict.LedgerIndex),
				Time:     verdict.Time.String(),
				Operator: view.Registry.Operators[verdict.Operator].Name, Offense: verdict.Offense.String(),
				SessionId: verdict.SessionID.String()}
			if request.GetPin().GetCertified() {
				listed.Admission = wire.Encode(&view.Registry.Operators[verdict.Operator].Admission)
				if listed.Conviction, err = s.proveEntry(proof, verdict.LedgerIndex); err != nil {
					return nil, err
				}
			}
			if err := addResponsePart(ctx, listed); err != nil {
				return nil, err
			}
			response.Verdicts = append(response.Verdicts, listed)
		}
		return response, nil
	}
}

// ExportEvidence implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ExportEvidence(
	ctx context.Context, request *keyforgev1.ExportEvidenceRequest,
) (*keyforgev1.ExportEvidenceResponse, error) {
	view, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	proof, err := s.provePrefix(ctx, view, min(request.GetLedgerIndex(), view.Size-1)+1, request.GetPin())
	if err != nil {
		return nil, err
	}
	var file strings.Builder
	err = export.WriteEvidence(&file, view, request.GetLedgerIndex())
	return &keyforgev1.ExportEvidenceResponse{File: file.String(), Ledger: proof},
		convertNotFound(err, "ledger index %d is not that of a verdict; see `keyforge verdict list`",
			request.GetLedgerIndex())
}

// maxChunkSize lets a caller on a thin link observe progress.
const maxChunkSize = 32 << 10

// chunkWriter sends messages of at most maxChunkSize bytes. Only the first carries the proof.
type chunkWriter struct {
	send  func(chunk []byte, proof *keyforgev1.LedgerProof) error
	proof *keyforgev1.LedgerProof
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, maxChunkSize) {
		if err := w.send(chunk, w.proof); err != nil {
			return 0, err
		}
		w.proof = nil
	}
	return len(data), nil
}

// ExportLedger implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ExportLedger(
	ctx context.Context, request *keyforgev1.ExportLedgerRequest,
	stream *connect.ServerStream[keyforgev1.ExportLedgerResponse],
) error {
	view, err := s.readView(ctx)
	if err != nil {
		return err
	}
	size, err := s.findExportSize(ctx, view)
	if err != nil {
		return err
	}
	proof, err := s.provePrefix(ctx, view, size, request.GetPin())
	if err != nil {
		return err
	}
	view, checkpoint, err := s.certifyExport(ctx, view, size)
	if err != nil {
		return err
	}
	if repeatedSize := request.GetRepeatedSize(); repeatedSize > 0 {
		if checkpoint, err = shortenExport(view, checkpoint, repeatedSize); err != nil {
			return err
		}
	}
	send := func(chunk []byte, proof *keyforgev1.LedgerProof) error {
		return stream.Send(&keyforgev1.ExportLedgerResponse{Chunk: chunk, Ledger: proof})
	}
	output := &chunkWriter{send, proof}
	if request.GetIncludeRecoveryData() {
		return export.WriteLedgerWithRecoveryData(output, view, checkpoint)
	}
	return export.WriteLedger(output, view, checkpoint)
}

// findExportSize returns the size of view, or that of its certified prefix if too few witnesses answer.
func (s *server) findExportSize(ctx context.Context, view *ledger.View) (uint64, error) {
	_, err := s.certifyPrefix(ctx, view, view.Size)
	if refused, isRefusal := errors.AsType[*refusal.Error](err); !isRefusal || refused.Reason != refusal.TooFewOperators {
		return view.Size, err
	}
	// The file's header lists every authority change of the view, so the prefix must contain them.
	prefix, prefixErr := s.certifyPrefix(ctx, view, 1)
	if prefixErr != nil || view.GetAuthorityAt(prefix.checkpoint.Size).Number != view.GetAuthority().Number {
		return 0, err
	}
	return min(prefix.checkpoint.Size, view.Size), nil
}

// shortenExport returns the unsigned checkpoint of the first size entries of certified.
func shortenExport(view *ledger.View, certified *record.Checkpoint, size uint64) (*record.Checkpoint, error) {
	switch backupSize, err := view.GetBackupSize(); {
	case err != nil:
		return nil, err
	case size > certified.Size:
		return nil, refusal.New(refusal.InvalidArgument, "repeated_size is %d, expected at most %d", size, certified.Size)
	case backupSize > size:
		return nil, refusal.New(refusal.Rejected, "the export's replica was lost, and a backup of %d entries has since "+
			"released recovery data of the first %d; repeat the export", backupSize, size)
	}
	return view.ComputePrefixCheckpoint(size)
}
