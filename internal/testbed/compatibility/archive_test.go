//go:build linux

package compatibility

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
)

// archivePath holds a stopped cluster that the released build wrote, with 13 operators and committees
// of 7 with threshold 5. Its secret keys exist only for these tests. TestWriteArchive is its history.
const archivePath = "../../../vectors/v2/cluster.zip.zst"

// Files in the archive. It also has exports/KIND/NAME, with the released checker's report in reports/KIND/NAME.
const (
	tenantProfileName  = "clients/tenant-1.toml"
	checkpointName     = "clients/admin.checkpoint"
	keysName           = "keys.jsonl"
	verdictsName       = "verdicts.jsonl"
	sharesName         = "shares.json"
	refereeBackupName  = "referee.backup"
	operatorBackupName = "operator.age" // of absentOperator
	passphraseName     = "passphrase.txt"
	proposalName       = "proposal.json" // adds proposedTenant; signed, and not submitted
	proposedTenant     = "proposed"
	revokedTenant      = "revoked"
)

// Operators with a role in the archive's history.
const (
	invalidShareDealer = "operator-01"
	falseAccuser       = "operator-10"
	retiredOperator    = "operator-02"
	// poisoningDealer dealt invalid shares to absentOperator, which has not run since. Those shares
	// exist only in unreleased recovery data, and the dealer is not ejected yet.
	poisoningDealer = "operator-03"
	absentOperator  = "operator-04"
)

// cheaters is in the order of their verdicts.
var cheaters = []string{invalidShareDealer, falseAccuser, poisoningDealer}

var curves = []string{"ed25519", "secp256k1"}

func extractArchive(directory string) error { return extractArchiveFile(archivePath, directory) }

func extractArchiveFile(path, directory string) error {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return err
	}
	defer decoder.Close()
	content, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return err
	}
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	return copyPrivateFiles(directory, archive)
}

// copyPrivateFiles restricts the permissions, because daemons refuse key files that other users can read.
func copyPrivateFiles(directory string, source fs.FS) error {
	if err := os.CopyFS(directory, source); err != nil {
		return err
	}
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, 0o700))
	})
}

func isAbsentOperator(name string) bool { return name == absentOperator }
