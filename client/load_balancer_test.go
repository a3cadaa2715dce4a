package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// pausedIndex stands for a replica that accepts a connection and sends nothing.
const pausedIndex = -1

// stoppedIndex stands for a load balancer that refuses every connection.
const stoppedIndex = -2

// openBalancedClient returns a client of two load balancers. Their first connections reach the replicas with
// firstIndices, and all later ones the last replica.
func openBalancedClient(t *testing.T, settings Config, firstIndices [2]int) *Client {
	dial, addresses := settings.DialContext, settings.Endpoints
	settings.Endpoints = []string{"0.balancer.test:1", "1.balancer.test:1"}
	var isConnected [2]atomic.Bool
	settings.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if balancer := address[0] - '0'; firstIndices[balancer] == stoppedIndex {
			return nil, net.ErrClosed
		} else if !isConnected[balancer].Swap(true) {
			if firstIndices[balancer] == pausedIndex {
				socket, peer := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, peer) }()
				return socket, nil
			}
			return dial(ctx, network, addresses[firstIndices[balancer]])
		}
		return dial(ctx, network, addresses[len(addresses)-1])
	}
	c := protocoltest.Require(New(settings))
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func readAgreedStatus(ctx context.Context, c *Client) error {
	return getError(readAgreed(ctx, c, "status",
		func(ctx context.Context, service serviceClient) (*keyforgev1.GetStatusResponse, error) {
			return service.GetStatus(ctx, new(keyforgev1.GetStatusRequest))
		}, func(_, _ *keyforgev1.GetStatusResponse) bool { return true }))
}

func TestAgreementBehindTwoLoadBalancersReachesTwoWorkingReplicas(t *testing.T) {
	for name, firstIndices := range map[string][2]int{"no quorum": {0, 1}, "one replica": {0, 0}} {
		runInVirtualTime(t, func(t *testing.T) {
			settings, replicas := serveStubReplicas(t, "")
			var callCounts [5]atomic.Int32
			for index, replica := range replicas {
				replica.setRefusal(func() error {
					if callCounts[index].Add(1); index == 1 {
						return newWireRefusal(keyforgev1.Reason_REASON_NO_QUORUM, "no quorum", 0)
					}
					return nil
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := readAgreedStatus(ctx, openBalancedClient(t, settings, firstIndices))
			if err != nil || callCounts[firstIndices[1]].Load() == 0 || callCounts[4].Load() == 0 {
				t.Errorf("%s: the error is %v after %d calls to the last replica, expected its confirmation", name, err,
					callCounts[4].Load())
			}
		})
	}
}

func TestAgreementBehindTwoLoadBalancersBypassesAPausedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		firstIndex        int
		refusal, expected error
	}{
		"result":      {},
		"refusal":     {0, newWireRefusal(keyforgev1.Reason_REASON_NOT_FOUND, "no such vault", 0), ErrNotFound},
		"one replica": {4, nil, ErrUnavailable},
	} {
		runInVirtualTime(t, func(t *testing.T) {
			settings, replicas := serveStubReplicas(t, "")
			var callCounts [5]atomic.Int32
			for index, replica := range replicas {
				replica.setRefusal(func() error {
					callCounts[index].Add(1)
					return test.refusal
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), confirmationTimeout/2)
			defer cancel()
			err := readAgreedStatus(ctx, openBalancedClient(t, settings, [2]int{test.firstIndex, pausedIndex}))
			if !errors.Is(err, test.expected) || callCounts[4].Load() != 1 {
				t.Errorf("%s: the error is %v after %d calls to the last replica, expected %v after 1", name, err,
					callCounts[4].Load(), test.expected)
			}
		})
	}
}

func TestAgreementBehindFiveLoadBalancersReachesASecondReplica(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		settings, replicas := serveStubReplicas(t, "")
		var callCounts, connectionCounts [5]atomic.Int32
		for index, replica := range replicas {
			replica.setRefusal(func() error {
				callCounts[index].Add(1)
				return nil
			})
		}
		dial, addresses := settings.DialContext, settings.Endpoints
		settings.Endpoints = nil
		for index := range addresses {
			settings.Endpoints = append(settings.Endpoints, fmt.Sprintf("%d.balancer.test:1", index))
		}
		settings.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			return dial(ctx, network, addresses[int(connectionCounts[address[0]-'0'].Add(1)-1)%len(addresses)])
		}
		c := protocoltest.Require(New(settings))
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), confirmationTimeout)
		defer cancel()
		if err := readAgreedStatus(ctx, c); err != nil || callCounts[0].Load() < 5 || callCounts[1].Load() == 0 {
			t.Errorf("the error is %v after %d calls to the first replica and %d to the second, expected its confirmation",
				err, callCounts[0].Load(), callCounts[1].Load())
		}
	})
}

func TestCloseEndsARetryDelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, replicas := startStubReplicas(t, "")
		var refusalCount atomic.Int32
		replicas[0].setRefusal(func() error {
			refusalCount.Add(1)
			return newWireRefusal(keyforgev1.Reason_REASON_DISK_FULL, "the disk is full", 30_000)
		})
		result := make(chan error, 1)
		go func() { result <- getError(c.GetStatus(t.Context())) }()
		time.Sleep(time.Second)
		requireErrorText(t, c.Close(), "")
		synctest.Wait()
		if len(result) == 0 || refusalCount.Load() != 1 || !errors.Is(<-result, ErrClosed) {
			t.Errorf("the request has not failed with ErrClosed after %d refusals", refusalCount.Load())
		}
	})
}

func TestAgreementBypassesAStoppedLoadBalancer(t *testing.T) {
	for name, test := range map[string]struct {
		firstIndex int
		expected   error
	}{"two replicas": {}, "one replica": {4, ErrUnavailable}} {
		runInVirtualTime(t, func(t *testing.T) {
			settings, replicas := serveStubReplicas(t, "")
			var callCount atomic.Int32
			for _, replica := range replicas {
				replica.setRefusal(func() error {
					callCount.Add(1)
					return nil
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), confirmationTimeout/2)
			defer cancel()
			err := readAgreedStatus(ctx, openBalancedClient(t, settings, [2]int{test.firstIndex, stoppedIndex}))
			if !errors.Is(err, test.expected) || err == nil && callCount.Load() != 2 {
				t.Errorf("%s: the error is %v after %d calls, expected %v", name, err, callCount.Load(), test.expected)
			}
		})
	}
}
