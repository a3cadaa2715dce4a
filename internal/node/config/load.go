package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// MaxFileSize is the size limit of a TOML file, in bytes.
const MaxFileSize = 1 << 20

// LoadReferee reads a referee's file. flags is nil or a result of NewFlags.
func LoadReferee(path string, flags Flags) (*Referee, error) {
	referee, err := loadFile[Referee](path, flags)
	if err == nil && referee.WorkerDirectory == "" {
		referee.WorkerDirectory = GetWorkerDirectory(path, referee.Name)
	}
	return referee, err
}

// LoadCoordinator reads a coordinator's file. flags is nil or a result of NewFlags.
func LoadCoordinator(path string, flags Flags) (*Coordinator, error) {
	return loadFile[Coordinator](path, flags)
}

// LoadWorker reads a worker's file. flags is nil or a result of NewFlags.
func LoadWorker(path string, flags Flags) (*Worker, error) { return loadFile[Worker](path, flags) }

// LoadOperator reads an operator's file. flags is nil or a result of NewFlags.
func LoadOperator(path string, flags Flags) (*Operator, error) {
	return loadFile[Operator](path, flags)
}

// LoadProfile reads a client profile.
func LoadProfile(path string) (*Profile, error) {
	return loadFile[Profile](path, nil)
}

func loadFile[T any, P interface {
	*T
	validate() error
}](path string, flags Flags) (*T, error) {
	target := new(T)
	if err := DecodeFile(path, target); err != nil {
		return nil, err
	}
	// A profile is also loaded by programs that use the SDK, whose environment is their own.
	if _, isProfile := any(target).(*Profile); !isProfile {
		if err := CheckEnvironment(); err != nil {
			return nil, err
		}
	}
	if err := applyOverrides(target, flags); err != nil {
		return nil, err
	}
	if err := errors.Join(checkRanges(target), P(target).validate()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return target, nil
}

// DecodeFile strictly decodes the TOML file at path into the struct that target points to, and
// makes the fields tagged kind:"path" absolute. It applies no overrides and no validation.
func DecodeFile(path string, target any) error {
	if err := fileio.CheckLocalPath("the path of the TOML file", path); err != nil {
		return err
	}
	content, err := fileio.ReadFile(path, MaxFileSize)
	if err != nil {
		return err
	}
	if fileio.HasKeyContent(strings.ReplaceAll(string(content), `\"`, `"`)) {
		return fmt.Errorf("%s %w; a setting takes that file's path", path, fileio.ErrKeyContent)
	}
	if err := decodeStrictly(content, target); err != nil {
		return fmt.Errorf("%s is not a valid %s file: %w", path, strings.ToLower(reflect.TypeOf(target).Elem().Name()), err)
	}
	if err := checkPaths(target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	resolvePaths(target, directory)
	return nil
}

func decodeStrictly(content []byte, target any) error {
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	if err := checkSchema(content, reflect.TypeOf(target)); err != nil {
		return err
	}
	err := toml.Unmarshal(content, target)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}

// EncodeResolved returns the TOML form of the loaded file that target points to. It first makes the relative paths of
// flags and environment variables absolute in target, so the result is valid in any directory.
func EncodeResolved(target any) ([]byte, error) {
	directory, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	resolvePaths(target, directory)
	return toml.Marshal(target)
}

// WriteFile writes value, one of this package's file types, to path as TOML. After a nil return the
// file survives a power loss.
func WriteFile(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return fileio.ReplaceFile(path, content, 0o644)
}
