package netdial

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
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
