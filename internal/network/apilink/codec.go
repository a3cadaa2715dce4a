package apilink

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// BinaryCodec equals Connect's default codec, which other codecs cannot wrap because it is not exported.
type BinaryCodec struct{}

// Name implements connect.Codec.
func (BinaryCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c BinaryCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (BinaryCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, message)
}

// Unmarshal implements connect.Codec.
func (BinaryCodec) Unmarshal(data []byte, value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a protobuf message", value)
	}
	return proto.Unmarshal(data, message)
}

// clientCodec refuses a request that it cannot encode, such as one with invalid UTF-8, so that no caller retries it.
type clientCodec struct{ BinaryCodec }

func (c clientCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

func (c clientCodec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	encoded, err := c.BinaryCodec.MarshalAppend(buffer, value)
	if err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "encode the request: %v", err)
	}
	return encoded, nil
}
