package wire

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
)

// Hex is a byte string that prints and marshals as lowercase hexadecimal digits.
type Hex []byte

func (h Hex) String() string { return hex.EncodeToString(h) }

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// DecodeHex fills destination from text, and leaves it unchanged on error. name describes the value in the error.
func DecodeHex(destination, text []byte, name string) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), 2*len(destination))
	}
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("%s is not hexadecimal: %w", name, err)
	}
	copy(destination, decoded)
	return nil
}

// DecodeJSON fills target from one JSON value. It refuses unknown or ambiguous fields, and trailing data.
func DecodeJSON(content []byte, target any) error {
	const bytesPerValue = 16 // Every list element has a key, a signature or a secret.
	if err := CheckJSONLimits(content, bytesPerValue); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if end := decoder.InputOffset(); len(bytes.Trim(content[end:], " \t\r\n")) > 0 {
		return fmt.Errorf("trailing data follows the JSON value, which ends at byte %d", end)
	}
	return CheckJSONNames(content)
}
