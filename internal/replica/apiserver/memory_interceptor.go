package apiserver

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// memoryInterceptor charges the messages of every method to the server's memoryBudget.
type memoryInterceptor struct{ *server }

func (memoryInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		getCallMemory(ctx).requestSize = proto.Size(request.Any().(proto.Message))
		if err := fitCallMemory(ctx, workingSizeByProcedure[request.Spec().Procedure]); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		return response, fitCallMemory(ctx, proto.Size(response.Any().(proto.Message)))
	}
}

func (memoryInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler gives the handler its own reservation, because it may outlive its request.
func (i memoryInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		memory, err := i.memory.reserveMemory(getCallMemory(ctx).key,
			estimateCallMemory(workingSizeByProcedure[stream.Spec().Procedure]))
		if err != nil {
			return err
		}
		defer memory.releaseMemory()
		return next(ctx, stream)
	}
}
