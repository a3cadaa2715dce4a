package apiserver

import (
	"context"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// decodingErrorField is a field number that no .proto file can declare.
const decodingErrorField = protowire.FirstReservedNumber

// requestCodec passes a decoding error to requestChecker, in the request's decodingErrorField. Connect would send a
// codec's error without calling the interceptors, and so without an ErrorDetail.
type requestCodec struct{ connect.Codec }

func (c requestCodec) Unmarshal(data []byte, value any) error {
	err := c.Codec.Unmarshal(data, value)
	request, isMessage := value.(proto.Message)
	if err == nil || !isMessage {
		return err
	}
	proto.Reset(request)
	tag := protowire.AppendTag(nil, decodingErrorField, protowire.BytesType)
	request.ProtoReflect().SetUnknown(protowire.AppendString(tag, err.Error()))
	return nil
}

// requestChecker refuses a request that could not be decoded, or that has an unknown field at any depth.
type requestChecker struct{}

func (requestChecker) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := checkRequestFields(request.Any()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (requestChecker) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (requestChecker) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, checkedStream{stream})
	}
}

type checkedStream struct{ connect.StreamingHandlerConn }

func (s checkedStream) Receive(request any) error {
	if err := s.StreamingHandlerConn.Receive(request); err != nil {
		return err
	}
	return checkRequestFields(request)
}

func checkRequestFields(value any) error {
	request, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	return protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		nested, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage || len(nested.GetUnknown()) == 0 {
			return nil
		}
		number, _, tagSize := protowire.ConsumeTag(nested.GetUnknown())
		if number == decodingErrorField {
			text, _ := protowire.ConsumeString(nested.GetUnknown()[tagSize:])
			return refusal.New(refusal.InvalidArgument, "request body: %.256s", strings.ToValidUTF8(text, "?"))
		}
		return refusal.New(refusal.InvalidArgument, "request body: %s has the unknown field %d; the replicas may be "+
			"older than the client", nested.Descriptor().Name(), number)
	})
}
