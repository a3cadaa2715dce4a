package sharestore

import "math"

// replayEndKey is read only by release 0.5.0, whose outcome stream deletes unrecorded shares beyond that cursor.
var replayEndKey []byte // The empty public key of the table prefixRecorded.

// disableReplayDeletions keeps a rollback during a replay from deleting unrecorded shares.
func (t *Transaction) disableReplayDeletions() { t.putRecordedIndex(replayEndKey, math.MaxUint64) }
