// Package statustext holds the wording that the referee, the command line and the console share for status values.
package statustext

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// Enum is a protobuf enum whose first value is named PREFIX_UNSPECIFIED.
type Enum interface {
	protoreflect.Enum
	String() string
}

// FormatEnum returns the name of value in lower-case words, without its type's prefix.
func FormatEnum(value Enum) string {
	prefix := strings.TrimSuffix(string(value.Descriptor().Values().Get(0).Name()), "UNSPECIFIED")
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", " ")
}

// ExplainMemberState returns the cause and duration of state, or "" if its name suffices.
func ExplainMemberState(state keyforgev1.MemberState) string {
	switch state {
	case keyforgev1.MemberState_MEMBER_STATE_PENDING:
		return "online; the referee has no dealing yet"
	case keyforgev1.MemberState_MEMBER_STATE_EXCLUDED:
		return "sent no dealing in time; this session only"
	case keyforgev1.MemberState_MEMBER_STATE_DISQUALIFIED:
		return "dealt, but was late to acknowledge or justify, or did not fit the record; this session only"
	case keyforgev1.MemberState_MEMBER_STATE_EJECTED:
		return "permanently, by a verdict on signed evidence"
	default:
		return ""
	}
}
