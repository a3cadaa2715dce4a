package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
)

func TestInternalErrorFailsOverOncePerReplica(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		var attemptCount atomic.Int32
		failInternally := func() error {
			attemptCount.Add(1)
			return connect.NewError(connect.CodeInternal, errors.New("internal error"))
		}
		for _, replica := range replicas[:4] {
			replica.setRefusal(failInternally)
		}
		requireResponder(t, client, replicas[4])
		replicas[4].setRefusal(failInternally)
		attemptCount.Store(0)
		if _, err := getResponder(t, client, time.Minute); !isInternalError(err) || attemptCount.Load() != 5 {
			t.Errorf("error %v after %d attempts, expected the internal error after 5", err, attemptCount.Load())
		}
	})
}
