package apiserver

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

const (
	// writeTimeout bounds the write of each maxWriteSize bytes of a response, and not the handler's wait before it.
	writeTimeout = 2 * time.Minute
	maxWriteSize = 256 << 10
	// refusalWriteTimeout applies to a request that no quota accounts for.
	refusalWriteTimeout = 5 * time.Second
	// socketWriteTimeout closes an HTTP/2 connection that accepts no byte, which ends all its requests.
	socketWriteTimeout = 30 * time.Second
)

// deadlineWriter limits the duration of each write, so that a response ends only if its caller stops reading. No
// deadline is set between writes, because HTTP/2 would reset the idle stream.
type deadlineWriter struct {
	http.ResponseWriter
	timeout time.Duration
	// deadline, if set, replaces timeout in Write.
	deadline       time.Time
	hasErrorStatus bool
}

func (w *deadlineWriter) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline) // If it fails, so does the write.
}

func (w *deadlineWriter) Write(data []byte) (total int, _ error) {
	defer w.setDeadline(time.Time{})
	for part := range slices.Chunk(data, maxWriteSize) {
		w.setDeadline(cmp.Or(w.deadline, time.Now().Add(w.timeout)))
		count, err := w.ResponseWriter.Write(part)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// WriteHeader sets a field, because an HTTP/2 flush does not wait for a header without one.
func (w *deadlineWriter) WriteHeader(status int) {
	w.Header().Set("Date", time.Now().UTC().Format(http.TimeFormat))
	w.hasErrorStatus = status != http.StatusOK
	w.ResponseWriter.WriteHeader(status)
}

// Flush implements http.Flusher, which Connect requires for a stream.
func (w *deadlineWriter) Flush() {
	w.setDeadline(time.Now().Add(w.timeout))
	defer w.setDeadline(time.Time{})
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports the error.
}

// waitUntilSent must precede the release of a request's limits. Otherwise an HTTP/2 response that fits the server's
// buffer waits for the caller's window or socket after its handler has returned. HTTP/1 has one per connection.
func (w *deadlineWriter) waitUntilSent(request *http.Request) {
	if request.ProtoMajor == 2 {
		w.Header().Set("Content-Length", "0") // It has no effect once the handler has written.
		w.Flush()
	}
	w.setDeadline(time.Now().Add(w.timeout)) // The server writes the rest once the handler has returned.
}

// Unwrap serves http.ResponseController.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
