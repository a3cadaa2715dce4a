package operator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// newDelayKey returns the database key of the time at which the operator learned of the delay with certifiedStart.
func newDelayKey(certifiedStart record.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(enrollmentMarkerKey), uint64(certifiedStart))
}

// handleDelayNotice stores the current time for each new delay that two replicas report. One alone could restart a
// delay that ended before the operator's database was created.
func (n *Node) handleDelayNotice(replica int, notice *message.DelayNotice) {
	n.reportedDelays[replica] = nil
	batch, now := n.options.Database.NewBatch(), record.NewTimestamp(n.options.WallClock())
	for _, start := range notice.DelayStarts {
		isConfirmed := slices.ContainsFunc(n.reportedDelays[:], func(starts []record.Timestamp) bool {
			_, found := slices.BinarySearch(starts, start)
			return found
		})
		if isConfirmed && n.readObservedDelayStart(start) == 0 {
			batch.Set(newDelayKey(start), binary.AppendUvarint(nil, uint64(now)))
		}
	}
	n.reportedDelays[replica] = slices.Sorted(slices.Values(notice.DelayStarts))
	if err := batch.Commit(kv.NoSync); err != nil {
		n.stopOnError(fmt.Errorf("write the start of an enrollment delay: %w", err))
		return
	}
	n.syncer.scheduleSync()
}

// readObservedDelayStart implements signing.Policy.ReadObservedDelayStart.
func (n *Node) readObservedDelayStart(certifiedStart record.Timestamp) record.Timestamp {
	value, err := n.options.Database.Get(newDelayKey(certifiedStart))
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		n.stopOnError(fmt.Errorf("read the start of an enrollment delay: %w", err))
	}
	observedStart, _ := binary.Uvarint(value)
	return record.Timestamp(observedStart)
}
