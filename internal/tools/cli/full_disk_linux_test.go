package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestFailedWriteOfARestoreIsReportedAndLeavesNoFile(t *testing.T) {
	const argumentsVariable = "KEYFORGE_TEST_ARGUMENTS"
	if arguments := os.Getenv(argumentsVariable); arguments != "" {
		// Like a full disk, the limit fails a write after a part of it.
		protocoltest.Require(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 8 << 10, Max: 8 << 10}))
		os.Exit(Run(t.Context(), strings.Fields(arguments), os.Stdout, os.Stderr))
	}
	program, directory := protocoltest.Require(os.Executable()), t.TempDir()
	t.Chdir(t.TempDir())
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	for _, vaultID := range strings.Fields("a b c d e f g h i j k l m n o p") {
		f.IssueKey(vaultID, group.Ed25519)
	}
	backup := archivetest.EncodeLog(ledgertest.CertifyView(f.GetView(), record.CertificationQuorum))
	protocoltest.Require(0, os.WriteFile("backup", backup, 0o600))
	protocoltest.Require(0, os.WriteFile("genesis.json", protocoltest.EncodeGenesis(f.Genesis), 0o600))
	protocoltest.Require(0, config.WriteFile("referee.toml", config.Referee{
		Node:          config.Node{Name: "referee-1", Genesis: "genesis.json", KeyFile: "absent.json"},
		DataDirectory: directory, Listen: "127.0.0.1:1", APIListen: "127.0.0.1:2",
		Referees: []config.Peer{{Name: "referee-1", Address: "127.0.0.1:1"}},
	}))
	for _, arguments := range []string{"referee verify-backup backup --genesis genesis.json",
		"referee restore backup --config referee.toml"} {
		child := exec.CommandContext(t.Context(), program, "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), argumentsVariable+"="+arguments, "TMPDIR="+directory)
		output, err := child.CombinedOutput()
		if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), syscall.EFBIG.Error()) {
			t.Errorf("%q ended with %v, expected exit status 1 and the cause; output:\n%s", arguments, err, output)
		}
		if paths := protocoltest.Require(filepath.Glob(filepath.Join(directory, "*"))); paths != nil {
			t.Errorf("%q left %v", arguments, paths)
		}
		var repetition strings.Builder
		if status := Run(t.Context(), strings.Fields(arguments), &repetition, &repetition); status != 0 {
			t.Errorf("the repetition of %q exited with %d: %s", arguments, status, repetition.String())
		}
	}
}
