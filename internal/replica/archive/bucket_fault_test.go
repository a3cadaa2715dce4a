package archive_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore/objectstoretest"
)

func TestObjectsThatAreNotListedYetAreNoDamage(t *testing.T) {
	t.Parallel()
	t.Run("plain names", func(t *testing.T) { testUnlistedObjects(t, protocol.Version6) })
	t.Run("unique names", func(t *testing.T) { testUnlistedObjects(t, protocol.Version7) })
}

func testUnlistedObjects(t *testing.T, version protocol.Version) {
	f, server, replayed := newFixture(), objectstoretest.StartServer(t), kvtest.NewMemory()
	bucket, progress := openBucket(f, server, time.Minute), new(archive.CheckProgress)
	bucket.ProtocolVersion = version
	requireNoError(t, extendArchive(t, f, bucket, replayed))
	for name, keyPattern := range map[string]string{"a middle page": `pages-0*3`, "the first page": `pages-0*1`,
		"the latest pages": `pages-0*([3-9]|[1-9]\d)`, "everything": `[^<]*`} {
		row := regexp.MustCompile(`<Contents><Key>archive/` + keyPattern + `(-[^<]*)?</Key>.*?</Contents>`)
		var omittedCount atomic.Int32
		server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if !request.URL.Query().Has("list-type") {
				forward.ServeHTTP(response, request)
				return
			}
			listing := httptest.NewRecorder()
			forward.ServeHTTP(listing, request)
			omittedCount.Add(int32(len(row.FindAll(listing.Body.Bytes(), -1))))
			_, _ = response.Write(row.ReplaceAll(listing.Body.Bytes(), nil))
		})
		f.IssueKey(name, group.Ed25519)
		err := errors.Join(extendArchive(t, f, bucket, replayed), bucket.CheckPages(t.Context(), f.GetView(), progress))
		size, restoreErr := restoreArchive(t, f, bucket)
		if err = errors.Join(err, restoreErr); err != nil || size != f.GetView().Size || omittedCount.Load() == 0 {
			t.Errorf("without %s in %d listings, %d of %d entries restore with error %v", name, omittedCount.Load(), size,
				f.GetView().Size, err)
		}
	}
	bucket.Location = protocoltest.Require(archive.OpenLocation("s3://"+objectstoretest.BucketName+"/a//b",
		server.NewOptions(time.Minute)))
	if _, err := bucket.OpenWriter(t.Context()); err == nil || !strings.Contains(err.Error(), "use s3://backups/a/b") {
		t.Errorf("a new archive under a prefix with an empty segment has the error %v", err)
	}
}

func TestNoObjectGetsManyVersionsAndTruncationIsStillFound(t *testing.T) {
	t.Parallel()
	const maxVersionCount = 8
	f, server, replayed := newFixture(), objectstoretest.StartServer(t), kvtest.NewMemory()
	for index := range 2 * maxVersionCount {
		f.IssueKey(fmt.Sprint(index), group.Ed25519)
	}
	var mutex sync.Mutex
	versionCounts := make(map[string]int)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPut {
			mutex.Lock()
			defer mutex.Unlock()
			name := path.Base(request.URL.Path)
			if versionCounts[name]++; versionCounts[name] == maxVersionCount+1 {
				t.Errorf("%s has more than %d versions", name, maxVersionCount)
			}
		}
		forward.ServeHTTP(response, request)
	})
	bucket := openBucket(f, server, time.Minute)
	for range maxVersionCount + 1 { // All but the first are restarts on an idle ledger.
		requireNoError(t, extendArchive(t, f, bucket, replayed))
	}
	copied, lastName := server.DownloadObjects("archive/"), fmt.Sprintf("pages-%020d", f.GetView().Size-1)
	server.DeleteObject("archive/" + lastName)
	requireNoError(t, os.Remove(filepath.Join(copied, lastName)))
	for _, files := range []archive.Files{bucket, openDirectory(f, copied)} {
		if size, err := restoreArchive(t, f, files); !errors.Is(err, archive.ErrDamaged) || size != f.GetView().Size-1 {
			t.Errorf("without its last page, %d entries restore from %s with error %v", size, files.Location, err)
		}
	}
}
