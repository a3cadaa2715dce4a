package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestDelayStartsAtTheSecondReplicasNoticeAndSurvivesARestart(t *testing.T) {
	const certifiedStart = 7
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	sendNotices := func(replicas ...int) {
		for _, replica := range replicas {
			f.sendFromReplica(replica, &message.DelayNotice{DelayStarts: []record.Timestamp{9, 8, certifiedStart}})
			f.loop.Advance(time.Minute)
		}
	}
	sendNotices(0, 0)
	expected := record.NewTimestamp(p.options.WallClock().Add(networkDelay))
	sendNotices(1)
	p = f.startProcess(p.crashProcess(0))
	sendNotices(2, 3)
	if actual := p.readObservedDelayStart(certifiedStart); actual != expected {
		t.Errorf("the observed start is %s, expected %s", actual, expected)
	}
}
