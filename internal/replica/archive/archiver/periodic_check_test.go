package archiver_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func flipLastBit(path string) error {
	content := protocoltest.Require(os.ReadFile(path))
	content[len(content)-1] ^= 1
	return os.WriteFile(path, content, 0o600)
}

func TestFollowingArchiveFindsDamageWithoutARecord(t *testing.T) {
	for name, damageFiles := range map[string]func(first, last string) error{
		"a changed last file":    func(_, last string) error { return flipLastBit(last) },
		"a changed earlier file": func(first, _ string) error { return flipLastBit(first) },
		"a deleted earlier file": func(first, _ string) error { return os.Remove(first) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, path, result := newReplicas(), t.TempDir(), make(chan error, 1)
				files, progress := r.openFiles(path), new(archive.CheckProgress)
				writer := protocoltest.Require(files.OpenWriter(t.Context())).(*archive.DirectoryWriter)
				defer writer.Close()
				writer.FileSize = 1
				followed := protocoltest.Require(writer.ResumeArchive(t.Context(),
					protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), r.Genesis, nil))))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute+12*time.Second)
				defer cancel()
				go func() {
					result <- archiver.New(archiver.Options{Replicas: r, Genesis: r.Genesis, Archive: followed,
						Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
						CheckStorage: func(ctx context.Context, view *ledger.View) error {
							return files.CheckPages(ctx, view, progress)
						}}).FollowLedger(ctx)
				}()
				time.Sleep(30 * time.Second)
				r.issueKey("second file")
				time.Sleep(30 * time.Second)
				synctest.Wait()
				paths := protocoltest.Require(filepath.Glob(filepath.Join(path, "pages-*")))
				if len(paths) != 2 || len(result) > 0 {
					t.Fatalf("the intact archive has %d files and %d results, expected 2 and 0", len(paths), len(result))
				}
				protocoltest.Require(0, damageFiles(paths[0], paths[1]))
				if err := <-result; !errors.Is(err, archive.ErrDamaged) {
					t.Errorf("FollowLedger returned %v, expected ErrDamaged within 12 s", err)
				}
			})
		})
	}
}

// issueKey is IssueKey beside a running archiver.
func (r *replicas) issueKey(vaultID string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.IssueKey(vaultID, group.Ed25519)
}
