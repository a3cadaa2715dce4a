package archiver_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// slowLink delays each response by its transmission time.
type slowLink struct {
	*replicas
	byteDuration time.Duration
	// ignoresPageBytes makes every page as large as the backlog, so only a longer timeout helps.
	ignoresPageBytes bool
	timeoutCount     int
}

func (l *slowLink) ReadArchivePage(
	ctx context.Context, linkIndex int, request *keyforgev1.ReadArchivePageRequest,
) (*keyforgev1.ReadArchivePageResponse, error) {
	if l.ignoresPageBytes {
		request = &keyforgev1.ReadArchivePageRequest{Pin: request.GetPin()}
	}
	response, err := l.replicas.ReadArchivePage(ctx, linkIndex, request)
	if !eventloop.SleepUnlessDone(ctx, time.Duration(len(response.GetPage()))*l.byteDuration) {
		l.timeoutCount++
		return nil, ctx.Err()
	}
	return response, err
}

func TestBacklogIsCopiedOverASlowLink(t *testing.T) {
	for name, test := range map[string]struct {
		ignoresPageBytes          bool
		transmissionTime, timeout time.Duration
	}{
		"with small pages":    {false, 7 * time.Second, 10 * time.Second},
		"with one large page": {true, 20 * time.Second, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newReplicas()
				for index := range 100 {
					r.issueKey(fmt.Sprint(index))
				}
				backlog := wire.Encode(protocoltest.Require(archive.ReadPage(
					ledgertest.CertifyView(r.GetView(), record.CertificationQuorum), 1, archive.MaxPageSize)))
				link := &slowLink{replicas: r, byteDuration: test.transmissionTime / time.Duration(len(backlog)),
					ignoresPageBytes: test.ignoresPageBytes}
				extender := archiver.New(archiver.Options{Replicas: link, Genesis: r.Genesis, Archive: r.memory.Archive,
					Timeout: test.timeout, Logger: slog.New(slog.DiscardHandler)})
				if err := extender.CatchUp(t.Context()); err != nil || link.timeoutCount == 0 {
					t.Fatalf("CatchUp of %d bytes returned %v after %d timeouts, expected success after at least one",
						len(backlog), err, link.timeoutCount)
				}
				r.requireCurrentArchive(t)
			})
		})
	}
}
