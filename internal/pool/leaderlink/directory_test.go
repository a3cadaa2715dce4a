package leaderlink_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/pool/leaderlink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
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

func TestAddressesThatPrecedeARecoveryAreMarked(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	restored := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	abandoned := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	now := ledgertest.Now
	certifyAction := func(f *ledgertest.Fixture, action record.Action) record.CertifiedEntry {
		signed := f.SignAction(action)
		signed.Expiry = record.NewTimestamp(now)
		signed.Approvals = ledgertest.SignAsQuorum(f.Genesis, signed.ComputeDigest(f.Genesis.ClusterID))
		index := f.CommitCommand(state.NewCommand(now, signed)).Index
		return *protocoltest.Require(ledgertest.CertifyView(f.GetView(), 3).ProveEntry(index))
	}
	referees := cluster.Genesis.Referees
	certifyAddress := func(f *ledgertest.Fixture, index int) record.CertifiedEntry {
		return certifyAction(f, &record.SetAddress{Node: referees[index].Name, Address: "host:1", APIAddress: "api:1"})
	}
	certifyAction(restored, &record.SetProtocolVersion{Version: 4})
	var endpoints []message.Endpoint
	link := leaderlink.New(leaderlink.Options{Loop: new(eventloop.Virtual), Referees: referees,
		Authority:   protocol.NewAuthorityTracker(cluster.Genesis),
		OnDirectory: func(directory *message.Directory) { endpoints = directory.Endpoints }})
	requireMarks := func(received message.Message, expected ...bool) {
		t.Helper()
		link.HandleMessage(referees[0].Key, received)
		hasMark := func(e message.Endpoint, mark bool) bool { return e.PrecedesRecovery == mark }
		if !slices.EqualFunc(endpoints, expected, hasMark) {
			t.Fatalf("the endpoints are %v, expected the marks %v", endpoints, expected)
		}
	}
	first := certifyAddress(restored, 0)
	requireMarks(&message.RestoredAddress{CertifiedEntry: first}, true)
	requireMarks(&message.CertifiedAction{CertifiedEntry: first}, false)
	requireMarks(&message.RestoredAddress{CertifiedEntry: first}, false)

	var lost record.CertifiedEntry
	for _, index := range []int{0, 4, 3, 2, 1} {
		lost = certifyAddress(abandoned, index)
	}
	requireMarks(&message.CertifiedAction{CertifiedEntry: lost}, false, false)
	now = now.Add(time.Second)
	recovery := certifyAction(restored, &record.RecoverReferee{RestartTerm: 1})
	if lost.Index <= recovery.Index {
		t.Fatalf("the lost address has index %d, expected more than %d", lost.Index, recovery.Index)
	}
	requireMarks(&message.CertifiedAction{CertifiedEntry: recovery}, true, true)
	requireMarks(&message.CertifiedAction{CertifiedEntry: certifyAddress(restored, 2)}, true, true, false)
}

func TestBranchDecidesWhetherAnAddressFollowsARecovery(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	restored := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	abandoned := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	commitAction := func(f *ledgertest.Fixture, clockOffset time.Duration, action record.Action) uint64 {
		signed := f.SignAction(action)
		signed.Expiry = record.NewTimestamp(ledgertest.Now.Add(clockOffset))
		signed.Approvals = ledgertest.SignAsQuorum(f.Genesis, signed.ComputeDigest(f.Genesis.ClusterID))
		return f.CommitCommand(state.NewCommand(ledgertest.Now.Add(clockOffset), signed)).Index
	}
	moved := cluster.Genesis.Coordinators[0]
	commitMove := func(f *ledgertest.Fixture, clockOffset time.Duration, address string) uint64 {
		return commitAction(f, clockOffset, &record.MoveNode{
			SetAddress:   record.SetAddress{Node: moved.Name, Address: address},
			ProposalTime: record.NewTimestamp(ledgertest.Now.Add(clockOffset))})
	}
	var endpoints []message.Endpoint
	link := leaderlink.New(leaderlink.Options{Loop: new(eventloop.Virtual), Referees: cluster.Genesis.Referees,
		Authority:   protocol.NewAuthorityTracker(cluster.Genesis),
		OnDirectory: func(directory *message.Directory) { endpoints = directory.Endpoints }})
	requireAddressAfter := func(expected string, replica int, f *ledgertest.Fixture, indices ...uint64) {
		t.Helper()
		for _, index := range indices {
			entry := protocoltest.Require(ledgertest.CertifyView(f.GetView(), 3).ProveEntry(index))
			link.HandleMessage(cluster.Genesis.Referees[replica].Key, &message.CertifiedAction{CertifiedEntry: *entry})
		}
		if !slices.Equal(endpoints, []message.Endpoint{{Key: moved.Key, Address: expected}}) {
			t.Fatalf("the endpoints are %v, expected %s without a mark", endpoints, expected)
		}
	}
	commitAction(restored, 0, &record.SetProtocolVersion{Version: 4})
	recoveryIndex := commitAction(restored, time.Hour, &record.RecoverReferee{RestartTerm: 1})
	for step, address := range []string{"first:1", "second:1", "third:1"} {
		index := commitMove(restored, time.Duration(step)*time.Second, address)
		requireAddressAfter(address, 0, restored, recoveryIndex, index)
		requireAddressAfter(address, 1, restored, index) // This replica withholds the recovery.
	}
	commitAction(abandoned, 0, &record.SetProtocolVersion{Version: 4})
	for step := range 8 { // The abandoned addresses reach later times and higher indices.
		index := commitMove(abandoned, time.Duration(step)*time.Hour, "lost:1")
		requireAddressAfter("third:1", 0, abandoned, index)
	}
}

func TestAddressFromAFastClockDoesNotOutrankALaterOne(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	moved := f.Genesis.Coordinators[0]
	certifyMove := func(address string, now time.Time) *message.CertifiedAction {
		signed := &record.SignedAction{Expiry: record.NewTimestamp(now), Action: &record.MoveNode{
			SetAddress: record.SetAddress{Node: moved.Name, Address: address}, ProposalTime: record.NewTimestamp(now)}}
		signed.Approvals = ledgertest.SignAsQuorum(f.Genesis, signed.ComputeDigest(f.Genesis.ClusterID))
		index := f.CommitCommand(state.NewCommand(now, signed)).Index
		return &message.CertifiedAction{CertifiedEntry: *protocoltest.Require(ledgertest.CertifyView(f.GetView(),
			3).ProveEntry(index))}
	}
	future, latest := certifyMove("future:1", ledgertest.Now.Add(8*time.Hour)), certifyMove("latest:1", ledgertest.Now)
	var endpoints []message.Endpoint
	link := leaderlink.New(leaderlink.Options{Loop: new(eventloop.Virtual), Referees: f.Genesis.Referees,
		Authority:   protocol.NewAuthorityTracker(f.Genesis),
		OnDirectory: func(directory *message.Directory) { endpoints = directory.Endpoints }})
	for _, received := range []message.Message{future, latest, future} {
		link.HandleMessage(f.Genesis.Referees[0].Key, received)
	}
	if !slices.Equal(endpoints, []message.Endpoint{{Key: moved.Key, Address: "latest:1"}}) {
		t.Errorf("the endpoints are %v, expected latest:1", endpoints)
	}
}
