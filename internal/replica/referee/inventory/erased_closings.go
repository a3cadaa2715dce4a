package inventory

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
