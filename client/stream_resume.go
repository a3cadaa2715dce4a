package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// failoverWaitKey is the context key of a func(context.Context) whose return ends resumeStream.
type failoverWaitKey struct{}

// resumableBody is the body of a streaming response, which continues on a new connection if its own breaks.
type resumableBody struct {
	request replayableRequest
	cancel  context.CancelFunc
	current linkResponse
	offset  int64
}

func openResumableStream(link *replicaLink, request replayableRequest) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	request.Request = request.Clone(ctx)
	request.Header.Set(apilink.StreamOffsetHeader, "0")
	first, err := link.sendWithHedge(request)
	if err != nil {
		cancel()
		return nil, err
	}
	response := *first.Response
	response.Body = &resumableBody{request: request, cancel: cancel, current: first}
	return &response, nil
}

func (b *resumableBody) Read(buffer []byte) (int, error) {
	for {
		count, err := b.current.Body.Read(buffer)
		b.offset += int64(count)
		if err == nil || errors.Is(err, io.EOF) || b.current.Header.Get(apilink.StreamIDHeader) == "" {
			return count, err
		}
		if err := b.resumeStream(err); err != nil || count > 0 {
			return count, err
		}
	}
}

// Close may be called during a Read.
func (b *resumableBody) Close() error {
	b.cancel()
	return nil
}

// resumeStream replaces the response that failed with cause. Only its replica has the snapshot, so
// behind a load balancer the client reconnects until it reaches that replica.
func (b *resumableBody) resumeStream(cause error) error {
	_ = b.current.Body.Close()
	ctx, cancel := context.WithTimeout(b.request.Context(), apilink.StreamRetention)
	defer cancel()
	if waitForFailover, isSet := ctx.Value(failoverWaitKey{}).(func(context.Context)); isSet {
		go func() {
			waitForFailover(ctx)
			cancel()
		}()
	}
	b.request.Header.Set(apilink.StreamOffsetHeader, strconv.FormatInt(b.offset, 10))
	b.request.Header.Set(apilink.StreamIDHeader, b.current.Header.Get(apilink.StreamIDHeader))
	replica := b.current.Header.Get(apilink.StreamReplicaHeader)
	for ; ctx.Err() == nil; eventloop.SleepUnlessDone(ctx, maxRetryDelay) {
		for _, link := range b.current.link.set.links {
			if link.GetAddress() != b.current.link.GetAddress() {
				continue
			}
			response, err := link.sendRequest(ctx, b.request)
			if err != nil {
				continue
			}
			isOrigin := response.Header.Get(apilink.StreamReplicaHeader) == replica
			if isOrigin && response.StatusCode == http.StatusOK {
				b.current = response
				return nil
			}
			_ = response.Body.Close()
			if isOrigin {
				return fmt.Errorf("the replica no longer has the stream, which ended with: %w", cause)
			}
			link.RetireConnections()
		}
		if b.current.link.set.closed.Load() {
			return ErrClosed
		}
	}
	return cause
}
