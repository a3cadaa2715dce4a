package auditlog

import (
	"cmp"
	"encoding/json"
	"strconv"
)

// ParseSequence reads a sequence that JSON had as a string or, up to release 0.5.0, as a number. An absent one is 0.
func ParseSequence(sequence json.Number) (uint64, error) {
	return strconv.ParseUint(cmp.Or(sequence.String(), "0"), 10, 64)
}

// UnmarshalJSON also reads the events that earlier releases have written.
func (e *Event) UnmarshalJSON(content []byte) error {
	type fields Event
	decoded := struct {
		*fields
		Sequence json.Number `json:"sequence"`
	}{fields: (*fields)(e)}
	err := json.Unmarshal(content, &decoded)
	if err == nil {
		e.Sequence, err = ParseSequence(decoded.Sequence)
	}
	return err
}
