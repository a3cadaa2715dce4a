package archive_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore/objectstoretest"
)

func openBucket(f *ledgertest.Fixture, server *objectstoretest.Server, retryTimeout time.Duration) archive.Files {
	location := protocoltest.Require(archive.OpenLocation("s3://"+objectstoretest.BucketName+"/archive",
		server.NewOptions(retryTimeout)))
	return archive.Files{Location: location, Genesis: f.Genesis, Key: archivetest.Key}
}

func TestArchiveMovesBetweenADirectoryAndABucket(t *testing.T) {
	t.Parallel()
	f, server, replayed := newFixture(), objectstoretest.StartServer(t), kvtest.NewMemory()
	directory, _ := createDirectory(t, f)
	bucket := openBucket(f, server, time.Minute)
	server.UploadFiles("archive/", protocoltest.Require(filepath.Glob(filepath.Join(directory, "*")))...)
	for _, vaultID := range []string{"third", "fourth"} {
		f.IssueKey(vaultID, group.Ed25519)
		requireNoError(t, extendArchive(t, f, bucket, replayed))
	}
	for _, files := range []archive.Files{bucket, openDirectory(f, server.DownloadObjects("archive/"))} {
		if size, err := restoreArchive(t, f, files); err != nil || size != f.GetView().Size {
			t.Errorf("%d of %d entries restore from %s with error %v", size, f.GetView().Size, files.Location, err)
		}
	}
}

func TestOutageOfABucketIsNoDamageButAMissingObjectIs(t *testing.T) {
	t.Parallel()
	f, server := newFixture(), objectstoretest.StartServer(t)
	requireNoError(t, extendArchive(t, f, openBucket(f, server, time.Minute), kvtest.NewMemory()))
	paths := protocoltest.Require(filepath.Glob(filepath.Join(server.DownloadObjects("archive/"), "pages-*")))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.HasSuffix(request.URL.Path, filepath.Base(paths[3])) {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(response, request)
	})
	_, err := restoreArchive(t, f, openBucket(f, server, 200*time.Millisecond))
	if !errors.Is(err, objectstore.ErrUnavailable) || errors.Is(err, archive.ErrDamaged) {
		t.Errorf("the outage has the error %v, expected only ErrUnavailable", err)
	}
	server.SetInterceptor(nil)
	for _, index := range []int{len(paths) - 1, 3} {
		server.DeleteObject("archive/" + filepath.Base(paths[index]))
		if size, err := restoreArchive(t, f, openBucket(f, server, time.Minute)); !errors.Is(err, archive.ErrDamaged) ||
			size != uint64(index+1) {
			t.Errorf("without object %d, %d entries restore with error %v", index, size, err)
		}
	}
}

func TestCheckReadsNewPagesAndABoundedPartOfTheOthers(t *testing.T) {
	t.Parallel()
	const (
		maxReadCount  = 20 // The new pages, their predecessor, and 16 earlier ones.
		prefetchCount = 32
	)
	f, server, replayed := newFixture(), objectstoretest.StartServer(t), kvtest.NewMemory()
	for index := range 40 {
		f.IssueKey(fmt.Sprint(index), group.Ed25519)
	}
	bucket, progress := openBucket(f, server, time.Minute), new(archive.CheckProgress)
	requireNoError(t, errors.Join(extendArchive(t, f, bucket, replayed),
		bucket.CheckPages(t.Context(), f.GetView(), progress)))
	f.IssueKey("new", group.Ed25519)
	requireNoError(t, extendArchive(t, f, bucket, replayed))
	var readCount atomic.Int32
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.Contains(request.URL.Path, "pages-") {
			readCount.Add(1)
		}
		forward.ServeHTTP(response, request)
	})
	paths := protocoltest.Require(filepath.Glob(filepath.Join(server.DownloadObjects("archive/"), "pages-*")))
	// Without damage, a whole cycle stays within the bound. It reads 16 earlier pages per check.
	cycle, cycleLength := *progress, 0
	for ; cycleLength == 0 || cycle.NextIndex != 0 && cycleLength < len(paths); cycleLength++ {
		readCount.Store(0)
		requireNoError(t, bucket.CheckPages(t.Context(), f.GetView(), &cycle))
		if count := readCount.Load(); count > maxReadCount {
			t.Errorf("check %d of the intact archive read %d pages, expected at most %d", cycleLength, count, maxReadCount)
		}
	}
	if expected := (len(paths) + 15) / 16; cycleLength != expected {
		t.Errorf("a cycle over %d pages took %d checks, expected %d", len(paths), cycleLength, expected)
	}
	// The cyclic reading is past the first page, and reaches page 40 at the second check. A change of the listing makes
	// the check read the pages before the damage, and open at most prefetchCount from there on. One request confirms that
	// the first page is absent.
	for _, damage := range []struct {
		index, expectedCheckCount int
		maxReadCount              int32
		edit                      func([]byte) []byte
	}{
		{len(paths) - 1, 1, maxReadCount, nil}, {0, 1, 1, nil}, {5, 1, 5 + prefetchCount, nil},
		{40, 1, 40 + prefetchCount, nil}, {5, 1, 5 + prefetchCount, dropLastByte}, {40, 2, maxReadCount, flipLastByte},
	} {
		if int(damage.maxReadCount) >= len(paths)-1 {
			t.Fatalf("maxReadCount is %d, expected fewer than the %d remaining pages", damage.maxReadCount, len(paths)-1)
		}
		position, path := *progress, paths[damage.index]
		position.NextIndex = 17
		if server.DeleteObject("archive/" + filepath.Base(path)); damage.edit != nil {
			editedPath := filepath.Join(t.TempDir(), filepath.Base(path))
			requireNoError(t, os.WriteFile(editedPath, damage.edit(protocoltest.Require(os.ReadFile(path))), 0o600))
			server.UploadFiles("archive/", editedPath)
		}
		var err error
		checkCount := 0
		for ; err == nil && checkCount < 5; checkCount++ {
			readCount.Store(0)
			err = bucket.CheckPages(t.Context(), f.GetView(), &position)
			if readCount.Load() > damage.maxReadCount {
				t.Errorf("a check has read %d of %d pages after damage to page %d, expected at most %d", readCount.Load(),
					len(paths), damage.index, damage.maxReadCount)
			}
		}
		if !errors.Is(err, archive.ErrDamaged) || checkCount != damage.expectedCheckCount {
			t.Errorf("after damage to page %d, check %d has the error %v, expected ErrDamaged from check %d", damage.index,
				checkCount, err, damage.expectedCheckCount)
		}
		server.UploadFiles("archive/", path)
	}
}
