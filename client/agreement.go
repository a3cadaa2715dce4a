package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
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
	// remainingCallDelay is how long a round that prefers two followers waits for them.
	remainingCallDelay = 100 * time.Millisecond
	// spareLinkDelay precedes each probe by which a round looks for a further replica.
	spareLinkDelay = minProbeDelay + stallMargin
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

// endpointRound is the state of one callEndpoints.
type endpointRound[T any] struct {
	read            agreedRead[T]
	needsTwoResults bool
	// reached holds the keys of the replicas that have sent a response header, and respondents of those whose result or
	// final refusal counts.
	reached, respondents sync.Map
	resultCount          atomic.Int32
	hasConnectionError   atomic.Bool
	// firstLinks, if set, are called at once, and the others when remainingStart is closed.
	firstLinks     []*replicaLink
	remainingStart <-chan struct{}
}

// preferTwoFollowers delays the calls of the other replicas by remainingCallDelay, or until callRemaining.
func (r *endpointRound[T]) preferTwoFollowers(ctx context.Context, c *Client) (callRemaining func()) {
	ctx, callRemaining = context.WithTimeout(ctx, remainingCallDelay)
	first, preferred := chooseFollower(c.replicas), choosePreferred(c.replicas)
	if second := c.replicas.findNextLink(first, func(link *replicaLink) bool {
		return link.index != preferred && link.isUsable()
	}); second != nil && !c.replicas.hasSharedAddresses() {
		r.firstLinks, r.remainingStart = []*replicaLink{c.replicas.links[first], second}, ctx.Done()
	}
	return callRemaining
}

// callEndpoints calls read for every endpoint at once. The channel receives at most one result or final refusal from
// each replica, and is closed once every endpoint's call has ended. While one is overdue, the spare links look for
// further replicas behind the same addresses.
func callEndpoints[T any](ctx context.Context, c *Client, read agreedRead[T]) <-chan endpointResponse[T] {
	return (&endpointRound[T]{read: read}).startCalls(ctx, c)
}

// callEndpointsForTwoResults is callEndpoints for a caller that cannot use a single result. If that is all, and another
// endpoint has no connection, the channel stays open until a spare link has a response.
func callEndpointsForTwoResults[T any](ctx context.Context, c *Client, read agreedRead[T]) <-chan endpointResponse[T] {
	return (&endpointRound[T]{read: read, needsTwoResults: true}).startCalls(ctx, c)
}

func (r *endpointRound[T]) startCalls(ctx context.Context, c *Client) <-chan endpointResponse[T] {
	responses := make(chan endpointResponse[T], len(c.replicas.links))
	spareContext, cancelSpareCalls := context.WithCancel(ctx)
	spareResponse, signalSpareResponse := context.WithCancel(ctx)
	var endpointCalls, spareCalls sync.WaitGroup
	for index, link := range c.replicas.links {
		if index < c.GetEndpointCount() {
			endpointCalls.Go(func() {
				if r.firstLinks != nil && !slices.Contains(r.firstLinks, link) {
					if <-r.remainingStart; ctx.Err() != nil {
						return
					}
				}
				responses <- r.callLink(ctx, link)
			})
			continue
		}
		spareCalls.Go(func() {
			if r.waitForOtherReplica(spareContext, link) {
				responses <- r.callLink(spareContext, link)
				signalSpareResponse()
			}
		})
	}
	go func() {
		defer signalSpareResponse()
		endpointCalls.Wait()
		if r.needsTwoResults && r.resultCount.Load() == 1 && r.hasConnectionError.Load() {
			context.AfterFunc(spareResponse, cancelSpareCalls)
		} else {
			cancelSpareCalls()
		}
		spareCalls.Wait()
		close(responses)
	}()
	return responses
}

func (r *endpointRound[T]) callLink(ctx context.Context, link *replicaLink) endpointResponse[T] {
	var serverKey signature.PublicKey
	result, err := r.read(context.WithValue(ctx, serverKeyKey{}, func(key signature.PublicKey) {
		serverKey = key
		r.reached.Store(key, nil)
	}), link.Service)
	if (err == nil || endpointResponse[T]{err: err}.isFinalRefusal()) && serverKey != (signature.PublicKey{}) {
		if _, isRepeated := r.respondents.LoadOrStore(serverKey, nil); isRepeated {
			result, err = nil, errRepeatedReplica
			link.set.hasRepeatedReplica.Store(true)
		}
	}
	if err == nil {
		r.resultCount.Add(1)
	} else if serverKey == (signature.PublicKey{}) {
		r.hasConnectionError.Store(true)
	}
	// A load balancer keeps an established connection, also to a replica that cannot serve.
	if refusal := parseRefusal(err); err != nil && !errors.Is(err, context.Canceled) &&
		(refusal == nil || errors.Is(refusal, ErrUnavailable)) && link.set.hasSharedAddresses() {
		link.RetireConnections()
	}
	return endpointResponse[T]{result, err}
}

// waitForOtherReplica reconnects link until it leads to a replica with a quorum that the round has not reached, or ctx
// ends. It sends only probes, so that a slow response is not transferred twice.
func (r *endpointRound[T]) waitForOtherReplica(ctx context.Context, link *replicaLink) (found bool) {
	var serverKey signature.PublicKey
	ctx = context.WithValue(ctx, serverKeyKey{}, func(key signature.PublicKey) { serverKey = key })
	for eventloop.SleepUnlessDone(ctx, spareLinkDelay) && !link.set.closed.Load() {
		request, err := link.newProbeRequest(ctx)
		if err != nil {
			return false
		}
		response, err := identifyingClient{link.Link}.Do(request)
		if err != nil {
			continue
		}
		_ = response.Body.Close()
		if response.StatusCode < http.StatusInternalServerError {
			if _, isRepeated := r.reached.LoadOrStore(serverKey, nil); !isRepeated {
				return true
			}
		}
		link.RetireConnections()
	}
	return false
}

var errRepeatedReplica = errors.New("another endpoint reaches the same replica")

// serverKeyKey is the context key of a func(signature.PublicKey) that receives the key of the responding replica.
type serverKeyKey struct{}

// identifyingClient serves serverKeyKey.
type identifyingClient struct{ *apilink.Link }

// Do implements connect.HTTPClient.
func (c identifyingClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Link.Do(request)
	if receiveKey, ok := request.Context().Value(serverKeyKey{}).(func(signature.PublicKey)); ok && err == nil {
		serverKey, _ := identity.GetPeerKey(*response.TLS) // The handshake has verified the key.
		receiveKey(serverKey)
	}
	return response, err
}

// findAgreedResult asks every endpoint once. It returns nil unless two of them report the same result.
func findAgreedResult[T any](
	ctx context.Context, c *Client, read agreedRead[T], isEqual func(a, b *T) bool,
) (agreed *T) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	responses := callEndpointsForTwoResults(ctx, c, read)
	var received []*T
	var graceEnd <-chan time.Time
	refusalCount := 0
	for {
		select {
		case <-graceEnd:
			return agreed
		case r, isOpen := <-responses:
			if !isOpen {
				return agreed
			}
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
}

func getSequence(result any) uint64 {
	if sequenced, hasSequence := result.(interface{ GetSequence() uint64 }); hasSequence {
		return sequenced.GetSequence()
	}
	return 0
}
