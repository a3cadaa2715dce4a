package apiserver

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// ledgerReasons are the reasons that end a client's retries, and that a later record can make wrong. A revocation is
// permanent, and authenticateRequest passes a read barrier before it refuses an unknown certificate.
var ledgerReasons = []refusal.Reason{refusal.PermissionDenied, refusal.NotFound, refusal.CurveConflict,
	refusal.Rejected, refusal.LedgerBehind, refusal.CreatesSuspended}

// barrierContextKey holds an *atomic.Bool, which is set once the call has passed a read barrier.
type barrierContextKey struct{}

func recordPassedBarrier(ctx context.Context) {
	if hasPassed, isTracked := ctx.Value(barrierContextKey{}).(*atomic.Bool); isTracked {
		hasPassed.Store(true)
	}
}

// leaderRefusal is the response to a forwarded request, which the leader's refusalConfirmer has handled.
type leaderRefusal struct{ refused *refusal.Error }

func (r leaderRefusal) Error() string { return r.refused.Error() }

func (r leaderRefusal) Unwrap() error { return r.refused }

// refusalConfirmer ensures that a final refusal comes from a ledger that was current during the call. A handler may
// therefore check a request against the local ledger, and a valid request pays for no read barrier.
type refusalConfirmer struct{ *server }

func (c refusalConfirmer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		view, hasPassedBarrier := c.Backend.GetView(), new(atomic.Bool)
		response, err := next(context.WithValue(ctx, barrierContextKey{}, hasPassedBarrier), request)
		if err == nil || hasPassedBarrier.Load() || !dependsOnLocalLedger(err) ||
			outputClasses[request.Spec().Procedure] == localOutput {
			return response, err
		}
		current, barrierErr := c.refreshCaller(ctx)
		switch {
		case barrierErr != nil:
			return nil, barrierErr
		case c.Backend.GetView() == view && getCaller(current) == getCaller(ctx):
			return nil, err
		}
		return next(current, request)
	}
}

func (refusalConfirmer) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler passes the barrier first, because a stream's handler cannot run twice.
func (c refusalConfirmer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		current, err := c.refreshCaller(ctx)
		if err != nil {
			return err
		}
		return next(current, stream)
	}
}

func dependsOnLocalLedger(err error) bool {
	refused, isRefusal := errors.AsType[*refusal.Error](err)
	_, isFromLeader := errors.AsType[leaderRefusal](err)
	return isRefusal && !isFromLeader && slices.Contains(ledgerReasons, refused.Reason)
}

// refreshCaller passes a read barrier, and returns ctx with the rights that the caller has gained. It removes none, so
// that getAuthorizedView names a right that the caller has lost.
func (s *server) refreshCaller(ctx context.Context) (context.Context, error) {
	if err := s.waitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	previous := getCaller(ctx)
	origin := previous
	if s.resolveCaller(&origin, s.Backend.GetView()) != nil || previous.tenant != "" && origin.tenant == "" ||
		previous.isAdministrator && !origin.isAdministrator || origin.isArchivist != previous.isArchivist {
		origin = previous
	}
	return context.WithValue(ctx, callerContextKey{}, origin), nil
}

// confirmLeadership passes a read barrier if this replica takes itself for the leader. A leader that is cut off does
// so for up to 3 s after the others have replaced it.
func (s *server) confirmLeadership(ctx context.Context) error {
	if leader, isKnown := s.Backend.GetLeader(); isKnown && leader == s.ownIndex {
		return s.waitForReadBarrier(ctx)
	}
	return nil
}
