package client

import (
	"errors"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

func TestTimeoutReportsAnOutageAfterARefusalOnlyIfTheOutageLasted(t *testing.T) {
	const timeout, retryDelayMs = 15 * time.Second, 100
	for name, c := range map[string]struct {
		// outageDuration is the time before the deadline from which no replica reaches a quorum.
		outageDuration time.Duration
		stopsReplicas  bool
		expected       error
	}{
		"no quorum before the deadline":     {500 * time.Millisecond, false, ErrOverloaded},
		"no connection before the deadline": {500 * time.Millisecond, true, ErrOverloaded},
		"no quorum for 5 s":                 {5 * time.Second, false, ErrUnavailable},
		"no connection for 5 s":             {5 * time.Second, true, ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				client, replicas := startStubReplicas(t, "")
				for _, replica := range replicas {
					setReason := func(reason keyforgev1.Reason) {
						replica.setRefusal(func() error { return newWireRefusal(reason, reason.String(), retryDelayMs) })
					}
					setReason(keyforgev1.Reason_REASON_DISK_FULL)
					time.AfterFunc(timeout-c.outageDuration, func() {
						setReason(keyforgev1.Reason_REASON_NO_QUORUM)
						if c.stopsReplicas {
							_ = replica.server.Close()
						}
					})
				}
				_, err := getResponder(t, client, timeout)
				if !errors.Is(err, c.expected) || errors.Is(err, ErrOverloaded) == errors.Is(err, ErrUnavailable) {
					t.Errorf("the error is %v, expected only the class %q", err, c.expected)
				}
			})
		})
	}
}
