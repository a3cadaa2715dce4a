package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// AddOperators adds operators, whose key files are NAME.key.json, to the bundle in directory, which it creates if
// necessary. The genesis and the settings come from the configuration at templatePath. An existing configuration is
// kept. Each new operator gets the first telemetry port, from that of the template on, that the bundle does not use.
func AddOperators(directory string, names []string, templatePath string) error {
	var template config.Operator
	if err := config.DecodeFile(templatePath, &template); err != nil {
		return err
	}
	if err := installGenesis(directory, template.Genesis); err != nil {
		return fmt.Errorf("genesis of %s: %w", templatePath, err)
	}
	isAddressUsed, err := readTelemetryAddresses(directory)
	if err != nil {
		return err
	}
	address := template.Telemetry.Listen
	for _, name := range names {
		path := filepath.Join(directory, RoleOperator.getDirectoryName(), name, configFileName)
		if _, err := os.Stat(path); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		settings := template
		settings.Name, settings.DataDirectory = name, dataDirectoryName
		settings.Genesis = filepath.Join("..", "..", GenesisFileName)
		settings.KeyFile = filepath.Join("..", "..", name+".key.json")
		if template.Name != "" && template.Name != name { // The listener belongs to the operator that the template names.
			settings.Telemetry = config.Telemetry{}
		} else if address != "" {
			if address, err = findUnusedAddress(address, isAddressUsed); err != nil {
				return fmt.Errorf("telemetry.listen of %s: %w", templatePath, err)
			}
			settings.Telemetry.Listen, isAddressUsed[address] = address, true
		}
		if err := fileio.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := config.WriteFile(path, settings); err != nil {
			return err
		}
	}
	return nil
}

// readTelemetryAddresses returns the set of listeners in the bundle's configurations.
func readTelemetryAddresses(directory string) (map[string]bool, error) {
	addresses := make(map[string]bool)
	for _, role := range allRoles {
		paths, err := fs.Glob(os.DirFS(directory), role.getDirectoryName()+"/*/"+configFileName)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			node, err := readNode(role, filepath.Dir(filepath.Join(directory, path)))
			if err != nil {
				return nil, err
			}
			addresses[node.TelemetryAddress] = true
		}
	}
	return addresses, nil
}

// findUnusedAddress returns the first unused address with the host of start, and at least its port.
func findUnusedAddress(start string, isUsed map[string]bool) (string, error) {
	host, portText, err := net.SplitHostPort(start)
	if err != nil {
		return "", err
	}
	port, err := strconv.Atoi(portText)
	if err != nil {
		return "", err
	}
	for ; port <= math.MaxUint16; port++ {
		if address := net.JoinHostPort(host, strconv.Itoa(port)); !isUsed[address] {
			return address, nil
		}
	}
	return "", fmt.Errorf("no port from %s to %d is unused", portText, math.MaxUint16)
}

func installGenesis(directory, sourcePath string) error {
	genesis, err := config.LoadGenesis(sourcePath)
	if err != nil {
		return err
	}
	if !ContainsCluster(directory) {
		return writeJSON(genesis, GenesisFileName, directory)
	}
	installed, err := config.LoadGenesis(filepath.Join(directory, GenesisFileName))
	if err == nil && installed.ComputeDigest() != genesis.ComputeDigest() {
		return fmt.Errorf("%s already holds another genesis", directory)
	}
	return err
}

// GetOperatorDataDirectory returns the data directory that AddOperators configures for name in the bundle at directory.
func GetOperatorDataDirectory(directory, name string) string {
	return filepath.Join(directory, RoleOperator.getDirectoryName(), name, dataDirectoryName)
}
