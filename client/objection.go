package client

import (
	"context"
	"sync"
	"time"
)

const objectionBroadcastDelay = time.Second

// broadcastUnlessConfirmed returns the result of submit, which sends a reopening or a cancellation and confirms its
// effect. It passes that request to every endpoint with send, after objectionBroadcastDelay or once submit has failed.
// Each replica keeps it, so that a faulty leader cannot omit it.
func broadcastUnlessConfirmed[Response, Status any](
	ctx context.Context, c *Client, send agreedRead[Response], submit func() (*Status, error),
) (*Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	broadcastRequest := sync.OnceFunc(func() {
		if c.GetEndpointCount() == 1 {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		defer cancel()
		for range callEndpoints(ctx, c, send) {
		}
	})
	defer time.AfterFunc(objectionBroadcastDelay, broadcastRequest).Stop()
	status, err := submit()
	if err != nil {
		broadcastRequest()
	}
	return status, err
}
