package leaderlink

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

var first, second, unknownPeer = signature.PublicKey{1}, signature.PublicKey{2}, signature.PublicKey{9}

type fixture struct {
	*Link
	loop           eventloop.Virtual
	heartbeats     map[signature.PublicKey][]message.Heartbeat
	leaderCount    int
	directoryCount int
}

func (f *fixture) Send(to signature.PublicKey, m message.Message) {
	if _, isQuery := m.(*message.LeaderQuery); !isQuery {
		f.heartbeats[to] = append(f.heartbeats[to], *m.(*message.Heartbeat))
	}
}

func newFixture() *fixture {
	f := &fixture{heartbeats: make(map[signature.PublicKey][]message.Heartbeat)}
	f.Link = New(Options{
		Loop: &f.loop, Sender: f, Referees: []protocol.Party{{Key: first}, {Key: second}},
		Authority: protocol.NewAuthorityTracker(new(protocol.Genesis)),
		OnLeader:  func() { f.leaderCount++ }, OnDirectory: func(*message.Directory) { f.directoryCount++ },
	})
	f.HandleConnect(first)
	f.HandleConnect(second)
	return f
}

func (f *fixture) announceLeader(from signature.PublicKey, term uint64) {
	f.HandleMessage(from, &message.LeaderAnnouncement{Term: term})
}

func TestFollowsHighestTerm(t *testing.T) {
	f := newFixture()
	f.announceLeader(first, 1)
	f.announceLeader(second, 2)
	f.announceLeader(first, 1)
	f.announceLeader(second, 2)
	f.announceLeader(unknownPeer, 3)
	f.loop.Advance(3 * message.HeartbeatInterval)
	if !f.IsLeader(second) || f.leaderCount != 2 || len(f.heartbeats[first]) != 1 || len(f.heartbeats[second]) != 2 {
		t.Fatalf("leader is %s after %d changes, with heartbeats %v", f.leader, f.leaderCount, f.heartbeats)
	}
}

func TestAcceptsLowerTermAfterTimeout(t *testing.T) {
	f := newFixture()
	f.announceLeader(first, 100)
	f.loop.Advance(announcementTimeout)
	if _, hasLeader := f.GetLeader(); hasLeader {
		t.Fatal("a silent leader is still reported")
	}
	f.announceLeader(second, 2)
	if leader, hasLeader := f.GetLeader(); !hasLeader || leader != second {
		t.Fatalf("leader is %s, expected the replica with the lower term", leader)
	}
}

func TestReconnectStopsHeartbeatsAndReportsLeaderAgain(t *testing.T) {
	f := newFixture()
	f.announceLeader(first, 1)
	f.HandleDisconnect(first)
	f.loop.Advance(3 * message.HeartbeatInterval)
	f.HandleConnect(first)
	f.announceLeader(first, 1)
	if f.leaderCount != 2 || len(f.heartbeats[first]) != 2 {
		t.Fatalf("%d leader reports and %d heartbeats, expected 2 of each", f.leaderCount, len(f.heartbeats[first]))
	}
}

func TestHeartbeatReportsOnlyLeadersDirectory(t *testing.T) {
	f := newFixture()
	f.announceLeader(first, 1)
	f.HandleMessage(first, &message.Directory{Revision: 4})
	f.HandleMessage(second, &message.Directory{Revision: 9})
	f.HandleMessage(first, &message.LeaderAnnouncement{Term: 1, SendTime: 7})
	if heartbeat := f.heartbeats[first][1]; heartbeat.DirectoryRevision != 4 || heartbeat.AnnouncementTime != 7 ||
		f.directoryCount != 1 {
		t.Fatalf("heartbeat is %+v after %d directories", heartbeat, f.directoryCount)
	}
}

func TestLeaderOfALargePoolHasALongerTimeout(t *testing.T) {
	f := newFixture()
	f.HandleMessage(first, &message.LeaderAnnouncement{Term: 1, PoolSize: 3000})
	for _, expected := range []bool{true, false} {
		f.loop.Advance(announcementTimeout)
		if _, hasLeader := f.GetLeader(); hasLeader != expected {
			t.Fatalf("hasLeader is %t at %v, expected %t", hasLeader, f.loop.Now(), expected)
		}
	}
}
