package operator

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestTwoReplicasNoticesRestrictExportsAcrossARestart(t *testing.T) {
	for noticeCount, expectedLog := range map[int]string{1: "exported a share", 2: "refused to export a share"} {
		f := newFixture(t)
		p := f.startProcess(kvtest.NewMemory())
		key := f.issueKeys(1)[0]
		for replica := range noticeCount {
			f.sendFromReplica(replica, new(message.EnrollmentNotice))
		}
		f.loop.Advance(time.Minute)

		var output strings.Builder
		p = f.startProcess(p.crashProcess(0), func(o *Options) { o.Logger = slog.New(slog.NewTextHandler(&output, nil)) })
		var err error
		p.ExportAuthorizedShare(key.record.PublicKey, nil, func(_ *Share, cause error) { err = cause })
		f.loop.Advance(2 * fetchTimeout) // The fixture's replicas ignore an ExportQuery.
		if errors.Is(err, control.ErrUnavailable) != (noticeCount == 2) || !strings.Contains(output.String(), expectedLog) {
			t.Errorf("after %d notices the error is %v and the log %q, expected %q", noticeCount, err, &output, expectedLog)
		}
	}
}

// An operator with a new disk receives the first notice together with the key's record.
func TestNoticeDuringTheLookupRestrictsTheExport(t *testing.T) {
	f := newFixture(t)
	key := f.issueKeys(1)[0]
	p := f.startProcess(kvtest.NewMemory())
	var err error
	p.ExportAuthorizedShare(key.record.PublicKey, nil, func(_ *Share, cause error) { err = cause })
	f.sendFromReplica(0, new(message.EnrollmentNotice))
	f.loop.Advance(2 * fetchTimeout)
	if !errors.Is(err, control.ErrUnavailable) {
		t.Errorf("the error is %v, expected ErrUnavailable", err)
	}
}
