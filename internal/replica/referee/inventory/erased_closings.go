package inventory

import "time"

// erasedClosingTimeout limits the time by which a faulty operator can delay a recovery from an outdated backup.
const erasedClosingTimeout = 2 * time.Minute

// requestErasedClosings restarts the collection of a stopped referee with the closings of erased keys, once an operator
// has returned a recorded backup that the ledger does not extend. Only such a ledger can lack them, and their number is
// unbounded. A ledger before protocol version 5 cannot reinstate them, and its operators may not decode the request.
func (r *restorer) requestErasedClosings() {
	c, view := r.collection, r.GetView()
	if c.includesErasedClosings || !r.isStopped() || c.restoredSize <= 1 || view.GetSize() < c.restoredSize ||
		!view.HasVersion5Rules() {
		return
	}
	if missingSize, err := c.findMissingBackupSize(nil); err != nil {
		r.ReportFailure(err)
	} else if missingSize > 0 {
		r.collection = c.restartFrom(c.startIndex)
		r.collection.includesErasedClosings = true
	}
}

// isAwaitingErasedClosings reports whether an operator that has responded may still return erased closings.
// Only a key's holders store its closing, so a quorum of the pool can lack it. A disconnected one may reconnect.
func (c *collection) isAwaitingErasedClosings() bool {
	if !c.includesErasedClosings || c.Now()-c.startTime >= erasedClosingTimeout {
		return false
	}
	for _, member := range c.listPool() {
		if c.isReceiving(member.key) {
			return true
		}
	}
	return false
}
