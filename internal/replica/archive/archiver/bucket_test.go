package archiver_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// reportRecorder holds the size that the archive has last reported on each link.
type reportRecorder struct {
	*replicas
	sizes [protocol.RefereeCount]atomic.Uint64
}

func (r *reportRecorder) ReadArchivePage(
	ctx context.Context, linkIndex int, request *keyforgev1.ReadArchivePageRequest,
) (*keyforgev1.ReadArchivePageResponse, error) {
	if request.GetFollow() {
		r.sizes[linkIndex].Store(request.GetPin().GetSize())
	}
	return r.replicas.ReadArchivePage(ctx, linkIndex, request)
}

func TestEveryReplicaLearnsTheSizeOfABucketWithinOneInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &reportRecorder{replicas: newReplicas()}
		extender := archiver.New(archiver.Options{Replicas: r, Genesis: r.Genesis, Archive: r.memory.Archive, IsBucket: true,
			CheckStorage: func(context.Context, *ledger.View) error { return nil }, Logger: slog.New(slog.DiscardHandler)})
		go func() { _ = extender.FollowLedger(t.Context()) }()
		time.Sleep(time.Second)
		const intervalCount = 10
		for index := range intervalCount {
			r.issueKey(fmt.Sprint(index))
			time.Sleep(protocol.ArchivePollInterval)
			for linkIndex := range r.sizes {
				if size := r.sizes[linkIndex].Load(); size != r.GetView().Size {
					t.Errorf("after interval %d, link %d knows %d of %d entries", index, linkIndex, size, r.GetView().Size)
				}
			}
		}
	})
}

func TestAlertAllowsTwoPollIntervals(t *testing.T) {
	rules := protocoltest.Require(os.ReadFile("../../../../deploy/prometheus/alerts.yml"))
	expected := fmt.Sprintf("keyforge_archive_lag_seconds)) > %.0f\n", (2 * protocol.ArchivePollInterval).Seconds())
	if !strings.Contains(string(rules), expected) {
		t.Errorf("alerts.yml lacks %q", expected)
	}
}

// uploadRecorder delays each page by its transmission time.
type uploadRecorder struct {
	bytesPerSecond int
	pageSizes      []int
}

func (w *uploadRecorder) WritePage(page *archive.Page) error {
	size := len(wire.Encode(page))
	w.pageSizes = append(w.pageSizes, size)
	time.Sleep(time.Duration(size) * time.Second / time.Duration(w.bytesPerSecond))
	return nil
}

func TestPagesOfABucketGrowOnlyOnAFastUplink(t *testing.T) {
	const smallPageSize = 300 << 10
	r := newReplicas()
	for index := range 700 {
		r.issueKey(fmt.Sprint(index))
	}
	for bytesPerSecond, expectsGrowth := range map[int]bool{80_000: false, 10_000_000: true} {
		synctest.Test(t, func(t *testing.T) {
			writer := &uploadRecorder{bytesPerSecond: bytesPerSecond}
			copied := archive.NewUnreplayed(r.Genesis, writer)
			err := archiver.New(archiver.Options{Replicas: r, Genesis: r.Genesis, Archive: copied, IsBucket: true,
				Timeout: time.Minute}).CatchUp(t.Context())
			if sizes := writer.pageSizes; err != nil || copied.GetSize() != r.GetView().Size || sizes[0] > smallPageSize ||
				sizes[1] > smallPageSize != expectsGrowth {
				t.Errorf("at %d bytes per second, the pages have %v bytes, with error %v", bytesPerSecond, sizes, err)
			}
		})
	}
}
