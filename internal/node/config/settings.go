package config

import (
	"encoding"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// Duration is a time.Duration that is written as a string such as "250ms".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a non-negative duration such as \"250ms\" or \"2h\"", text)
	}
	*d = Duration(parsed)
	return nil
}

// setting is one leaf field of a configuration struct.
type setting struct {
	key    string // dotted TOML key
	usage  string // empty if only the file can set the field
	isPath bool
	// isKey is set for a path that may also be exec:COMMAND.
	isKey bool
	value reflect.Value
	// validRange is "MIN..MAX", or empty.
	validRange string
}

// listSettings returns the leaf fields of the struct that target points to.
func listSettings(target any) []setting {
	return appendSettings(nil, "", reflect.ValueOf(target).Elem())
}

func appendSettings(settings []setting, prefix string, table reflect.Value) []setting {
	for field, value := range table.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		switch {
		case field.Anonymous:
			settings = appendSettings(settings, prefix, value)
		case value.Kind() == reflect.Struct:
			settings = appendSettings(settings, prefix+name+".", value)
		default:
			settings = append(settings, setting{
				key: prefix + name, usage: field.Tag.Get("usage"), isPath: field.Tag.Get("kind") != "",
				isKey: field.Tag.Get("kind") == "key", value: value, validRange: field.Tag.Get("range"),
			})
		}
	}
	return settings
}

func (s setting) getFlagName() string {
	return strings.NewReplacer(".", "-", "_", "-").Replace(s.key)
}

func (s setting) getVariableName() string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(s.key, ".", "_"))
}

// listPaths returns the strings of a field that is tagged kind:"path" or kind:"key".
func (s setting) listPaths() (paths []reflect.Value) {
	switch {
	case !s.isPath:
	case s.value.Kind() == reflect.Slice:
		for _, element := range s.value.Seq2() {
			paths = append(paths, element)
		}
	case s.value.String() != "":
		paths = append(paths, s.value)
	}
	return paths
}

// checkPaths refuses a URL in any path of the struct that target points to.
func checkPaths(target any) error {
	for _, s := range listSettings(target) {
		checkPath := fileio.CheckLocalPath
		if s.isKey {
			checkPath = fileio.CheckKeyPath
		}
		for _, path := range s.listPaths() {
			if err := checkPath(s.key, path.String()); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolvePaths makes the paths of the struct that target points to absolute, and runs key commands in directory.
func resolvePaths(target any, directory string) {
	for _, s := range listSettings(target) {
		for _, path := range s.listPaths() {
			if command, isCommand := strings.CutPrefix(path.String(), fileio.KeyCommandPrefix); isCommand && s.isKey {
				path.SetString(fmt.Sprintf("%scd '%s' && %s", fileio.KeyCommandPrefix,
					strings.ReplaceAll(directory, "'", `'\''`), command))
			} else if path.String() != "" && !filepath.IsAbs(path.String()) {
				path.SetString(filepath.Join(directory, path.String()))
			}
		}
	}
}

// Set parses text into the field.
func (s setting) Set(text string) error {
	if fileio.HasKeyContent(text) {
		return fmt.Errorf("the value %w; pass the file's path instead", fileio.ErrKeyContent)
	}
	if unmarshaler, ok := s.value.Addr().Interface().(encoding.TextUnmarshaler); ok {
		return unmarshaler.UnmarshalText([]byte(text))
	}
	var parsed any
	var err error
	switch {
	case s.value.Kind() == reflect.Bool:
		parsed, err = strconv.ParseBool(text)
	case s.value.CanInt():
		parsed, err = strconv.ParseInt(text, 10, s.value.Type().Bits())
	case s.value.CanUint():
		parsed, err = strconv.ParseUint(text, 10, s.value.Type().Bits())
	case s.value.CanFloat():
		parsed, err = strconv.ParseFloat(text, s.value.Type().Bits())
	default:
		parsed = text
	}
	if err != nil {
		return fmt.Errorf("%q is not a valid %s", text, s.Type())
	}
	s.value.Set(reflect.ValueOf(parsed).Convert(s.value.Type()))
	return nil
}

// String returns the empty string, so that help output shows no default besides the usage text.
func (setting) String() string { return "" }

// Type returns the name of the field's type for help output.
func (s setting) Type() string {
	if s.isPath {
		return "path"
	}
	return strings.ToLower(s.value.Type().Name())
}

// applyOverrides copies environment variables, then flags, into the struct that target points to.
func applyOverrides(target any, flags Flags) error {
	for _, destination := range listSettings(target) {
		if destination.usage == "" {
			continue
		}
		if text := os.Getenv(destination.getVariableName()); text != "" {
			if err := destination.Set(text); err != nil {
				return fmt.Errorf("environment variable %s: %w", destination.getVariableName(), err)
			}
		}
		if flag := flags[destination.getFlagName()]; flag != nil && flag.isSet {
			destination.value.Set(flag.value)
		}
	}
	return checkPaths(target)
}
