package load

import (
	"context"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/history"
)

// resharePollInterval is how often a reshare loop without a key looks for one.
const resharePollInterval = 10 * time.Millisecond

// runReshareLoop reshares the least recently issued or reshared key, one at a time, until end.
func (d *Driver) runReshareLoop(ctx context.Context, phaseIndex int, end time.Duration) {
	for now := d.recorder.GetElapsed(); now < end && ctx.Err() == nil; now = d.recorder.GetElapsed() {
		if request := d.startReshare(phaseIndex, now); request == nil {
			d.recorder.SleepUntil(ctx, now+resharePollInterval)
		} else if d.reshareKey(ctx, request) != nil {
			return // The SDK has retried whatever may succeed later.
		}
	}
}

// startReshare registers a request for the next generation of a key. It returns nil if every key has one outstanding.
func (d *Driver) startReshare(phaseIndex int, scheduled time.Duration) *Request {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.resharedCount == len(d.issued) {
		return nil
	}
	previous := d.issued[d.resharedCount]
	d.resharedCount++
	request := &Request{Vault: previous.Vault, Curve: previous.Curve, Phase: phaseIndex, Scheduled: scheduled,
		service: previous.service}
	d.result.Requests = append(d.result.Requests, request)
	return request
}

// reshareKey is a read in the history, whose model lets a new generation appear at any time.
func (d *Driver) reshareKey(ctx context.Context, request *Request) error {
	var key *client.Key
	err := d.recordCall(history.GetKey, request.Vault, func(operation *history.Operation) (err error) {
		if key, err = request.service.ReshareKey(ctx, request.Vault.VaultID); err == nil {
			operation.SetKey(key)
		}
		return err
	})
	return d.completeRequest(request, key, err)
}
