package apiserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// These limits bound the goroutines of the refused requests, which no quota accounts for.
const (
	maxUnsentRefusalCount = 1024
	maxUnsentResetCount   = 4096
	// maxRunningRefusalCount includes those that wait for the mutex. One connection alone never exceeds it.
	maxRunningRefusalCount = maxStreamCount
)

// refusalWriter sends the refusals of requests that were not admitted. At maxUnsentRefusalCount it resets the oldest
// unsent one. A reset waits for the socket, so at maxUnsentResetCount it closes the connection of the oldest reset.
// Above maxRunningRefusalCount, it closes each connection that has more than an equal share.
type refusalWriter struct {
	errorWriter  *connect.ErrorWriter
	runningCount atomic.Int32

	mutex sync.Mutex
	// Each running writeRefusal has an *unsentRefusal in unsent or in reset, the oldest first.
	unsent, reset list.List
}

type unsentRefusal struct {
	socket   net.Conn
	response http.ResponseWriter
	element  *list.Element
}

func (w *refusalWriter) writeRefusal(response http.ResponseWriter, request *http.Request, refused error) {
	entry := request.Context().Value(connectionKey{}).(*connectionEntry)
	pending := &unsentRefusal{socket: entry.connection.NetConn(), response: response}
	totalCount, ownCount := w.runningCount.Add(1), entry.runningRefusalCount.Add(1)
	defer w.runningCount.Add(-1)
	defer entry.runningRefusalCount.Add(-1)
	if totalCount > maxRunningRefusalCount && ownCount > maxRunningRefusalCount/maxConnectionCount {
		_ = pending.socket.Close() // It may be closed already.
		return
	}
	w.addRefusal(pending)
	defer w.removeRefusal(pending)
	writer := &deadlineWriter{ResponseWriter: response, timeout: refusalWriteTimeout}
	_ = w.errorWriter.Write(writer, request, refused) // Fails only if the client has disconnected.
	writer.waitUntilSent(request)
}

func (w *refusalWriter) addRefusal(pending *unsentRefusal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.reset.Len() == maxUnsentResetCount {
		_ = w.reset.Remove(w.reset.Front()).(*unsentRefusal).socket.Close() // It may be closed already.
	}
	if w.unsent.Len() == maxUnsentRefusalCount {
		oldest := w.unsent.Remove(w.unsent.Front()).(*unsentRefusal)
		_ = http.NewResponseController(oldest.response).SetWriteDeadline(time.Unix(0, 0)) // Fails only after a disconnect.
		oldest.element = w.reset.PushBack(oldest)
	}
	pending.element = w.unsent.PushBack(pending)
}

func (w *refusalWriter) removeRefusal(pending *unsentRefusal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unsent.Remove(pending.element) // Remove ignores an element that is not in its list.
	w.reset.Remove(pending.element)
}
