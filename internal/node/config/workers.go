package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	delegationSuffix      = ".json"
	maxDelegationFileSize = 4096
)

// GetWorkerDirectory returns the default of Referee.WorkerDirectory for the file at configPath.
func GetWorkerDirectory(configPath, replicaName string) string {
	return filepath.Join(filepath.Dir(configPath), replicaName+".workers")
}

// GetDelegationPath returns the path of the delegation file for the worker with name.
func GetDelegationPath(directory, name string) string {
	return filepath.Join(directory, name+delegationSuffix)
}

// WriteDelegation creates the delegation file for the worker with name.
func WriteDelegation(directory, name string, delegation protocol.Delegation) error {
	content, err := json.MarshalIndent(delegation, "", "  ")
	if err == nil {
		err = fileio.CreateDirectory(directory, 0o700)
	}
	if err != nil {
		return err
	}
	return fileio.CreateFile(GetDelegationPath(directory, name), append(content, '\n'), 0o644)
}

// ReadDelegations returns the readable delegations in directory by the workers' names, and the errors of the others.
// A missing directory holds none.
func ReadDelegations(directory string) (map[string]protocol.Delegation, error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	delegations := make(map[string]protocol.Delegation)
	for _, entry := range entries {
		name, hasSuffix := strings.CutSuffix(entry.Name(), delegationSuffix)
		if !hasSuffix || strings.HasPrefix(name, ".") {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		delegation, readErr := readDelegation(path)
		if readErr == nil && len(delegations) == protocol.MaxWorkerCount {
			readErr = fmt.Errorf("a replica has at most %d workers", protocol.MaxWorkerCount)
		}
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", path, readErr))
		} else {
			delegations[name] = delegation
		}
	}
	return delegations, err
}

func readDelegation(path string) (delegation protocol.Delegation, err error) {
	content, err := fileio.ReadFile(path, maxDelegationFileSize)
	if err == nil {
		err = json.Unmarshal(content, &delegation)
	}
	if err != nil {
		return delegation, err
	}
	return delegation, ValidateWorkerAddress("address", delegation.Address)
}

// ValidateWorkerAddress is ValidateAddress for an address that other machines dial.
func ValidateWorkerAddress(key, address string) error {
	if len(address) > protocol.MaxWorkerAddressSize || strings.HasPrefix(address, ":") {
		return fmt.Errorf("%s is %q: expected HOST:PORT with a host, of at most %d bytes", key, address,
			protocol.MaxWorkerAddressSize)
	}
	return ValidateAddress(key, address)
}
