package archive_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore/objectstoretest"
)

func openSelectedBucket(f *ledgertest.Fixture, server *objectstoretest.Server, prefix string) archive.Files {
	files := openBucket(f, server, time.Minute)
	files.Location = protocoltest.Require(archive.OpenLocation("s3://"+objectstoretest.BucketName+"/"+prefix,
		server.NewOptions(time.Minute)))
	files.ProtocolVersion = protocol.Version7
	return files
}

func resumeArchive(t *testing.T, files archive.Files, replayed kv.Store) *archive.Archive {
	writer := protocoltest.Require(files.OpenWriter(t.Context()))
	return protocoltest.Require(writer.ResumeArchive(t.Context(),
		protocoltest.Require(ledger.NewRebuilder(replayed, files.Genesis, nil))))
}

// appendEntries stores the next entryCount entries of the fixture as one page.
func appendEntries(f *ledgertest.Fixture, extended *archive.Archive, entryCount uint64) error {
	page := protocoltest.Require(archive.ReadPage(certifyLedger(f), extended.GetSize(), archive.MaxPageSize))
	page.Entries = page.Entries[:entryCount]
	page.Proof = protocoltest.Require(certifyLedger(f).ProveConsistency(page.GetEnd()))
	return errors.Join(extended.AppendPage(protocoltest.Require(extended.VerifyPage(page))), extended.WaitForReplay())
}

func issueKeys(f *ledgertest.Fixture, prefix string, count int) {
	for index := range count {
		f.IssueKey(fmt.Sprint(prefix, index), group.Ed25519)
	}
}

func requireRestoredSize(t *testing.T, f *ledgertest.Fixture, files archive.Files, expectedSize uint64) {
	t.Helper()
	if size, err := restoreArchive(t, f, files); size != expectedSize || err != nil {
		t.Fatalf("%d entries restore from %s with error %v, expected %d", size, files.Location, err, expectedSize)
	}
}

// requireContinuation extends the archive to the end of the fixture, checks it, and restores it.
func requireContinuation(t *testing.T, f *ledgertest.Fixture, files archive.Files, replayed kv.Store) {
	t.Helper()
	requireNoError(t, extendArchive(t, f, files, replayed))
	for index := range f.GetView().Size {
		progress := new(archive.CheckProgress)
		if index%3 == 0 { // The check of the recent pages starts at progress.Size, and the other at progress.NextIndex.
			requireNoError(t, files.CheckPages(t.Context(), f.GetView(), progress))
			progress.Size, progress.NextIndex = index, index/2
			requireNoError(t, files.CheckPages(t.Context(), f.GetView(), progress))
		}
	}
	requireRestoredSize(t, f, files, f.GetView().Size)
}

func TestServerThatRefusesConditionalWritesTakesABackupAfterTheSelection(t *testing.T) {
	t.Parallel()
	f, server, replayed := newFixture(), objectstoretest.StartServer(t), kvtest.NewMemory()
	bucket := openBucket(f, server, time.Minute)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version7}))
	requireNoError(t, extendArchive(t, f, bucket, replayed))
	names := protocoltest.Require(filepath.Glob(filepath.Join(server.DownloadObjects("archive/"), "pages-*")))
	if expected := fmt.Sprintf("pages-%020d", f.GetView().Size-1); filepath.Base(names[len(names)-1]) != expected {
		t.Errorf("the files up to the selection are %v, expected plain names up to %s", names, expected)
	}
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Header.Get("If-None-Match") != "" {
			response.WriteHeader(http.StatusNotImplemented)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	f.CommitBody(f.SignAction(record.NewChangeAuthority(f.GetView().GetAuthority())))
	requireContinuation(t, f, bucket, replayed)
	requireContinuation(t, f, openSelectedBucket(f, server, "new"), kvtest.NewMemory())
}

