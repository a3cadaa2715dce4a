package leaderlink_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/leaderlink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestOnlyTheLatestCertifiedAddressIsFollowed(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	liar, moved := f.Genesis.Referees[0], f.Genesis.Referees[1]
	certifyAddress := func(address string) *message.CertifiedAction {
		index := f.CommitBody(f.SignAction(&record.SetAddress{Node: moved.Name, Address: address, APIAddress: "api:1"})).Index
		return &message.CertifiedAction{CertifiedEntry: *protocoltest.Require(ledgertest.CertifyView(f.GetView(),
			3).ProveEntry(index))}
	}
	older, latest, uncertified := certifyAddress("older:1"), certifyAddress("latest:1"), certifyAddress("uncertified:1")
	uncertified.Checkpoint.Approvals = uncertified.Checkpoint.Approvals[:2]
	var endpoints []message.Endpoint
	link := leaderlink.New(leaderlink.Options{Loop: new(eventloop.Virtual), Referees: f.Genesis.Referees,
		Authority:   protocol.NewAuthorityTracker(f.Genesis),
		OnDirectory: func(directory *message.Directory) { endpoints = directory.Endpoints }})
	forged := &message.Directory{Endpoints: []message.Endpoint{{Key: moved.Key, Address: "forged:1"}}}
	for _, received := range []message.Message{latest, older, uncertified, forged} {
		link.HandleMessage(liar.Key, received)
		if !slices.Equal(endpoints, []message.Endpoint{{Key: moved.Key, Address: "latest:1"}}) {
			t.Fatalf("the endpoints are %v", endpoints)
		}
	}
}
