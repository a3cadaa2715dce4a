package simulation

import (
	"reflect"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// mutateMessage returns a copy of m with one field changed, or nil if that copy does not decode.
// It fuzzes the handlers behind the parser, in the states that a running cluster reaches.
func (s *simulation) mutateMessage(m message.Message) message.Message {
	mutated := protocoltest.Require(message.Decode(message.Append(nil, m)))
	s.mutateValue(reflect.ValueOf(mutated))
	decoded, _ := message.Decode(message.Append(nil, mutated))
	return decoded
}

func (s *simulation) mutateValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		s.mutateValue(value.Elem())
	case !value.CanSet():
	case kind == reflect.Struct && value.NumField() > 0:
		s.mutateValue(value.Field(s.random.IntN(value.NumField())))
	case kind == reflect.Slice && s.drawBool(0.25):
		value.SetLen(s.random.IntN(value.Len() + 1))
	case kind == reflect.Slice && s.drawBool(0.25):
		value.Set(reflect.AppendSlice(value, value.Slice(0, s.random.IntN(value.Len()+1))))
	case (kind == reflect.Slice || kind == reflect.Array) && value.Len() > 0:
		s.mutateValue(value.Index(s.random.IntN(value.Len())))
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.CanUint():
		value.SetUint(drawElement(s, []uint64{0, value.Uint() - 1, value.Uint() + 1, ^uint64(0), s.random.Uint64()}))
	}
}
