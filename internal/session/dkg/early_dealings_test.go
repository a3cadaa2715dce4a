package dkg_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestEarlyDealRequestNeedsAReplicaAndACoordinatorAndChargesTheReplica(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	replica, coordinator := cluster.Genesis.Referees[0].Key, cluster.Genesis.Coordinators[0].Key
	isAnswered := func(from, recipient signature.PublicKey) bool {
		previousCount := h.messageCount
		h.members[s.Members[0].SigningKey].HandleMessage(from,
			&message.EarlyDealRequest{DealRequest: message.DealRequest{Signed: s.Signed}, Coordinator: recipient})
		return h.messageCount > previousCount
	}
	if isAnswered(coordinator, coordinator) || isAnswered(replica, s.Members[1].SigningKey) ||
		!isAnswered(replica, coordinator) {
		t.Fatal("expected a dealing only for a replica's request that names a coordinator")
	}
	for range 32 {
		isAnswered(replica, coordinator)
	}
	if isAnswered(replica, coordinator) || !h.answersDealRequest(0, s.Signed) {
		t.Fatal("expected repeated requests to exhaust only the replica's budget")
	}
}
