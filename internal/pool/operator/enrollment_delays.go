package operator

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// delayWriteInterval bounds the part of a delay's age that a restart loses.
const delayWriteInterval = time.Minute

// observedDelay is the time at which the operator learned of an enrollment's delay.
type observedDelay struct {
	wallTime record.Timestamp
	// loopTime is that time on the monotonic clock, without the daemon's downtime. It is negative after a restart.
	loopTime time.Duration
	// storedAge is the time from loopTime to the last write. It is negative before the first.
	storedAge time.Duration
}

// newDelayKey returns the database key of the observedDelay of the delay with certifiedStart.
func newDelayKey(certifiedStart record.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(enrollmentMarkerKey), uint64(certifiedStart))
}

func (n *Node) loadDelays() error {
	n.observedDelays = make(map[record.Timestamp]*observedDelay)
	err := n.options.Database.Scan(newDelayKey(0), []byte{enrollmentMarkerKey[0] + 1},
		func(key, value []byte) (bool, error) {
			wallTime, size := binary.Uvarint(value)
			if size <= 0 || len(key) != len(newDelayKey(0)) {
				return false, fmt.Errorf("row %x is malformed", key)
			}
			age, _ := binary.Uvarint(value[size:]) // Earlier releases store none.
			n.observedDelays[record.Timestamp(binary.BigEndian.Uint64(key[len(enrollmentMarkerKey):]))] = &observedDelay{
				wallTime: record.Timestamp(wallTime), loopTime: n.loop.Now() - time.Duration(age), storedAge: time.Duration(age)}
			return true, nil
		})
	if err != nil {
		return fmt.Errorf("read the enrollment delays: %w", err)
	}
	if len(n.observedDelays) > 0 {
		n.scheduleDelayWrite()
	}
	return nil
}

// handleDelayNotice stores the current time for each new delay that two replicas report. One alone could restart a
// delay that ended before the operator's database was created.
func (n *Node) handleDelayNotice(replica int, notice *message.DelayNotice) {
	n.reportedDelays[replica] = nil
	previousCount := len(n.observedDelays)
	for _, start := range notice.DelayStarts {
		isConfirmed := slices.ContainsFunc(n.reportedDelays[:], func(starts []record.Timestamp) bool {
			_, found := slices.BinarySearch(starts, start)
			return found
		})
		if isConfirmed && n.observedDelays[start] == nil {
			n.observedDelays[start] = &observedDelay{wallTime: record.NewTimestamp(n.options.WallClock()),
				loopTime: n.loop.Now(), storedAge: -1}
		}
	}
	n.reportedDelays[replica] = slices.Sorted(slices.Values(notice.DelayStarts))
	if len(n.observedDelays) > previousCount {
		n.writeDelays()
	}
}

func (n *Node) getEnrollmentDelay() time.Duration {
	return cmp.Or(n.options.EnrollmentDelay, protocol.DefaultEnrollmentDelay)
}

func (n *Node) scheduleDelayWrite() {
	eventloop.StopTimer(n.delayTimer)
	n.delayTimer = n.loop.Schedule(min(delayWriteInterval, n.getEnrollmentDelay()), n.writeDelays)
}

// writeDelays stores each delay's age, and repeats that until all have reached the enrollment delay.
func (n *Node) writeDelays() {
	starts := slices.DeleteFunc(slices.Sorted(maps.Keys(n.observedDelays)), func(start record.Timestamp) bool {
		return n.observedDelays[start].storedAge >= n.getEnrollmentDelay()
	})
	if len(starts) == 0 || n.failure != nil {
		return
	}
	batch := n.options.Database.NewBatch()
	for _, start := range starts {
		delay := n.observedDelays[start]
		delay.storedAge = n.loop.Now() - delay.loopTime
		value := binary.AppendUvarint(nil, uint64(delay.wallTime))
		batch.Set(newDelayKey(start), binary.AppendUvarint(value, uint64(delay.storedAge)))
	}
	if err := batch.Commit(kv.NoSync); err != nil {
		n.stopOnError(fmt.Errorf("write the start of an enrollment delay: %w", err))
		return
	}
	n.syncer.scheduleSync()
	n.scheduleDelayWrite()
}

// readObservedDelayStart implements signing.Policy.ReadObservedDelayStart. The delay's age corrects a start that a fast
// clock has dated. The result is not stored, because a clock that is slow for a moment would then shorten the delay.
func (n *Node) readObservedDelayStart(certifiedStart record.Timestamp) record.Timestamp {
	delay := n.observedDelays[certifiedStart]
	if delay == nil {
		return 0
	}
	age := n.loop.Now() - delay.loopTime
	return min(delay.wallTime, record.NewTimestamp(n.options.WallClock().Add(-age)))
}
