package apiserver

import (
	"context"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// isObjection reports whether body is a replacement, a cancellation or a reopening.
func isObjection(body record.Body) bool {
	switch body := body.(type) {
	case *record.ExtendChain, *record.CancelEnrollment:
		return true
	case *record.RequestClosing:
		return body.IsReopening
	}
	return false
}

// prioritizeObjection gives the call of ctx a separate queue in every slotPool, if view accepts body. A thief with the
// tenant's certificate can repeat the same method on thousands of connections, but only with records that are refused.
func prioritizeObjection(ctx context.Context, view *ledger.View, body record.Body) {
	kind := &getCallMemory(ctx).kind
	if kind.isVerified || view.CheckCommand(state.NewCommand(time.Now(), body)) != nil {
		return
	}
	if request, isReopening := body.(*record.RequestClosing); isReopening {
		// The certificate alone can reopen an open vault, any number of times.
		vault, err := view.FindVaultByPublicKey(request.PublicKey)
		if err != nil || vault.Closing.State != state.VaultClosing {
			return
		}
	}
	kind.isVerified = true
	if call, isCall := ctx.Value(processorSlotKey{}).(*slotCall); isCall {
		call.key.isVerified = true // The call is running, and so is in no queue.
	}
}
