package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// BundlesDirectoryName is the directory, in the output of WriteBundles, with one bundle per machine.
const BundlesDirectoryName = "machines"

// WriteBundles creates outputDirectory with the genesis, one bundle per machine and one profile per
// client. approvals must come from a quorum of administrators. If signers are a quorum too, they sign the genesis.
// After an error nothing is left.
func (t *Topology) WriteBundles(outputDirectory string, approvals []*Proposal, signers ...signature.Signer) error {
	if len(approvals) < int(t.AdministratorQuorum) {
		return fmt.Errorf(
			"%s approved the pool and the quorum is %d: pass --administrator-key or --approval for each",
			protocol.FormatCount(len(approvals), "administrator", "administrators"), t.AdministratorQuorum)
	}
	d := t.planDeployment(approvals[0].ClusterID, filepath.Join(outputDirectory, BundlesDirectoryName))
	if err := applyApprovals(d.genesis, approvals); err != nil {
		return err
	}
	if err := d.signGenesis(signers...); err != nil {
		return err
	}
	parent := filepath.Dir(filepath.Clean(outputDirectory))
	if err := fileio.CreateDirectory(parent, 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(outputDirectory, 0o700); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists: a new cluster needs a new output directory", outputDirectory)
	} else if err != nil {
		return err
	}
	err := errors.Join(fileio.InheritOwner(outputDirectory), fileio.SyncDirectory(parent))
	if err == nil {
		err = t.writeOutput(d, outputDirectory)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(outputDirectory))
	}
	return nil
}

func (t *Topology) writeOutput(d *deployment, outputDirectory string) error {
	clientsDirectory := filepath.Join(outputDirectory, clientsDirectoryName)
	if err := errors.Join(d.writeNodes(), fileio.CreateDirectory(clientsDirectory, 0o700)); err != nil {
		return err
	}
	for _, client := range slices.Concat(t.Administrators, t.Tenants) {
		if err := d.writeProfile(filepath.Join(clientsDirectory, client.Name+".toml"), GenesisFileName, ".",
			client.Name); err != nil {
			return err
		}
	}
	directories := []string{outputDirectory, clientsDirectory}
	for _, machine := range t.Machines {
		directories = append(directories, filepath.Join(outputDirectory, BundlesDirectoryName, machine.Name))
	}
	return errors.Join(d.writeRefereeRoots(clientsDirectory), writeJSON(d.genesis, GenesisFileName, directories...))
}
