package apiserver

import (
	"context"
	"errors"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// eventPollInterval bounds how often a waiting ListEvents searches the new entries, however fast the ledger grows.
const eventPollInterval = 100 * time.Millisecond

// ListEvents implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ListEvents(
	ctx context.Context, request *keyforgev1.ListEventsRequest,
) (*keyforgev1.ListEventsResponse, error) {
	tenant, err := getTenant(ctx)
	if err != nil {
		return nil, err
	}
	pageSize, err := parsePageSize(request.GetPageSize())
	if err != nil {
		return nil, err
	}
	wait := time.Duration(request.GetWaitMs()) * time.Millisecond
	if wait > maxVerdictWait {
		return nil, refusal.New(refusal.InvalidArgument, "wait_ms is %d, expected at most %d", request.GetWaitMs(),
			maxVerdictWait.Milliseconds())
	}
	// The wait is sliced, so that a replica that loses its quorum fails the next read and the caller fails over.
	for deadline := time.Now().Add(getResponseTimeout(ctx, wait)); ; {
		view, proof, err := s.readLedger(ctx, request.GetPin())
		if err != nil {
			return nil, err
		}
		branch, err := view.ReadBranch()
		if err != nil {
			return nil, err
		}
		afterIndex := branch.FindAfterIndex(request.GetAfter())
		if afterIndex >= view.Size {
			return nil, checkCursorIndex(view, "the cursor's index plus 1", afterIndex+1)
		}
		indices, nextIndex, err := view.ListVaultEventIndices(tenant, afterIndex+1, pageSize)
		if err != nil {
			return nil, err
		}
		if len(indices) == 0 && nextIndex >= view.Size && time.Now().Before(deadline) {
			if err := s.waitForEvent(ctx, tenant, nextIndex, min(time.Until(deadline), leaderTimeout)); err != nil {
				return nil, err
			}
			continue
		}
		if err := s.waitForStoredShares(ctx, indices, true); err != nil {
			return nil, err
		}
		response := &keyforgev1.ListEventsResponse{NextCursor: branch.NewCursor(nextIndex - 1),
			HasMore: nextIndex < view.Size, Tenant: tenant, Ledger: proof}
		for _, index := range indices {
			event := &keyforgev1.VaultEvent{Cursor: branch.NewCursor(index)}
			if !request.GetOnlyCursors() {
				err = s.completeEvent(event, view, response, request.GetPin().GetCertified())
			}
			if err == nil {
				err = addResponsePart(ctx, event)
			}
			if err != nil {
				return nil, err
			}
			response.Events = append(response.Events, event)
		}
		return response, nil
	}
}

// waitForEvent returns nil after timeout, or once the local ledger has an event from startIndex on.
func (s *server) waitForEvent(ctx context.Context, tenant string, startIndex uint64, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		RunBlocking(ctx, func() { eventloop.SleepUnlessDone(ctx, min(eventPollInterval, time.Until(deadline))) })
		if ctx.Err() != nil {
			return ctx.Err()
		}
		indices, nextIndex, err := s.Backend.GetView().ListVaultEventIndices(tenant, startIndex, 1)
		if len(indices) > 0 || err != nil {
			return err
		}
		startIndex = nextIndex
	}
	return nil
}

// completeEvent sets the fields of listed, which has only its cursor.
func (s *server) completeEvent(
	listed *keyforgev1.VaultEvent, view *ledger.View, response *keyforgev1.ListEventsResponse, needsProof bool,
) error {
	event, session, err := view.DescribeVaultEvent(record.GetCursorIndex(listed.GetCursor()))
	if err != nil {
		return err
	}
	listed.LedgerIndex, listed.Time = event.LedgerIndex, record.NewTimestamp(event.Time).String()
	listed.Kind, listed.VaultId, listed.Generation = string(event.Kind), event.VaultID, event.Generation
	listed.RequestId = event.RequestID.String()
	if !needsProof {
		return nil
	}
	if session != nil {
		salt := s.deriveSalt(log.Owner{Tenant: response.GetTenant(), VaultID: event.VaultID})
		listed.VaultSalt, listed.Attempt = salt[:], session.Attempt
	}
	if listed.Proof, err = s.proveEntry(response.GetLedger(), event.LedgerIndex); !errors.Is(err, ledger.ErrPruned) {
		return err
	}
	listing, err := log.FindListing(view.Rows, event.LedgerIndex)
	if err != nil {
		return err
	}
	listed.ListIndex = listing.ListIndex
	listed.Proof, err = s.proveEntry(response.GetLedger(), listing.ListIndex)
	return err
}
