package referee

import "container/list"

// waiterList holds callbacks in order of arrival. The zero value is empty.
type waiterList struct {
	callbacks list.List
}

// addWaiter returns a function that removes the callback, and does nothing once it has run.
func (w *waiterList) addWaiter(done func(error)) (cancel func()) {
	element := w.callbacks.PushBack(done)
	return func() { w.callbacks.Remove(element) }
}

func (w *waiterList) countWaiters() int { return w.callbacks.Len() }

// notifyWaiters removes and runs the current callbacks, but not those that they add.
func (w *waiterList) notifyWaiters(err error) {
	callbacks := make([]func(error), 0, w.callbacks.Len())
	for w.callbacks.Len() > 0 {
		callbacks = append(callbacks, w.callbacks.Remove(w.callbacks.Front()).(func(error)))
	}
	for _, done := range callbacks {
		done(err)
	}
}
