//go:build linux

package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// compareOutput compares two sequences of JSON values. Objects in actual may have additional fields.
func compareOutput(subject string, actual, expected []byte) error {
	var sequences [2][]any
	for index, content := range [][]byte{actual, expected} {
		decoder := json.NewDecoder(bytes.NewReader(content))
		decoder.UseNumber()
		for decoder.More() {
			var value any
			if err := decoder.Decode(&value); err != nil {
				return fmt.Errorf("%s: %w", subject, err)
			}
			sequences[index] = append(sequences[index], value)
		}
	}
	return compareValues(subject, sequences[0], sequences[1])
}

func compareValues(path string, actual, expected any) error {
	switch expected := expected.(type) {
	case map[string]any:
		object, _ := actual.(map[string]any)
		for field, value := range expected {
			if field == "description" || field == "explanation" { // Their wording may change.
				continue
			}
			if number, isNumber := value.(json.Number); isNumber && (field == "sequence" || field == "link_sequence") {
				value = number.String() // Up to release 0.5.0, these were numbers that a double cannot hold.
			}
			if err := compareValues(path+"."+field, object[field], value); err != nil {
				return err
			}
		}
	case []any:
		array, _ := actual.([]any)
		if len(array) != len(expected) {
			return fmt.Errorf("%s has %d elements, expected %d", path, len(array), len(expected))
		}
		for index, value := range expected {
			if err := compareValues(fmt.Sprintf("%s[%d]", path, index), array[index], value); err != nil {
				return err
			}
		}
	default:
		if actual != expected {
			return fmt.Errorf("%s is %v, expected %v", path, actual, expected)
		}
	}
	return nil
}
