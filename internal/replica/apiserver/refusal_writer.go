package apiserver

import (
	"container/list"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// maxUnsentRefusalCount bounds the goroutines of the refused requests, which no quota accounts for.
const maxUnsentRefusalCount = 1024

// refusalWriter sends the refusals of requests that were not admitted. At its limit it resets the oldest unsent one.
type refusalWriter struct {
	errorWriter *connect.ErrorWriter

	mutex sync.Mutex
	// unsent lists a *http.ResponseController for each running writeRefusal, the oldest first.
	unsent list.List
}

func (w *refusalWriter) writeRefusal(response http.ResponseWriter, request *http.Request, refused error) {
	w.mutex.Lock()
	if w.unsent.Len() == maxUnsentRefusalCount {
		oldest := w.unsent.Remove(w.unsent.Front()).(*http.ResponseController)
		_ = oldest.SetWriteDeadline(time.Unix(0, 0)) // Fails only if its client has disconnected.
	}
	element := w.unsent.PushBack(http.NewResponseController(response))
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.unsent.Remove(element)
	}()
	writer := &deadlineWriter{ResponseWriter: response, timeout: refusalWriteTimeout}
	_ = w.errorWriter.Write(writer, request, refused) // Fails only if the client has disconnected.
	writer.waitUntilSent(request)
}
