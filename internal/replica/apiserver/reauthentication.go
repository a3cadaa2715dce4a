package apiserver

import (
	"context"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// A call is authenticated when its headers arrive. Its body can follow much later, and a stream can run for hours.

// reauthenticator refuses a call whose caller has lost a right since then.
type reauthenticator struct{ *server }

func (r reauthenticator) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		procedure, origin := request.Spec().Procedure, getCaller(ctx)
		if !origin.isArchivist && r.isRemovedSubmitter(procedure, origin.key) { // Such a call never reaches its handler.
			err := r.confirmAuthorityChange(ctx, request.Any().(*keyforgev1.SubmitAdminActionRequest).GetAction())
			return connect.NewResponse(new(keyforgev1.SubmitAdminActionResponse)), err
		}
		if _, err := r.getAuthorizedView(ctx); err != nil && !acceptsRevokedTenant(procedure) {
			return nil, err
		}
		return next(r.dropRemovedAdministrator(ctx), request)
	}
}

func (reauthenticator) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (r reauthenticator) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, authorizedStream{stream, func() error {
			_, err := r.getAuthorizedView(ctx)
			if err == nil && stream.Spec().Procedure == keyforgev1.KeyforgeServiceBackUpRefereeProcedure {
				err = requireAdministrator(r.dropRemovedAdministrator(ctx))
			}
			return err
		}})
	}
}

// dropRemovedAdministrator returns ctx without that right if the caller has lost it. It may still be a tenant.
func (s *server) dropRemovedAdministrator(ctx context.Context) context.Context {
	origin := getCaller(ctx)
	origin.isAdministrator = origin.isAdministrator && s.hasCurrentKey(listAdministrators, origin.key)
	return context.WithValue(ctx, callerContextKey{}, origin)
}

// authorizedStream checks the caller's rights before each message that it sends.
type authorizedStream struct {
	connect.StreamingHandlerConn
	checkCaller func() error
}

func (s authorizedStream) Send(message any) error {
	if err := s.checkCaller(); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}
