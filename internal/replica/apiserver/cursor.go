package apiserver

import (
	"context"
	"math"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// checkCursorIndex refuses an index that view, which must be current, never gave out.
func checkCursorIndex(view *ledger.View, field string, index uint64) error {
	if index <= view.Size {
		return nil
	}
	return refusal.New(refusal.Rejected, "%s is %d, but the ledger has %d entries: it may have been restored from a "+
		"backup; start again from 0", field, index, view.Size)
}

// resolveVerdictCursor returns the ledger index after which the page of request starts. If a recovery has reused that
// index, it also returns the earlier verdicts that the caller may have missed.
func resolveVerdictCursor(
	view *ledger.View, branch record.Branch, request *keyforgev1.ListVerdictsRequest,
) (afterIndex uint64, missed []*state.Verdict, err error) {
	cursor := request.GetAfterLedgerIndex()
	afterIndex = branch.FindAfterIndex(cursor)
	switch {
	case cursor == math.MaxUint64: // This asks for the checkpoint alone.
		return cursor, nil, nil
	case afterIndex == cursor || record.GetCursorIndex(cursor) != cursor:
		return afterIndex, nil, checkCursorIndex(view, "after_ledger_index", afterIndex)
	}
	for _, verdict := range view.Registry.ListVerdicts(afterIndex, len(view.Registry.Operators)) {
		if verdict.LedgerIndex <= cursor {
			missed, afterIndex = append(missed, verdict), verdict.LedgerIndex
		}
	}
	// An SDK refuses a verdict that does not follow its index. The current one interprets cursors itself.
	switch {
	case !request.GetPin().GetCertified():
		return afterIndex, missed, nil
	case afterIndex == cursor:
		return afterIndex, nil, nil
	}
	return 0, nil, refusal.New(refusal.Rejected, "after_ledger_index is %d, which is not a verdict of this ledger: a "+
		"recovery has reused the indices from %d on; start again from 0", cursor, branch.CommonSize)
}

// reportBranch returns the branch of view, and adds it to the response's header.
func reportBranch(ctx context.Context, view *ledger.View) (record.Branch, error) {
	branch, err := view.ReadBranch()
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && err == nil {
		apilink.SetBranch(call.ResponseHeader(), branch)
	}
	return branch, err
}
