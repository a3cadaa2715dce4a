package archive_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore/objectstoretest"
)

// downloadPlainFiles returns the part of an archive that release 0.5.0 reads.
func downloadPlainFiles(f *ledgertest.Fixture, server *objectstoretest.Server, prefix string) archive.Files {
	directory := server.DownloadObjects(prefix + "/")
	for _, pattern := range []string{"heads-*", "pages-*-*"} {
		for _, path := range protocoltest.Require(filepath.Glob(filepath.Join(directory, pattern))) {
			protocoltest.Require(0, os.Remove(path))
		}
	}
	return openDirectory(f, directory)
}

func TestServerThatRefusesConditionalWritesTakesABackup(t *testing.T) {
	t.Parallel()
	f, server := newFixture(), objectstoretest.StartServer(t)
	var refusalCount atomic.Int32
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Header.Get("If-None-Match") != "" {
			refusalCount.Add(1)
			response.WriteHeader(http.StatusNotImplemented)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	requireContinuation(t, f, openBucket(f, server, time.Minute), kvtest.NewMemory())
	requireRestoredSize(t, f, downloadPlainFiles(f, server, "archive"), f.GetView().Size)
	previousCount := refusalCount.Swap(0)
	requireContinuation(t, f, openSelectedBucket(f, server, "new"), kvtest.NewMemory())
	if previousCount == 0 || refusalCount.Load() > 0 {
		t.Errorf("%d writes before the selection and %d after it are conditional, expected some and none", previousCount,
			refusalCount.Load())
	}
}

func TestPlainCopiesStayCompleteAfterAnInterruptedWrite(t *testing.T) {
	t.Parallel()
	f, server := newFixture(), objectstoretest.StartServer(t)
	issueKeys(f, "vault", 4)
	// The interrupted page has 4 entries. A second writer, which has started before it, then stores otherCount entries.
	for index, test := range []struct {
		refusedPattern string
		otherCount     uint64
	}{{`pages-\d+$`, 0}, {`heads-`, 0}, {`pages-\d+$`, 2}, {`pages-\d+$`, 4}, {`pages-\d+$`, 6}} {
		prefix := fmt.Sprint("archive-", index)
		bucket, replayed := openSelectedBucket(f, server, prefix), kvtest.NewMemory()
		bucket.ProtocolVersion = protocol.Version6
		interrupted := resumeArchive(t, bucket, replayed)
		requireNoError(t, appendEntries(f, interrupted, 3))
		other, refused := resumeArchive(t, bucket, kvtest.NewMemory()), regexp.MustCompile(test.refusedPattern)
		server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if request.Method == http.MethodPut && refused.MatchString(request.URL.Path) {
				response.WriteHeader(http.StatusBadRequest)
			} else {
				forward.ServeHTTP(response, request)
			}
		})
		if err := appendEntries(f, interrupted, 4); err == nil {
			t.Fatalf("no write matches %s", refused)
		}
		server.SetInterceptor(nil)
		requireNoError(t, appendEntries(f, other, test.otherCount))
		requireContinuation(t, f, bucket, replayed)
		requireRestoredSize(t, f, downloadPlainFiles(f, server, prefix), f.GetView().Size)
	}
}
