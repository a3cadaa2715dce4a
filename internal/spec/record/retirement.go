package record

import (
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// RetireOperators is a Retire of each of Operators in one record, so that no key is reshared between two of them. It
// needs protocol version 6.
type RetireOperators struct {
	Operators []string
	Immediate bool
}

// NewRetirement returns the action that retires 1 to MaxRetiredOperatorCount operators.
func NewRetirement(names []string, isImmediate bool) Action {
	if len(names) == 1 {
		return &Retire{Operator: names[0], Immediate: isImmediate}
	}
	return &RetireOperators{Operators: names, Immediate: isImmediate}
}

// Transcode implements wire.Value.
func (r *RetireOperators) Transcode(c *wire.Codec) {
	wire.ListFunc(c, &r.Operators, MaxRetiredOperatorCount, func(name *string, c *wire.Codec) {
		c.String(name, protocol.MaxNameSize)
	})
	c.Bool(&r.Immediate)
}

// Describe implements Action.
func (r *RetireOperators) Describe() string {
	if r.Immediate {
		return "retired " + FormatOperators(r.Operators) + " immediately"
	}
	return "started the retirement of " + FormatOperators(r.Operators)
}

// FormatOperators returns "operator a" or "operators a, b". It omits no name.
func FormatOperators(names []string) string {
	if len(names) == 1 {
		return "operator " + names[0]
	}
	return "operators " + strings.Join(names, ", ")
}

// ListRetiredNames returns the operators that action retires, also as part of a last resort.
func ListRetiredNames(action Action) (names []string) {
	if recovery, isRecovery := action.(*RecoverLedger); isRecovery {
		return recovery.RetiredOperators
	}
	for _, retirement := range ListRetirements(action) {
		names = append(names, retirement.Operator)
	}
	return names
}

// ListRetirements returns nil unless action is a Retire or a RetireOperators.
func ListRetirements(action Action) (retirements []Retire) {
	switch action := action.(type) {
	case *Retire:
		retirements = []Retire{*action}
	case *RetireOperators:
		for _, name := range action.Operators {
			retirements = append(retirements, Retire{Operator: name, Immediate: action.Immediate})
		}
	}
	return retirements
}
