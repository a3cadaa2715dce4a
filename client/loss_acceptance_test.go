package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// AcceptLoss responds like a release without the method, which ResetCheckpoint must tolerate.
func (*scriptedService) AcceptLoss(
	context.Context, *keyforgev1.AcceptLossRequest,
) (*keyforgev1.AcceptLossResponse, error) {
	return nil, connect.NewError(connect.CodeUnimplemented, errors.New("404 Not Found"))
}
