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

func TestDelayStartFollowsTheCorrectionOfAFastClock(t *testing.T) {
	const certifiedStart, delay = 7, 10 * time.Minute
	f, clockOffset := newFixture(t), time.Hour
	readTrueTime := func() time.Time { return time.Unix(1<<30, 0).Add(f.loop.Now()) }
	setOptions := func(options *Options) {
		options.EnrollmentDelay = delay
		options.WallClock = func() time.Time { return readTrueTime().Add(clockOffset) }
	}
	p := f.startProcess(kvtest.NewMemory(), setOptions)
	f.loop.Advance(time.Minute)
	for replica := range 2 {
		f.sendFromReplica(replica, &message.DelayNotice{DelayStarts: []record.Timestamp{certifiedStart}})
	}
	expected := readTrueTime().Add(networkDelay).Truncate(time.Millisecond)
	requireStart := func(maxLag time.Duration) {
		t.Helper()
		if lag := p.readObservedDelayStart(certifiedStart).ToTime().Sub(expected); lag < 0 || lag > maxLag {
			t.Fatalf("the observed start is %v after the notice, expected 0 to %v", lag, maxLag)
		}
	}
	f.loop.Advance(90 * time.Second)
	clockOffset = 0
	requireStart(0)

	clockOffset = -time.Hour // A slow clock must not leave an earlier start behind.
	f.loop.Advance(2 * time.Minute)
	p.readObservedDelayStart(certifiedStart)
	clockOffset = 0
	p = f.startProcess(p.crashProcess(0), setOptions)
	requireStart(time.Minute)

	f.loop.Advance(delay)
	p = f.startProcess(p.crashProcess(0), setOptions)
	if age := readTrueTime().Sub(p.readObservedDelayStart(certifiedStart).ToTime()); age < delay {
		t.Errorf("after a restart, the age of an elapsed delay is %v, expected at least %v", age, delay)
	}
}
