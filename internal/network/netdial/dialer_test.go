package netdial

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
)

func TestKnownAddressOutlastsFailingDNSAndFollowsAChange(t *testing.T) {
	var answer atomic.Pointer[[]string]
	nettest.ReplaceResolver(t, func() []string { return *answer.Load() })
	const host = "referee.test."
	var dialer Dialer
	for _, step := range []struct{ answer, expected []string }{
		{nil, nil},
		{[]string{"127.0.0.1"}, []string{"127.0.0.1"}},
		{nil, []string{"127.0.0.1"}},
		{[]string{"127.0.0.2"}, []string{"127.0.0.2"}},
	} {
		answer.Store(&step.answer)
		lookup, _ := dialer.refreshLookup(t.Context(), host)
		<-lookup.done
		actual, err := dialer.resolveHost(t.Context(), host)
		if !slices.Equal(actual, step.expected) || (err == nil) != (step.expected != nil) {
			t.Fatalf("the answer %v gave %v and error %v, expected %v", step.answer, actual, err, step.expected)
		}
		lookup = dialer.lookupByHost[host]
		<-lookup.done
		lookup.endTime = time.Now().Add(-minLookupInterval)
	}
}

func TestUnresponsiveAddressDoesNotBlockTheNext(t *testing.T) {
	expected, _ := net.Pipe()
	actual, err := dialFirstReachable(t.Context(), []string{"silent", "live", "silent"},
		func(ctx context.Context, address string) (net.Conn, error) {
			if address == "live" {
				return expected, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
	if actual != expected || err != nil {
		t.Errorf("received %v and error %v, expected the live connection", actual, err)
	}
}

// The host drops the SYNs of the first 300 ms, and its round trip exceeds the interval. The times are virtual.
func TestDroppedSYNDelaysTheResultByOneInterval(t *testing.T) {
	const interval, dropDuration, roundTrip = 200 * time.Millisecond, 300 * time.Millisecond, 250 * time.Millisecond
	for _, expected := range []error{nil, syscall.ECONNREFUSED} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			connection, err := dialRepeatedly(t.Context(), interval, func(ctx context.Context) (net.Conn, error) {
				delay := roundTrip
				if time.Since(start) < dropDuration {
					delay += time.Second
				}
				select {
				case <-time.After(delay):
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				if expected != nil {
					return nil, expected
				}
				opened, _ := net.Pipe()
				return opened, nil
			})
			if !errors.Is(err, expected) || (connection != nil) != (err == nil) || time.Since(start) != 2*interval+roundTrip {
				t.Errorf("received %v and error %v after %v, expected error %v after %v", connection, err, time.Since(start),
					expected, 2*interval+roundTrip)
			}
		})
	}
}
