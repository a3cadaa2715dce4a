package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// See journal/hedging.md.
const (
	// A waiting request has its replica probed after a quarter of its age without progress, within these bounds.
	minProbeDelay = 100 * time.Millisecond
	maxProbeDelay = time.Second
)

// longPollKey marks the context of a request that is expected to wait, which selects maxProbeDelay.
type longPollKey struct{}

// replayableRequest can be sent several times, also concurrently.
type replayableRequest struct {
	*http.Request
	body []byte
}

func (r replayableRequest) isStream() bool {
	return strings.HasPrefix(r.Header.Get("Content-Type"), "application/connect+")
}

// linkResponse is a response with its origin.
type linkResponse struct {
	*http.Response
	link *replicaLink
}

// hedgingClient sends a request over its link, and a copy to another replica if that link stalls.
type hedgingClient struct{ link *replicaLink }

// Do implements connect.HTTPClient.
func (c hedgingClient) Do(original *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(original.Body)
	if err := errors.Join(err, original.Body.Close()); err != nil {
		return nil, err
	}
	request := replayableRequest{original, body}
	if request.isStream() {
		return openResumableStream(c.link, request)
	}
	response, err := c.link.sendWithHedge(request)
	return response.Response, err
}

// sendWithHedge returns the link's result, unless the response to a hedge arrives first.
func (l *replicaLink) sendWithHedge(request replayableRequest) (linkResponse, error) {
	primaryContext, cancelPrimary := context.WithCancel(request.Context())
	defer cancelPrimary()
	hedged := make(chan linkResponse, 1)
	timer := time.AfterFunc(minProbeDelay, func() {
		hedged <- l.hedgeWhenStalled(primaryContext, request)
		cancelPrimary()
	})
	response, err := l.sendRequest(primaryContext, request)
	if timer.Stop() {
		return response, err
	}
	cancelPrimary()
	hedge := <-hedged
	if hedge.Response == nil {
		return response, err
	}
	if err == nil {
		_ = response.Body.Close()
	}
	return hedge, nil
}

// hedgeWhenStalled returns another replica's response, or none once ctx has ended.
func (l *replicaLink) hedgeWhenStalled(ctx context.Context, request replayableRequest) linkResponse {
	startTime := time.Now().Add(-minProbeDelay)
	for ctx.Err() == nil {
		probeDelay := min(max(time.Since(startTime)/4, minProbeDelay), maxProbeDelay)
		if ctx.Value(longPollKey{}) != nil {
			probeDelay = maxProbeDelay
		}
		if idleTime := min(time.Since(startTime), time.Since(l.getHealth().progressTime)); idleTime < probeDelay {
			eventloop.SleepUnlessDone(ctx, probeDelay-idleTime)
		} else if alternative := l.waitForAlternative(ctx); alternative != nil {
			response, err := alternative.sendRequest(ctx, request)
			if err == nil && response.StatusCode != http.StatusServiceUnavailable {
				return response
			}
			if err == nil {
				_ = response.Body.Close()
				alternative.distrustFor(maxProbeDelay)
			}
		}
	}
	return linkResponse{}
}

// sendRequest makes one attempt, which ctx can cancel until it returns. It reads a unary response
// completely, so that a hedge also covers a stall in the body.
func (l *replicaLink) sendRequest(ctx context.Context, request replayableRequest) (linkResponse, error) {
	attemptContext, cancel := context.WithCancel(request.Context())
	defer context.AfterFunc(ctx, cancel)()
	attempt := request.Clone(attemptContext)
	attempt.Host, attempt.URL.Host = "", l.GetAddress()
	attempt.Body, attempt.GetBody, attempt.ContentLength = http.NoBody, nil, int64(len(request.body))
	if len(request.body) > 0 {
		attempt.Body = io.NopCloser(bytes.NewReader(request.body))
	}
	startTime, wasConnected := time.Now(), l.IsConnected()
	response, err := l.Do(attempt) //nolint:bodyclose // observedBody closes it.
	if err != nil {
		cancel()
		return linkResponse{}, err
	}
	if wasConnected {
		l.recordLatency(time.Since(startTime))
	}
	body := &observedBody{ReadCloser: response.Body, cancel: cancel}
	if l.observeResponse(attempt.URL.Path, response) {
		body.link = l
	}
	response.Body = body
	if request.isStream() {
		return linkResponse{response, l}, nil
	}
	defer body.Close()
	content := bytes.NewBuffer(make([]byte, 0, 16<<10))
	if _, err := content.ReadFrom(io.LimitReader(body, apilink.MaxResponseSize+1)); err != nil {
		return linkResponse{}, err
	}
	response.Body = io.NopCloser(content)
	return linkResponse{response, l}, nil
}

// observedBody records each read as progress of link, unless that is nil.
type observedBody struct {
	io.ReadCloser
	link   *replicaLink
	cancel context.CancelFunc
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 && b.link != nil {
		b.link.recordProgress()
	}
	return count, err
}

func (b *observedBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}
