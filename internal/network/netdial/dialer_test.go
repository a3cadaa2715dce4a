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

// The kernel of a paused process still accepts connections, so the caller's next dial must reach another address.
func TestSuccessiveDialsReachEveryAddressOfAHost(t *testing.T) {
	expected := []string{"127.93.41.1", "127.93.41.2", "127.93.41.3"}
	nettest.ReplaceResolver(t, func() []string { return expected })
	port := "0"
	for _, ip := range expected {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", net.JoinHostPort(ip, port))
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.Skipf("%s is not a local address", ip)
		} else if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		_, port, _ = net.SplitHostPort(listener.Addr().String())
	}
	var dialer Dialer
	isReached := make(map[string]bool)
	for dialCount := 0; len(isReached) < len(expected); dialCount++ {
		if dialCount == 30 {
			t.Fatalf("%d dials reached %v, expected %v", dialCount, isReached, expected)
		}
		connection, err := dialer.DialContext(t.Context(), "tcp", "referee.test.:"+port)
		if err != nil {
			t.Fatal(err)
		}
		isReached[connection.RemoteAddr().String()] = true
		_ = connection.Close()
	}
}
