package cli

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLaterLinesOfABulkFileRestartItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		ctx, timer, cancel := withProgressTimeout(t.Context(), timeout)
		defer cancel()
		first, progress := &bulkRequest{done: make(chan struct{})}, bulkProgress{timer: timer, issued: make(chan struct{})}
		go progress.waitForRequest(first, nil)
		defer close(first.done)
		for range 3 {
			time.Sleep(timeout - time.Second)
			progress.issued <- struct{}{}
		}
		if ctx.Err() != nil {
			t.Error("the timeout has expired while keys were issued")
		}
		if time.Sleep(timeout + time.Second); ctx.Err() == nil {
			t.Error("the timeout has not expired after the last key")
		}
	})
}
