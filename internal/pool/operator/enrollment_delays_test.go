package operator

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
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

func TestDelayRowIsWrittenOnce(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	var firstRow []byte
	for start := range record.Timestamp(3) {
		for replica := range 2 {
			f.sendFromReplica(replica, &message.DelayNotice{DelayStarts: []record.Timestamp{start + 1}})
		}
		f.loop.Advance(2 * delayWriteInterval)
		row := protocoltest.Require(p.database.Get(newDelayKey(1)))
		if start == 0 {
			firstRow = row
		} else if !bytes.Equal(row, firstRow) {
			t.Errorf("after notice %d the first row is %x, expected %x", start, row, firstRow)
		}
	}
}

func TestDelayOfAnEarlierReleaseAgesFromTheUpgrade(t *testing.T) {
	const certifiedStart = 7
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	for replica := range 2 {
		f.sendFromReplica(replica, &message.DelayNotice{DelayStarts: []record.Timestamp{1}})
	}
	f.loop.Advance(10 * time.Minute)
	// An earlier release stores a start without an uptime, on a clock that is an hour fast.
	database, upgradeTime := p.crashProcess(0), p.options.WallClock()
	batch := database.NewBatch()
	fastTime := record.NewTimestamp(upgradeTime.Add(time.Hour))
	batch.Set(newDelayKey(certifiedStart), binary.AppendUvarint(nil, uint64(fastTime)))
	if err := batch.Commit(kv.Sync); err != nil {
		t.Fatal(err)
	}
	p = f.startProcess(database)
	f.loop.Advance(5*time.Minute + 30*time.Second)
	p = f.startProcess(p.crashProcess(0))
	if lag := p.readObservedDelayStart(certifiedStart).ToTime().Sub(upgradeTime); lag < 0 || lag > time.Minute {
		t.Errorf("the observed start is %v after the upgrade, expected 0 to 1m", lag)
	}
}
