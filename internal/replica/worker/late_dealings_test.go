package worker

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// lateDealingRun is a loaded worker, whose members answer every audit. Dealer 1 has used up its budget.
type lateDealingRun struct {
	*Node
	loop    eventloop.Virtual
	session *protocoltest.Session
	// auditedCount counts the dealings that member 2 has received, and forwardedCount the bodies for the replica.
	auditedCount, forwardedCount int
}

func (r *lateDealingRun) Send(to signature.PublicKey, m message.Message) {
	switch sent := m.(type) {
	case *message.DealingAuditRequest:
		if to == r.session.GetMember(2).SigningKey {
			r.auditedCount += len(sent.Dealings)
		}
		r.loop.Schedule(0, func() {
			r.HandleMessage(to, &message.DealingAuditResponse{SessionID: sent.Descriptor.SessionID,
				Dealers: protocol.NewIndexRange(1)})
		})
	case *message.UnusedDealings:
		r.forwardedCount += min(len(sent.Dealings[0].Dealing.Body), 1)
	}
}

func startLateDealingRun(t *testing.T) *lateDealingRun {
	cluster := protocoltest.NewCluster(4, 4, 3)
	r := &lateDealingRun{session: cluster.NewSession(group.Ed25519)}
	r.Node = NewNode(NodeOptions{Authority: protocol.NewAuthorityTracker(cluster.Genesis), Loop: &r.loop, Sender: r,
		Logger: slog.New(slog.DiscardHandler)})
	r.state.IsBusy = true
	for range 2000 { // This exceeds both the forwarding budget and the processor time.
		r.HandleMessage(r.session.GetDealer(1).SigningKey,
			&message.DealResponse{Dealing: protocol.Dealing{Body: []byte{1}}})
	}
	if r.forwardedCount != forwardingBurst {
		t.Fatalf("the worker has forwarded %d dealings, expected %d", r.forwardedCount, forwardingBurst)
	}
	r.forwardedCount = 0
	return r
}

// sendDealing delivers dealing from dealer 1, in a session that the worker knows by number.
func (r *lateDealingRun) sendDealing(number int, dealing *protocol.Dealing) {
	id := protocol.SessionID{1, byte(number), byte(number >> 8)}
	r.auditor.descriptors.Add(id, &protocol.SignedDescriptor{Descriptor: *r.session.Descriptor})
	r.HandleMessage(r.session.GetDealer(1).SigningKey, &message.DealResponse{SessionID: id, Dealing: *dealing})
}

func (r *lateDealingRun) newInvalidShare() *protocol.Dealing {
	var victims protocol.IndexSet
	victims.Add(2)
	return r.session.CorruptShares(1, victims, 1)
}

func TestWorkerAuditsLateDealingsBeyondItsBudget(t *testing.T) {
	r := startLateDealingRun(t)
	invalid := r.newInvalidShare()
	for number := range 2 * maxQueuedSessionCount {
		r.sendDealing(number/2, invalid)
	}
	r.loop.Advance(time.Minute)
	if r.auditedCount != maxQueuedSessionCount || r.forwardedCount != 0 {
		t.Errorf("the victim has received %d dealings and the replica %d, expected %d and 0", r.auditedCount,
			r.forwardedCount, maxQueuedSessionCount)
	}
}

func TestWorkerValidatesQueuedDealings(t *testing.T) {
	r := startLateDealingRun(t)
	forged := r.newInvalidShare()
	r.sendDealing(0, r.session.SignDealing(1, forged.Header.Constant, []byte("malformed")))
	forged.Header.Signature[0]++
	r.sendDealing(1, forged)
	r.sendDealing(2, r.session.CorruptShares(3, protocol.NewIndexRange(2), 1))
	r.loop.Advance(time.Minute)
	if r.auditedCount != 0 || r.forwardedCount != 1 {
		t.Errorf("a member has received %d dealings and the replica %d, expected only the malformed one at the replica",
			r.auditedCount, r.forwardedCount)
	}
}

func TestFullQueueOfLateDealingsDropsAnyOfItsSessions(t *testing.T) {
	r := startLateDealingRun(t)
	invalid := r.newInvalidShare()
	for number := range 2 * maxQueuedSessionCount {
		r.sendDealing(number, invalid)
	}
	olderCount := 0
	for _, id := range r.lateDealings.sessions.Keys()[:maxQueuedSessionCount] {
		s, _ := r.lateDealings.sessions.Peek(id)
		olderCount += len(s.dealings)
	}
	// The mean is 188, and the standard deviation about 7.
	if queuedCount := len(r.lateDealings.queue); queuedCount != maxQueuedSessionCount || olderCount < 100 ||
		olderCount > 280 {
		t.Errorf("%d of %d queued sessions are from the older half, expected about 188 of %d", olderCount, queuedCount,
			maxQueuedSessionCount)
	}
}

func TestKnownIssueWorkerSamplesLateDealingsBeyondItsQueue(t *testing.T) {
	r := startLateDealingRun(t)
	invalid := r.newInvalidShare()
	for number := range maxQueuedSessionCount + 1 {
		r.sendDealing(number, invalid)
	}
	r.loop.Advance(time.Minute)
	knownissue.Bug{Name: "worker-drops-late-dealings"}.ExpectFailure(t, func() error {
		if r.auditedCount <= maxQueuedSessionCount {
			return fmt.Errorf("the victim has received %d of %d late dealings", r.auditedCount, maxQueuedSessionCount+1)
		}
		return nil
	})
}
