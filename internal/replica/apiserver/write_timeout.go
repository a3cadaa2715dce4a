package apiserver

import (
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

// deadlineWriter restarts a timeout at each write, so that a response ends only if its caller stops reading.
type deadlineWriter struct {
	http.ResponseWriter
	timeout time.Duration
}

func (w *deadlineWriter) Write(data []byte) (total int, _ error) {
	for part := range slices.Chunk(data, maxWriteSize) {
		if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(w.timeout)); err != nil {
			return total, err
		}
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
	w.ResponseWriter.WriteHeader(status)
}

// Flush implements http.Flusher, which Connect requires for a stream.
func (w *deadlineWriter) Flush() {
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports the error.
}

// waitUntilSent must precede the release of a request's limits. Otherwise an HTTP/2 response that fits the server's
// buffer waits for the caller's window or socket after its handler has returned. HTTP/1 has one per connection.
func (w *deadlineWriter) waitUntilSent(request *http.Request) {
	if request.ProtoMajor == 2 {
		w.Header().Set("Content-Length", "0") // It has no effect once the handler has written.
		w.Flush()
	}
}

// Unwrap serves http.ResponseController.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
