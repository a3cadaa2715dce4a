package cluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ReadUnsignedGenesis reads a genesis that needs signatures, and verifies none.
func ReadUnsignedGenesis(path string) (*protocol.Genesis, error) {
	genesis := new(protocol.Genesis)
	if err := readJSON(path, "a genesis", genesis); err != nil {
		return nil, err
	}
	return genesis, genesis.Validate()
}

// CompleteGenesis adds the signatures at signaturePaths to every copy of the genesis in the output of WriteBundles.
func CompleteGenesis(outputDirectory string, signaturePaths []string) error {
	genesis, genesisErr := ReadUnsignedGenesis(filepath.Join(outputDirectory, GenesisFileName))
	bundles, bundlesErr := os.ReadDir(filepath.Join(outputDirectory, BundlesDirectoryName))
	if err := cmp.Or(genesisErr, bundlesErr); err != nil {
		return err
	}
	genesis.Approvals = make([]protocol.Approval, len(signaturePaths))
	for index, path := range signaturePaths {
		if err := readJSON(path, `the output of "keyforge genesis sign"`, &genesis.Approvals[index]); err != nil {
			return err
		}
	}
	slices.SortFunc(genesis.Approvals, func(a, b protocol.Approval) int { return cmp.Compare(a.Signer, b.Signer) })
	if err := genesis.GetAuthority().VerifyAdministratorQuorum(genesis.ComputeDigest(), genesis.Approvals); err != nil {
		return fmt.Errorf("the genesis in %s: %w", outputDirectory, err)
	}
	directories := []string{outputDirectory, filepath.Join(outputDirectory, clientsDirectoryName)}
	for _, bundle := range bundles {
		if bundle.IsDir() {
			directories = append(directories, filepath.Join(outputDirectory, BundlesDirectoryName, bundle.Name()))
		}
	}
	return writeJSON(genesis, GenesisFileName, directories...)
}
