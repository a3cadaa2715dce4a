package machine

import "container/list"

// WaiterList holds callbacks in order of arrival. The zero value is empty.
type WaiterList struct {
	callbacks list.List
}

// AddWaiter returns a function that removes the callback, and does nothing once it has run.
func (w *WaiterList) AddWaiter(done func(error)) (cancel func()) {
	element := w.callbacks.PushBack(done)
	return func() { w.callbacks.Remove(element) }
}

// CountWaiters returns the number of callbacks.
func (w *WaiterList) CountWaiters() int { return w.callbacks.Len() }

// NotifyWaiters removes all callbacks, and defers their calls with err.
func (w *WaiterList) NotifyWaiters(owner Scoped, err error) {
	for w.callbacks.Len() > 0 {
		owner.getScope().Respond(w.callbacks.Remove(w.callbacks.Front()).(func(error)), err)
	}
}