func TestLateUploadLosesNoEntry(t *testing.T) {
	t.Parallel()
	server := objectstoretest.StartServer(t)
	for name, test := range map[string]struct {
		lateCount uint64
		isFork    bool
	}{"shorter": {1, false}, "equal": {2, false}, "longer": {3, false}, "longest": {7, false},
		"shorter-fork": {1, true}, "equal-fork": {2, true}, "longest-fork": {7, true}} {
		f, lateLedger, replayed := newFixture(), newFixture(), kvtest.NewMemory()
		bucket, lateBucket := openSelectedBucket(f, server, name), openSelectedBucket(f, server, name+"-late")
		commonSize := f.GetView().Size
		extended, late := resumeArchive(t, bucket, replayed), resumeArchive(t, lateBucket, kvtest.NewMemory())
		requireNoError(t, errors.Join(appendEntries(f, extended, commonSize-1), appendEntries(f, late, commonSize-1)))
		expectedSize := commonSize + 5
		if issueKeys(f, "vault", 4); test.isFork {
			issueKeys(lateLedger, "lost", 4)
		} else {
			lateLedger, expectedSize = f, max(expectedSize, commonSize+test.lateCount)
		}
		requireNoError(t, errors.Join(appendEntries(f, extended, 2), appendEntries(f, extended, 3),
			appendEntries(lateLedger, late, test.lateCount)))
		server.UploadFiles(name+"/", protocoltest.Require(filepath.Glob(filepath.Join(
			server.DownloadObjects(name+"-late/"), fmt.Sprintf("pages-%020d*", commonSize))))[0])
		requireRestoredSize(t, f, bucket, expectedSize)
		copied := openDirectory(f, server.DownloadObjects(name+"/"))
		requireContinuation(t, f, bucket, replayed)
		requireContinuation(t, f, copied, kvtest.NewMemory())
	}
}

func TestSecondWriterLosesNoEntry(t *testing.T) {
	t.Parallel()
	f, server := newFixture(), objectstoretest.StartServer(t)
	issueKeys(f, "vault", 6)
	// Each writer stores pages with these numbers of entries, and the second one's heads replace the first one's.
	for index, entryCounts := range [][2][]uint64{{{9}, {2, 2}}, {{2, 2}, {9}}, {{3, 3, 3, 3}, {2, 2, 4}},
		{{1, 9, 2}, {1, 2, 2}}, {{4, 4}, {5, 5}}} {
		prefix := fmt.Sprint("archive-", index)
		bucket, stores := openSelectedBucket(f, server, prefix), [2]kv.Store{kvtest.NewMemory(), kvtest.NewMemory()}
		writers := [2]*archive.Archive{resumeArchive(t, bucket, stores[0]), resumeArchive(t, bucket, stores[1])}
		server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if request.Header.Get("If-None-Match") != "" { // To ignore the condition, which the signature covers.
				server.DeleteObject(strings.TrimPrefix(request.URL.Path, "/"+objectstoretest.BucketName+"/"))
			}
			if request.URL.Query().Has("list-type") {
				fmt.Fprint(response, "<ListBucketResult></ListBucketResult>") // So the writers miss each other.
			} else {
				forward.ServeHTTP(response, request)
			}
		})
		for writerIndex, writer := range writers {
			for _, entryCount := range entryCounts[writerIndex] {
				requireNoError(t, appendEntries(f, writer, entryCount))
			}
		}
		server.SetInterceptor(nil)
		requireRestoredSize(t, f, bucket, max(writers[0].GetSize(), writers[1].GetSize()))
		for _, writer := range writers {
			requireNoError(t, bucket.CheckPages(t.Context(), writer.GetView(), new(archive.CheckProgress)))
		}
		requireContinuation(t, f, bucket, stores[index%2])
		if err := appendEntries(f, writers[1-index%2], 1); err == nil || !strings.Contains(err.Error(), "another process") {
			t.Errorf("the writer that is behind has the error %v", err)
		}
	}
}

func TestEachMissingOrChangedUniqueFileIsDamage(t *testing.T) {
	t.Parallel()
	f, server := newFixture(), objectstoretest.StartServer(t)
	requireNoError(t, extendArchive(t, f, openSelectedBucket(f, server, "archive"), kvtest.NewMemory()))
	directory := server.DownloadObjects("archive/")
	for index, path := range protocoltest.Require(filepath.Glob(filepath.Join(directory, "pages-*-*-*"))) {
		content := protocoltest.Require(os.ReadFile(path))
		for _, damage := range []func() error{func() error { return editFile(path, flipLastByte) },
			func() error { return os.Remove(path) }} {
			requireNoError(t, damage())
			if size, err := restoreDirectory(t, f, directory); !errors.Is(err, archive.ErrDamaged) || size != uint64(index+1) {
				t.Errorf("after damage to page %d, %d entries restore with error %v", index, size, err)
			}
		}
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	requireRestoredSize(t, f, openDirectory(f, directory), f.GetView().Size)
}
