package protocol

import (
	"fmt"
	"io"
	"log/slog"
)

const redacted = "[redacted]"

// Secret is 32 secret bytes. It is redacted in fmt, slog and JSON output.
type Secret [32]byte

// Format implements fmt.Formatter.
func (Secret) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redacted) }

// LogValue implements slog.LogValuer.
func (Secret) LogValue() slog.Value { return slog.StringValue(redacted) }

// MarshalText implements encoding.TextMarshaler.
func (Secret) MarshalText() ([]byte, error) { return []byte(redacted), nil }
