package telemetry

import (
	"fmt"
	"log/slog"
	"reflect"
)

// redactAttribute keeps secrets out of the log. Each secret type formats itself as redacted, but the
// JSON encoder ignores that, and so does fmt for unexported fields. A value is therefore logged only
// through its own formatting method, or if its type cannot hold a secret.
func redactAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() != slog.KindAny {
		return attribute
	}
	switch value := attribute.Value.Any(); value.(type) {
	case nil:
	case error, fmt.Stringer, fmt.Formatter:
		attribute.Value = slog.StringValue(fmt.Sprint(value))
	default:
		if !isPlainType(reflect.TypeOf(value)) {
			attribute.Value = slog.StringValue(fmt.Sprintf("[redacted %T]", value))
		}
	}
	return attribute
}

// isPlainType accepts Booleans, numbers, strings, and slices of them other than bytes.
func isPlainType(valueType reflect.Type) bool {
	kind := valueType.Kind()
	if kind == reflect.Slice {
		return valueType.Elem().Kind() != reflect.Uint8 && isPlainType(valueType.Elem())
	}
	return kind == reflect.String || reflect.Bool <= kind && kind <= reflect.Float64
}
