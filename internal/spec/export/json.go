// Package export writes and parses the self-contained evidence, key and ledger files that the outside
// checker reads. Parsing checks only the syntax. docs/formats.md specifies the files.
package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	maxJSONDepth = 16
	// minBytesPerValue is less than the average size of a value in a generation, which is mostly hexadecimal records.
	minBytesPerValue = 64
)

// Hex is a byte string that appears in JSON as lowercase hexadecimal digits.
type Hex = wire.Hex

// WriteJSON writes an evidence or key file.
func WriteJSON(output io.Writer, file any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(file)
}

// readJSON decodes at most sizeLimit bytes into file.
func readJSON(input io.Reader, sizeLimit int, format string, file any) error {
	data, err := io.ReadAll(io.LimitReader(input, int64(sizeLimit)+1))
	if err != nil {
		return err
	}
	if len(data) > sizeLimit {
		return fmt.Errorf("the file exceeds the limit of %d bytes for format %s", sizeLimit, format)
	}
	return decodeStrictJSON(data, format, file)
}

// decodeStrictJSON accepts only what file encodes back to, up to white space, field order and string escapes.
// encoding/json alone ignores the case of names, repeated and missing fields and null, so a reader of the
// file could see another value than the one that was verified. format is empty for a part of a file.
func decodeStrictJSON(data []byte, format string, file any) error {
	if err := wire.CheckJSONLimits(data, minBytesPerValue); err != nil {
		return fmt.Errorf("the file is not valid JSON of format %s: %w", format, err)
	}
	actual, err := parseDocument(data)
	if err != nil {
		return fmt.Errorf("the file is not valid JSON of format %s: %w", format, err)
	}
	if fields, _ := actual.(map[string]any); format != "" && fields["format"] != format {
		return fmt.Errorf("field format is %.64q, expected %q; check the kind of file and the version of this program",
			fmt.Sprint(fields["format"]), format)
	}
	if err := json.Unmarshal(data, file); err != nil {
		return fmt.Errorf("a field has an invalid value: %w", err)
	}
	encoded, err := json.Marshal(file)
	if err != nil {
		return fmt.Errorf("a field is missing or has an invalid value: %w", err)
	}
	expected, err := parseDocument(encoded)
	if err != nil {
		return err
	}
	return compareValues("", actual, expected)
}

func parseDocument(data []byte) (any, error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	value, err := parseValue(decoder, 0)
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("data follows the top-level value")
	}
	return value, nil
}

// parseValue returns a scalar or a map. An array becomes a map whose keys are its indices.
func parseValue(decoder *json.Decoder, depth int) (any, error) {
	token, err := decoder.Token()
	delimiter, isContainer := token.(json.Delim)
	if err != nil || !isContainer {
		return token, err
	}
	if depth >= maxJSONDepth {
		return nil, fmt.Errorf("nesting exceeds the limit of %d levels", maxJSONDepth)
	}
	children := map[string]any{}
	for decoder.More() {
		name := strconv.Itoa(len(children))
		if delimiter == '{' {
			if token, err = decoder.Token(); err != nil {
				return nil, err
			}
			name, _ = token.(string)
		}
		if _, isRepeated := children[name]; isRepeated {
			return nil, fmt.Errorf("field %.64q appears twice", name)
		}
		if children[name], err = parseValue(decoder, depth+1); err != nil {
			return nil, err
		}
	}
	_, err = decoder.Token()
	return children, err
}

func compareValues(path string, actual, expected any) error {
	actualFields, isActualContainer := actual.(map[string]any)
	expectedFields, isExpectedContainer := expected.(map[string]any)
	if !isActualContainer || !isExpectedContainer {
		if isActualContainer || isExpectedContainer || actual == nil || actual != expected {
			return fmt.Errorf("field %q is null or not in canonical form", path)
		}
		return nil
	}
	if path != "" {
		path += "."
	}
	for _, name := range slices.Sorted(maps.Keys(actualFields)) {
		if _, isKnown := expectedFields[name]; !isKnown {
			return fmt.Errorf("field %.128q is unknown or null", path+name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(expectedFields)) {
		if _, isPresent := actualFields[name]; !isPresent {
			return fmt.Errorf("field %q is missing", path+name)
		}
		if err := compareValues(path+name, actualFields[name], expectedFields[name]); err != nil {
			return err
		}
	}
	return nil
}
