package apiserver

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// serveSessionRequest is serveOnLeader with one sessionWaitTimeout for all leaders.
func serveSessionRequest[Request, Response any](
	ctx context.Context, s *server, request Request,
	serve func(context.Context, Request) (Response, error),
	method func(serviceClient, context.Context, Request) (Response, error),
) (Response, error) {
	limited, cancel := context.WithTimeout(ctx, sessionWaitTimeout)
	defer cancel()
	response, err := serveOnLeader(limited, s, request, serve, method)
	isTimeout := errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded
	if isTimeout && ctx.Err() == nil { // The caller retries only after a refusal.
		err = refusal.New(refusal.InProgress, "the request has no result yet; repeat it")
	}
	return response, err
}
