package closing

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// A replica relays the next maxRelayCount of its pending reopenings every relayInterval.
	relayInterval = time.Second
	maxRelayCount = 128
)

// ReopeningReceived reports a tenant's unverified request to reopen a vault.
type ReopeningReceived struct{ Request *record.RequestClosing }

// PendingReopenings lists the verified requests that the ledger lacks. It is published after a change, to be stored.
type PendingReopenings []record.RequestClosing

// Transcode implements wire.Value.
func (p *PendingReopenings) Transcode(c *wire.Codec) {
	wire.List(c, (*[]record.RequestClosing)(p), math.MaxInt32)
}

// ReopeningsLoaded holds the PendingReopenings that were stored before a restart.
type ReopeningsLoaded struct{ Requests PendingReopenings }

// reopeningDue asks the leader's machine to propose a pending reopening. It repeats until the ledger decides that.
type reopeningDue struct{ request *record.RequestClosing }

// reopeningRelay keeps each valid reopening until the ledger decides it, and repeats it to all replicas. So one honest
// replica that has received it stops the others from signing the closing's steps, and any honest leader proposes it.
type reopeningRelay struct {
	*Context
	// requests is indexed by public key.
	requests map[string]*record.RequestClosing
	// storedCount is the length of the last PendingReopenings, and hasAddition is set if requests has gained one since.
	storedCount int
	hasAddition bool
	// relayOffset selects the next request to relay, in the order of public keys.
	relayOffset int
	timer       eventloop.Timer
}

func startReopeningRelay(c *Context) *reopeningRelay {
	r := &reopeningRelay{Context: c, requests: make(map[string]*record.RequestClosing)}
	machine.HandleEvent(c, func(event ReopeningReceived) { r.verifyRequest(event.Request) })
	machine.HandleEvent(c, func(event ReopeningsLoaded) {
		r.storedCount = len(event.Requests)
		for _, request := range event.Requests {
			r.addRequest(request)
		}
	})
	machine.HandleMessage(c, machine.RoleReplica, func(_ machine.Peer, notice *message.ReopeningNotice) {
		r.verifyRequest(&notice.RequestClosing)
	})
	return r
}

// hasReopening reports whether the tenant has asked to cancel closing.
func (r *reopeningRelay) hasReopening(closing *state.Closing) bool {
	request := r.requests[string(closing.Request.PublicKey)]
	return request != nil && closing.IsCanceledBy(request, r.GetView().GetRules())
}

func (r *reopeningRelay) isKnown(request *record.RequestClosing) bool {
	known := r.requests[string(request.PublicKey)]
	return known != nil && !r.isRevoked(known) &&
		cmp.Or(cmp.Compare(known.Sequence, request.Sequence), cmp.Compare(known.Expiry, request.Expiry)) >= 0
}

func (r *reopeningRelay) isRevoked(request *record.RequestClosing) bool {
	return machine.CheckCertificate(r.GetView().GetRegistry(), request.TenantKey) != nil
}

func (r *reopeningRelay) verifyRequest(request *record.RequestClosing) {
	if !request.IsReopening || r.isKnown(request) {
		return
	}
	view, command := r.GetView(), r.NewCommand(request)
	var err error
	r.Offload(func() { err = view.CheckCommand(command) }, func() {
		if err == nil && !r.isKnown(request) {
			r.addRequest(*request)
		}
	})
}

func (r *reopeningRelay) addRequest(request record.RequestClosing) {
	request.PublicKey = slices.Clone(request.PublicKey) // A message aliases its frame.
	r.requests[string(request.PublicKey)], r.hasAddition = &request, true
	r.scheduleRelay()
}

func (r *reopeningRelay) scheduleRelay() {
	if r.timer == nil && len(r.requests) > 0 {
		r.timer = r.Schedule(relayInterval, func() {
			r.timer = nil
			r.relayRequests(r.pruneRequests())
			r.scheduleRelay()
		})
	}
}

// isObsolete reports whether request can no longer cancel a closing. After a restart, the ledger may lack that closing.
func (r *reopeningRelay) isObsolete(request *record.RequestClosing) bool {
	view := r.GetView()
	vault, err := view.FindVaultByPublicKey(request.PublicKey)
	if errors.Is(err, ledger.ErrNotFound) {
		return true
	} else if err != nil {
		r.ReportFailure(err)
		return false
	}
	return r.isRevoked(request) || vault.CheckNotClosed() != nil ||
		view.GetClosingSequence(vault) >= request.Sequence && !vault.Closing.IsCanceledBy(request, view.GetRules())
}

// pruneRequests deletes the obsolete requests, and returns the others.
func (r *reopeningRelay) pruneRequests() (pending PendingReopenings) {
	for _, publicKey := range slices.Sorted(maps.Keys(r.requests)) {
		if request := r.requests[publicKey]; r.isObsolete(request) {
			delete(r.requests, publicKey)
		} else {
			pending = append(pending, *request)
		}
	}
	if len(pending) != r.storedCount || r.hasAddition && len(pending) > 0 {
		r.Publish(pending)
	}
	r.storedCount, r.hasAddition = len(pending), false
	return pending
}

func (r *reopeningRelay) relayRequests(pending PendingReopenings) {
	for range min(len(pending), maxRelayCount) {
		r.relayOffset = (r.relayOffset + 1) % len(pending)
		request := &pending[r.relayOffset]
		r.Publish(reopeningDue{request})
		for index, replica := range r.Genesis.Referees {
			if index != r.ReplicaIndex && r.IsConnected(replica.Key) {
				r.Send(replica.Key, &message.ReopeningNotice{RequestClosing: *request})
			}
		}
	}
}
