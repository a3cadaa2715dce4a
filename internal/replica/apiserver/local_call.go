package apiserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"runtime/debug"
	"sync"
)

// localClient runs a handler in its own goroutine, and returns its response as a stream. The handler
// ends when the body is closed or the server stops.
type localClient struct {
	*server
	serverContext context.Context
	handler       http.Handler
}

// Do implements connect.HTTPClient.
func (c localClient) Do(request *http.Request) (*http.Response, error) {
	if !c.handlers.TryRLock() {
		return nil, context.Canceled
	}
	reader, writer := io.Pipe()
	output := &pipedResponse{PipeWriter: writer, header: make(http.Header), started: make(chan struct{}),
		response: &http.Response{Body: reader}}
	ctx, cancel := context.WithCancel(request.Context())
	stopWatching := context.AfterFunc(c.serverContext, func() {
		writer.CloseWithError(context.Canceled)
		cancel()
	})
	go func() {
		defer c.handlers.RUnlock()
		defer cancel()
		defer stopWatching()
		defer func() {
			if cause := recover(); cause != nil { // As net/http does for its own goroutines.
				c.Logger.Error("API handler panicked", "cause", cause, "stack", string(debug.Stack()))
				writer.CloseWithError(errors.New("internal error"))
			}
			output.WriteHeader(http.StatusOK)
			_ = writer.Close()
		}()
		c.handler.ServeHTTP(output, request.WithContext(ctx))
	}()
	<-output.started
	return output.response, nil
}

// pipedResponse implements http.ResponseWriter and http.Flusher.
type pipedResponse struct {
	*io.PipeWriter
	header    http.Header
	startOnce sync.Once
	started   chan struct{} // Closed once response is complete.
	response  *http.Response
}

func (p *pipedResponse) Header() http.Header { return p.header }

func (p *pipedResponse) WriteHeader(statusCode int) {
	p.startOnce.Do(func() {
		p.response.StatusCode, p.response.Header = statusCode, p.header.Clone()
		close(p.started)
	})
}

func (p *pipedResponse) Write(data []byte) (int, error) {
	p.WriteHeader(http.StatusOK)
	return p.PipeWriter.Write(data)
}

func (*pipedResponse) Flush() {}
