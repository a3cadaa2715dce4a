package archiver_test

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestProcessRecomputesAReplayThatIsDeletedWhileOpen(t *testing.T) {
	const pathVariable = "KEYFORGE_TEST_ARCHIVE"
	path := os.Getenv(pathVariable)
	if path == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), pathVariable+"="+filepath.Join(t.TempDir(), "archive"))
		if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "replay was deleted") {
			t.Fatalf("the process ended with error %v, expected success after a restart:\n%s", err, output)
		}
		return
	}
	r, replayDirectory := newReplicas(), path+".replay"
	directory := protocoltest.Require(archiver.OpenDirectory(t.Context(), r.openFiles(path), replayDirectory,
		slog.Default()))
	defer directory.Close()
	if view := directory.GetView(); view.Size > 1 { // The process has restarted, and has replayed the archive.
		protocoltest.Require(0, directory.CheckStorage(t.Context(), view))
		return
	}
	protocoltest.Require(0, os.RemoveAll(replayDirectory))
	for index := range 2000 {
		r.IssueKey(fmt.Sprint(index), group.Ed25519)
		log := ledgertest.CertifyView(r.GetView(), record.CertificationQuorum)
		page := protocoltest.Require(archive.ReadPage(log, directory.GetSize(), archive.MaxPageSize))
		protocoltest.Require(0, directory.AppendPage(protocoltest.Require(directory.VerifyPage(page))))
	}
	t.Fatal("the store has created no file since its deletion")
}
