package pads

import (
	"log/slog"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// harness is the network of one process of dealer 1. Replica 0 leads.
type harness struct {
	*Inventory
	loop    eventloop.Virtual
	cluster *protocoltest.Cluster
	session *protocoltest.Session
	// sent holds the messages for each replica.
	sent [protocol.RefereeCount][]message.Message
}

func newHarness(process string) *harness {
	h := &harness{cluster: protocoltest.NewCluster(7, 7, 5)}
	h.session = h.cluster.NewSession(group.Secp256k1)
	h.Inventory = NewInventory(Config{Genesis: h.cluster.Genesis, Loop: &h.loop, Sender: h, Links: h,
		GetKeyring: func(uint32) *protocol.Keyring { return h.cluster.Operators[0].Keyring },
		Random:     protocoltest.NewRandom(process), Logger: slog.New(slog.DiscardHandler)})
	return h
}

func (h *harness) IsConnected(int) bool { return true }

func (h *harness) IsLeader(peer signature.PublicKey) bool {
	return peer == h.cluster.Genesis.Referees[0].Key
}

func (h *harness) Send(to signature.PublicKey, m message.Message) {
	replica := protocol.FindParty(h.cluster.Genesis.Referees, to)
	h.sent[replica] = append(h.sent[replica], m)
}

// answerOrders waits for the next orders, and returns the batches for all that replica has not answered.
func (h *harness) answerOrders(replica int) *message.PadDelivery {
	h.loop.Advance(flushDelay)
	return h.createDelivery(replica)
}

func (h *harness) createDelivery(replica int) *message.PadDelivery {
	delivery := new(message.PadDelivery)
	for _, sent := range h.sent[replica] {
		orders, isOrders := sent.(*message.PadOrders)
		if !isOrders {
			continue
		}
		for _, order := range orders.Orders {
			ranges := []protocol.PadRange{{Dealer: h.session.Members[0], Curve: order.Scope.Curve, Nonce: orders.Nonce,
				Start: order.Start, Count: order.Count}}
			commitments := protocoltest.Require(h.cluster.Operators[order.Recipient].Keyring.CommitPads(ranges))
			delivery.Batches = append(delivery.Batches, protocoltest.Require(commitments.SplitBatches(h.session.ClusterID,
				&h.session.Members[order.Recipient], ranges))...)
		}
	}
	h.sent[replica] = nil
	return delivery
}

func (h *harness) takePads(recipients protocol.IndexSet) []protocol.SignedPad {
	return h.TakePads(h.session.Session, 1, recipients)
}

func TestNoPadIsReturnedTwice(t *testing.T) {
	seen := make(map[string]bool)
	for _, process := range []string{"first", "duplicate"} {
		h := newHarness(process)
		var deliveries []*message.PadDelivery
		for round := range 30 {
			for _, pad := range h.takePads(0b1100000) {
				if seen[string(pad.Commitment)] {
					t.Fatalf("the %s process returned pad %d again in round %d", process, pad.Index, round)
				}
				seen[string(pad.Commitment)] = true
			}
			if round%7 == 6 {
				h.streams.Purge()
			}
			deliveries = append(deliveries, h.answerOrders(4))
			for _, delivery := range deliveries { // A faulty replica replays all earlier ones.
				h.HandleDelivery(4, delivery)
			}
		}
	}
	if len(seen) < 90 {
		t.Errorf("only %d pads were returned", len(seen))
	}
}

func TestMissingPadSpendsNoOtherAndOrdersForListedRecipients(t *testing.T) {
	h := newHarness("first")
	h.takePads(0b0100000)
	h.HandleDelivery(4, h.answerOrders(4))
	if pads := h.takePads(0b1100000); pads != nil || h.CountPads() != minReserve+1 {
		t.Fatalf("%d pads were returned and %d remain, expected 0 and %d", len(pads), h.CountPads(), minReserve+1)
	}
	scope := h.sent[4][1].(*message.PadRecipientQuery).Scope
	for _, members := range [][]protocol.Member{h.session.Members[2:4], h.session.Members[4:5]} { // One is unrequested.
		h.HandleRecipientList(4, &message.PadRecipientList{Next: message.PadRecipientQuery{Scope: scope},
			Recipients: members})
	}
	for _, replica := range []int{4, 2, 1} { // The prefetches for operators 2 and 3 go to the last two.
		h.HandleDelivery(replica, h.answerOrders(replica))
	}
	if h.takePads(0b0001100) == nil || h.takePads(0b1100000) == nil || h.takePads(0b0010000) != nil {
		t.Error("expected pads for members 3, 4, 6 and 7, and none for member 5")
	}
}

func TestInvalidDeliveryIsIgnoredAndOtherReplicasSupplyThePads(t *testing.T) {
	h := newHarness("first")
	h.takePads(0b1000000)
	forged := h.answerOrders(4)
	forged.Batches[0].Commitments[5] ^= 1
	h.HandleDelivery(4, forged)
	if h.CountPads() != 0 || h.listRelays()[0] != 3 || len(h.answerOrders(0).Batches) != 0 {
		t.Fatalf("%d pads are stored, and the relay is replica %d; expected 0 and 3", h.CountPads(), h.listRelays()[0])
	}
	h.loop.Advance(relayTimeout)
	h.HandleDelivery(0, h.answerOrders(0))
	if h.takePads(0b1000000) == nil {
		t.Error("the leader's delivery supplied no pad")
	}
}

func TestOneReplicaCannotDelayTheCommitmentsForAnother(t *testing.T) {
	h := newHarness("first")
	committer, request := NewCommitter(h.config), &message.PadCommitmentRequest{Epoch: 1}
	for range protocol.MaxPadRangeCount { // The invalid ranges are charged, and cost the test nothing.
		request.Ranges = append(request.Ranges, protocol.PadRange{})
	}
	for range padBurst / protocol.MaxPadCount {
		committer.HandleRequest(1, h.cluster.Genesis.Referees[1].Key, request)
	}
	request = &message.PadCommitmentRequest{Epoch: 1,
		Ranges: []protocol.PadRange{{Dealer: h.session.Members[1], Curve: group.Ed25519, Count: 1}}}
	committer.HandleRequest(1, h.cluster.Genesis.Referees[1].Key, request)
	committer.HandleRequest(2, h.cluster.Genesis.Referees[2].Key, request)
	h.loop.Advance(time.Second)
	if len(h.sent[1]) != 0 || len(h.sent[2]) != 1 {
		t.Errorf("the replicas received %d and %d responses, expected 0 and 1", len(h.sent[1]), len(h.sent[2]))
	}
}
