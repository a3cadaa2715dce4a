package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

const (
	// confirmationTimeout bounds one round of readAgreed's calls to all endpoints.
	confirmationTimeout = 5 * time.Second
	// agreementGracePeriod is how long a round waits for a higher sequence after two endpoints agree.
	agreementGracePeriod = 100 * time.Millisecond
)

type agreedRead[T any] func(context.Context, serviceClient) (*T, error)

// readAgreed returns a result of read on which two endpoints agree, if there are two. Of several such results it takes
// the one with the highest GetSequence. subject names the result.
func readAgreed[T any](
	ctx context.Context, c *Client, subject string, read agreedRead[T], isEqual func(a, b *T) bool,
) (*T, error) {
	findResult := func() *T { return findAgreedResult(ctx, c, read, isEqual) }
	return repeatUntilConfirmed(ctx, c, subject, findResult, func() (*T, error) {
		return invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*T, error) { return read(ctx, service) })
	})
}

// repeatUntilConfirmed returns findConfirmed's first result other than nil or, with one endpoint, readOne's.
func repeatUntilConfirmed[T any](
	ctx context.Context, c *Client, subject string, findConfirmed func() *T, readOne func() (*T, error),
) (*T, error) {
	for {
		if c.GetEndpointCount() > 1 {
			if result := findConfirmed(); result != nil {
				return result, nil
			}
		}
		// This call finds the reason for a permanent failure, and waits out any other.
		result, err := readOne()
		if err != nil || c.GetEndpointCount() == 1 {
			return result, err
		}
		if !eventloop.SleepUnlessDone(ctx, maxRetryDelay) {
			return nil, fmt.Errorf("%w: no two replicas report the same %s (%w)", ErrUnavailable, subject, ctx.Err())
		}
	}
}

type endpointResponse[T any] struct {
	result *T
	err    error
}

func (r endpointResponse[T]) isFinalRefusal() bool {
	refusal := parseRefusal(r.err)
	return refusal != nil && !refusal.isRetryable()
}

// callEndpoints calls read for every endpoint at once. The channel receives one response from each, and at most one
// result from each replica.
func callEndpoints[T any](ctx context.Context, c *Client, read agreedRead[T]) <-chan endpointResponse[T] {
	responses := make(chan endpointResponse[T], c.GetEndpointCount())
	var respondents sync.Map
	for _, link := range c.replicas.links[:c.GetEndpointCount()] {
		go func() {
			var serverKey signature.PublicKey
			result, err := read(context.WithValue(ctx, serverKeyKey{}, &serverKey), link.Service)
			if err == nil && serverKey != (signature.PublicKey{}) {
				if _, isRepeated := respondents.LoadOrStore(serverKey, nil); isRepeated {
					result, err = nil, errRepeatedReplica
				}
			}
			// A load balancer keeps an established connection, also to a replica that cannot serve.
			if refusal := parseRefusal(err); err != nil && !errors.Is(err, context.Canceled) &&
				(refusal == nil || errors.Is(refusal, ErrUnavailable)) && c.replicas.hasSharedAddresses() {
				link.RetireConnections()
			}
			responses <- endpointResponse[T]{result, err}
		}()
	}
	return responses
}

var errRepeatedReplica = errors.New("another endpoint reaches the same replica")

// serverKeyKey is the context key of a *signature.PublicKey that receives the key of the responding replica.
type serverKeyKey struct{}

// identifyingClient serves serverKeyKey.
type identifyingClient struct{ *apilink.Link }

// Do implements connect.HTTPClient.
func (c identifyingClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Link.Do(request)
	if serverKey, ok := request.Context().Value(serverKeyKey{}).(*signature.PublicKey); ok && err == nil {
		*serverKey, _ = identity.GetPeerKey(*response.TLS) // The handshake has verified the key.
	}
	return response, err
}

// findAgreedResult asks every endpoint once. It returns nil unless two of them report the same result.
func findAgreedResult[T any](
	ctx context.Context, c *Client, read agreedRead[T], isEqual func(a, b *T) bool,
) (agreed *T) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	responses := callEndpoints(ctx, c, read)
	var received []*T
	var graceEnd <-chan time.Time
	refusalCount := 0
	for range c.GetEndpointCount() {
		select {
		case <-graceEnd:
			return agreed
		case r := <-responses:
			if r.isFinalRefusal() {
				refusalCount++
			} else if r.err == nil {
				isConfirmed := slices.ContainsFunc(received, func(other *T) bool { return isEqual(r.result, other) })
				if isConfirmed && (agreed == nil || getSequence(r.result) > getSequence(agreed)) {
					agreed = r.result
				}
				received = append(received, r.result)
			}
		}
		if graceEnd == nil && (agreed != nil || refusalCount > 1) {
			graceEnd = time.After(agreementGracePeriod)
		}
	}
	return agreed
}

func getSequence(result any) uint64 {
	if sequenced, hasSequence := result.(interface{ GetSequence() uint64 }); hasSequence {
		return sequenced.GetSequence()
	}
	return 0
}
