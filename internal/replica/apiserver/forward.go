package apiserver

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/network/netdial"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// callerHeader carries the original caller's identity key. Only a referee replica may send it.
	callerHeader = "Keyforge-Caller"
	// leaderTimeout is how long a request waits for a usable leader, which covers a normal election.
	leaderTimeout      = time.Second
	leaderPollInterval = 25 * time.Millisecond
)

type serviceClient = keyforgev1.KeyforgeServiceClient

// peerLinks holds the connections to the other replicas' APIs.
type peerLinks struct {
	mutex       sync.Mutex
	linkByIndex map[int]*apilink.Link
	// serverKeys holds the key that each link accepts.
	serverKeys [protocol.RefereeCount]signature.PublicKey
}

// getLink returns the link to a replica, and replaces it if the replica's address or key has changed.
func (s *server) getLink(index int) (*apilink.Link, error) {
	address, err := s.getAPIAddress(index)
	if err != nil {
		return nil, err
	}
	s.peers.mutex.Lock()
	defer s.peers.mutex.Unlock()
	link, key := s.peers.linkByIndex[index], s.getAuthority().Referees[index].Key
	if link != nil && link.GetAddress() == address && s.peers.serverKeys[index] == key {
		return link, nil
	}
	if link != nil {
		link.Close()
	}
	dialer := &netdial.Dialer{SourceHost: s.Settings.SourceHost}
	link = apilink.New(apilink.Options{Address: address, TLS: s.identity.NewDialConfig(key), Authority: s.Authority,
		Dial: dialer.DialContext, FallbackDial: s.newTunnelDial(index)})
	s.peers.linkByIndex[index], s.peers.serverKeys[index] = link, key
	return link, nil
}

func (p *peerLinks) closeLinks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.linkByIndex {
		link.Close()
	}
}

// serveOnLeader calls serve. If that returns refusal.ErrNotLeader, it sends the request to the leader with method.
func serveOnLeader[Request, Response any](
	ctx context.Context, s *server, request Request,
	serve func(context.Context, Request) (Response, error),
	method func(serviceClient, context.Context, Request) (Response, error),
) (Response, error) {
	var deadline time.Time
	for {
		leadership, startTime := s.Backend.WatchLeader(), time.Now()
		response, err := serve(ctx, request)
		if errors.Is(err, refusal.ErrNotLeader) {
			if getCaller(ctx).isForwarded {
				return response, s.newQuorumRefusal(err)
			}
			// After a change of the leader, serve may relay again, which needs no new connection.
			err = errNoLeader
			if leadership.Err() == nil {
				response, err = forwardRequest(ctx, s, request, method)
			}
		}
		if !errors.Is(err, errNoLeader) {
			return response, err
		}
		// A leader that held the request for long and was then replaced starts a new wait.
		if deadline.IsZero() || leadership.Err() != nil && time.Since(startTime) > leaderTimeout {
			deadline = time.Now().Add(getResponseTimeout(ctx, leaderTimeout))
		}
		if time.Until(deadline) < leaderPollInterval {
			return response, s.newQuorumRefusal(err)
		}
		RunBlocking(ctx, func() { eventloop.SleepUnlessDone(leadership, leaderPollInterval) })
		if ctx.Err() != nil {
			return response, ctx.Err()
		}
	}
}

var errNoLeader = errors.New("no leader is reachable")

// forwardRequest makes one attempt, which a change of the leader ends. Its error wraps errNoLeader if
// another attempt may succeed.
func forwardRequest[Request, Response any](
	ctx context.Context, s *server, request Request, method func(serviceClient, context.Context, Request) (Response,
		error),
) (response Response, err error) {
	leadership := s.Backend.WatchLeader()
	leader, isKnown := s.Backend.GetLeader()
	if !isKnown || leader == s.ownIndex {
		return response, errNoLeader
	}
	link, err := s.getLink(leader)
	if err != nil {
		return response, err
	}
	outgoing, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leadership, cancel)()
	outgoing, call := connect.NewClientContext(outgoing)
	call.RequestHeader().Set(callerHeader, getCaller(ctx).key.String())
	RunBlocking(ctx, func() {
		defer s.forwardSlots.acquireSlots(outgoing, 1).releaseSlots()
		response, err = method(link.Service, outgoing, request)
	})
	if err == nil {
		return response, nil
	}
	refused := apilink.ParseRefusal(err)
	switch {
	case refused != nil && refused.Reason == refusal.Unauthenticated:
		// This replica has authenticated the caller, so its own key is replaced or its ledger is behind.
		return response, s.newQuorumRefusal(fmt.Errorf("%s refused the forwarded request: %w",
			s.getReplicaName(leader), refused))
	case refused != nil && refused.Reason != refusal.NoQuorum:
		return response, leaderRefusal{refused}
	case ctx.Err() != nil:
		return response, ctx.Err()
	case refused != nil || apilink.IsConnectionError(err):
		return response, fmt.Errorf("%w (%s: %s)", errNoLeader, s.getReplicaName(leader), err.Error())
	default:
		return response, fmt.Errorf("forward to %s: %w", s.getReplicaName(leader), err)
	}
}

// newQuorumRefusal explains cause with the replica's most severe problem.
func (s *server) newQuorumRefusal(cause error) *refusal.Error {
	message := fmt.Sprintf("%s: %v", s.getReplicaName(s.ownIndex), cause)
	if problems := s.Backend.GetStatus().Problems; len(problems) > 0 {
		message += "; " + formatProblem(convertProblem(problems[0]))
	}
	return &refusal.Error{Reason: refusal.NoQuorum, Message: message}
}

func formatProblem(problem *keyforgev1.Problem) string {
	return strings.TrimSuffix(problem.GetDescription()+"; "+problem.GetRemedy(), "; ")
}

// getResponseTimeout returns limit or, if the caller's deadline is nearer, the time after which a
// response that says why the request could not finish still reaches the caller.
func getResponseTimeout(ctx context.Context, limit time.Duration) time.Duration {
	const maxResponseMargin = 300 * time.Millisecond
	if deadline, ok := ctx.Deadline(); ok {
		remaining := time.Until(deadline)
		return min(limit, remaining-min(remaining/4, maxResponseMargin))
	}
	return limit
}
