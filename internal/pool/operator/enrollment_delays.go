package operator

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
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

// uptimeKey is the database key of the last stored result of getUptime. It precedes every newDelayKey.
var uptimeKey = append(slices.Clone(enrollmentMarkerKey), 0)

// observedDelay is the time at which the operator learned of an enrollment's delay.
type observedDelay struct {
	wallTime record.Timestamp
	// uptime is the result of getUptime at that time. It is negative in a row that an earlier release stored without it.
	uptime time.Duration
}

func decodeObservedDelay(value []byte) observedDelay {
	wallTime, size := binary.Uvarint(value)
	if uptime, uptimeSize := binary.Uvarint(value[max(size, 0):]); uptimeSize > 0 {
		return observedDelay{record.Timestamp(wallTime), time.Duration(uptime)}
	}
	return observedDelay{record.Timestamp(wallTime), -1}
}

// newDelayKey returns the database key of the observedDelay of the delay with certifiedStart.
func newDelayKey(certifiedStart record.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(enrollmentMarkerKey), uint64(certifiedStart))
}

// getUptime returns monotonic time that continues after a restart from its last stored value.
func (n *Node) getUptime() time.Duration { return n.loop.Now() + n.uptimeOffset }

// loadDelays restores the uptime, and starts the age of each delay that was stored without one.
func (n *Node) loadDelays() error {
	batch, hasDelay := n.options.Database.NewBatch(), false
	defer batch.Close()
	n.uptimeOffset = -n.loop.Now()
	err := n.options.Database.Scan(uptimeKey, []byte{enrollmentMarkerKey[0] + 1}, func(key, value []byte) (bool, error) {
		if uptime, size := binary.Uvarint(value); size <= 0 {
			return false, fmt.Errorf("row %x is malformed", key)
		} else if slices.Equal(key, uptimeKey) {
			n.uptimeOffset += time.Duration(uptime)
		} else if delay := decodeObservedDelay(value); delay.uptime < 0 {
			n.putDelay(batch, slices.Clone(key), delay.wallTime)
			hasDelay = true
		} else {
			n.latestDelayUptime, hasDelay = max(n.latestDelayUptime, delay.uptime), true
		}
		return true, nil
	})
	if err == nil && hasDelay {
		err = n.commitWithUptime(batch)
	}
	if err != nil {
		return fmt.Errorf("load the enrollment delays: %w", err)
	}
	return nil
}

func (n *Node) putDelay(batch kv.Batch, key []byte, wallTime record.Timestamp) {
	n.latestDelayUptime = n.getUptime()
	batch.Set(key, binary.AppendUvarint(binary.AppendUvarint(nil, uint64(wallTime)), uint64(n.latestDelayUptime)))
}

// handleDelayNotice stores the current time for each new delay that two replicas report. One alone could restart a
// delay that ended before the operator's database was created.
func (n *Node) handleDelayNotice(replica int, notice *message.DelayNotice) {
	n.reportedDelays[replica] = nil
	batch, hasNewDelay := n.options.Database.NewBatch(), false
	defer batch.Close()
	for _, start := range notice.DelayStarts {
		isConfirmed := slices.ContainsFunc(n.reportedDelays[:], func(starts []record.Timestamp) bool {
			_, found := slices.BinarySearch(starts, start)
			return found
		})
		if isConfirmed && n.readDelay(start) == nil {
			n.putDelay(batch, newDelayKey(start), record.NewTimestamp(n.options.WallClock()))
			hasNewDelay = true
		}
	}
	n.reportedDelays[replica] = slices.Sorted(slices.Values(notice.DelayStarts))
	if hasNewDelay {
		n.writeDelays(batch)
	}
}

// commitWithUptime adds the uptime to batch, and schedules its next write until every delay has elapsed.
func (n *Node) commitWithUptime(batch kv.Batch) error {
	uptime, enrollmentDelay := n.getUptime(), cmp.Or(n.options.EnrollmentDelay, protocol.DefaultEnrollmentDelay)
	batch.Set(uptimeKey, binary.AppendUvarint(nil, uint64(uptime)))
	if err := batch.Commit(kv.NoSync); err != nil {
		return err
	}
	eventloop.StopTimer(n.delayTimer)
	if uptime-n.latestDelayUptime < enrollmentDelay {
		n.delayTimer = n.loop.Schedule(min(delayWriteInterval, enrollmentDelay), func() {
			next := n.options.Database.NewBatch()
			defer next.Close()
			n.writeDelays(next)
		})
	}
	return nil
}

func (n *Node) writeDelays(batch kv.Batch) {
	if n.failure != nil { // A failed read must not restart a delay.
		return
	}
	if err := n.commitWithUptime(batch); err != nil {
		n.stopOnError(fmt.Errorf("write the start of an enrollment delay: %w", err))
		return
	}
	n.syncer.scheduleSync()
}

// readDelay returns nil for an unknown delay, and after an error, which stops the node.
func (n *Node) readDelay(certifiedStart record.Timestamp) *observedDelay {
	value, err := n.options.Database.Get(newDelayKey(certifiedStart))
	if err == nil {
		return new(decodeObservedDelay(value))
	}
	if !errors.Is(err, kv.ErrNotFound) {
		n.stopOnError(fmt.Errorf("read the start of an enrollment delay: %w", err))
	}
	return nil
}

// readObservedDelayStart implements signing.Policy.ReadObservedDelayStart. The delay's age corrects a start that a fast
// clock has dated. The result is not stored, because a clock that is slow for a moment would then shorten the delay.
func (n *Node) readObservedDelayStart(certifiedStart record.Timestamp) record.Timestamp {
	delay := n.readDelay(certifiedStart)
	if delay == nil {
		return 0
	}
	age := n.getUptime() - delay.uptime
	return min(delay.wallTime, record.NewTimestamp(n.options.WallClock().Add(-age)))
}
