// Package leaderlink is the part that operators and coordinators share: it tracks which referee
// replica leads, answers it with heartbeats and receives the directory. It is deterministic.
package leaderlink

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// announcementTimeout is how long the last announcement of a small pool's leader keeps lower terms from replacing it.
// Terms can decrease when the referee is restored from a backup.
const announcementTimeout = 4 * message.AnnouncementInterval

// Options are the dependencies of a Link. Callbacks run inside the loop.
type Options struct {
	Loop     eventloop.Loop
	Sender   message.Sender
	Referees []protocol.Party
	// Authority receives the authority changes that replicas announce.
	Authority *protocol.AuthorityTracker
	// MeasureLoad, if set, returns the CPU utilization as cpuload.Meter does.
	MeasureLoad func() int
	// GetCheckedIndex, if set, supplies CheckedIndex and LossTerm of message.Heartbeat.
	GetCheckedIndex func() (index, lossTerm uint64)
	// WallClock, if set, supplies the response to the leader's message.ClockSample.
	WallClock func() time.Time
	// OnLeader, if set, is called when the leader or its term changes, and when the leader reconnects.
	// The leader may have lost every earlier message by then.
	OnLeader func()
	// OnDirectory, if set, receives each directory of the leader and, while there is none, of any replica.
	// Its addresses come only from certified actions.
	OnDirectory func(*message.Directory)
	// OnRecovery, if set, receives each verified entry of a recovery with its record, also repeatedly.
	OnRecovery func(*record.CertifiedEntry, *record.SignedAction)
}

const proofRequestInterval = time.Second

// Link is a node's view of the referee replicas. Its methods must be called inside the loop.
type Link struct {
	options     Options
	isConnected []bool // By index in options.Referees.
	claims      []claim
	// recoveries holds the latest recovery that each replica has proven since it last connected.
	recoveries map[signature.PublicKey]certifiedRecovery
	// reportedLeaders holds each replica's latest message.LeaderReport.
	reportedLeaders map[signature.PublicKey]signature.PublicKey

	leader           signature.PublicKey
	hasLeader        bool
	term             uint64
	lastAnnouncement time.Duration

	// sharedNumber is that of the latest authority change that all connected replicas have been sent.
	sharedNumber uint32

	addresses []certifiedAddress
	// restartTerm is that of the latest recovery that any replica has proven, or 0.
	restartTerm uint64
	// requiredRestartTerm is the argument of the last RequireRecovery.
	requiredRestartTerm   uint64
	nextProofRequestTimes map[signature.PublicKey]time.Duration
	// operators is that of the last directory, or of the genesis.
	operators []signature.PublicKey

	heartbeat   message.Heartbeat
	isSuspended bool
}

// New returns a Link without a leader.
func New(options Options) *Link {
	if options.MeasureLoad == nil {
		options.MeasureLoad = func() int { return 0 }
	}
	if options.OnLeader == nil {
		options.OnLeader = func() {}
	}
	if options.OnDirectory == nil {
		options.OnDirectory = func(*message.Directory) {}
	}
	var operators []signature.PublicKey
	for _, admitted := range options.Authority.GetAuthority().Genesis.Operators {
		operators = append(operators, admitted.SigningKey)
	}
	return &Link{
		operators:   operators,
		options:     options,
		isConnected: make([]bool, len(options.Referees)),
		claims:      make([]claim, len(options.Referees)),

		recoveries:            make(map[signature.PublicKey]certifiedRecovery),
		reportedLeaders:       make(map[signature.PublicKey]signature.PublicKey),
		nextProofRequestTimes: make(map[signature.PublicKey]time.Duration),
	}
}

// FindReplica returns the index of key in Options.Referees, or -1.
func (l *Link) FindReplica(key signature.PublicKey) int {
	return protocol.FindParty(l.options.Referees, key)
}

// IsConnected reports whether the replica at index has a link.
func (l *Link) IsConnected(index int) bool { return l.isConnected[index] }

// GetRestartTerm returns the term of the latest recovery that the replica at index has proven on its link, or 0.
// A lost machine has a replica's key, but proves no recovery that has abandoned its branch.
func (l *Link) GetRestartTerm(index int) uint64 {
	return l.recoveries[l.options.Referees[index].Key].restartTerm
}

// RequireRecovery makes the Link ignore each replica until it proves a recovery of at least restartTerm.
func (l *Link) RequireRecovery(restartTerm uint64) {
	l.requiredRestartTerm = restartTerm
	for _, replica := range l.options.Referees {
		if l.isIgnored(replica.Key) {
			l.ForgetLeader(replica.Key)
		}
	}
}

// SuspendHeartbeats makes the node look offline while isSuspended is set, so that draws skip it.
func (l *Link) SuspendHeartbeats(isSuspended bool) { l.isSuspended = isSuspended }

func (l *Link) isIgnored(peer signature.PublicKey) bool {
	return l.recoveries[peer].restartTerm < l.requiredRestartTerm && l.FindReplica(peer) >= 0
}

// requestProof asks an ignored replica for its proof, which may have been lost, at most once per proofRequestInterval.
func (l *Link) requestProof(replica signature.PublicKey) {
	if now := l.options.Loop.Now(); now >= l.nextProofRequestTimes[replica] {
		l.nextProofRequestTimes[replica] = now + proofRequestInterval
		l.options.Sender.Send(replica, new(message.ActionRequest))
	}
}

// GetLeader returns the leader, if it is connected and has announced itself recently.
func (l *Link) GetLeader() (signature.PublicKey, bool) {
	return l.leader, l.hasLeader && l.isAnnouncementRecent()
}

// IsLeader reports whether peer is the replica that receives the heartbeats.
func (l *Link) IsLeader(peer signature.PublicKey) bool { return l.hasLeader && peer == l.leader }

// SendToLeader sends m to the leader, or drops it if there is none.
func (l *Link) SendToLeader(m message.Message) {
	if l.hasLeader {
		l.options.Sender.Send(l.leader, m)
	}
}

// SendToReferee sends m to the leader and, while GetLeader reports none, to every connected replica.
// It is for messages that a follower forwards.
func (l *Link) SendToReferee(m message.Message) {
	_, hasLeader := l.GetLeader()
	for index, party := range l.options.Referees {
		if l.IsLeader(party.Key) || !hasLeader && l.isConnected[index] {
			l.options.Sender.Send(party.Key, m)
		}
	}
}

// SetRegistration sets the registration that later heartbeats report.
func (l *Link) SetRegistration(registration message.Registration) {
	l.heartbeat.Registration = registration
}

func (l *Link) buildHeartbeat(announcementTime uint64) *message.Heartbeat {
	heartbeat := l.heartbeat
	heartbeat.AnnouncementTime = announcementTime
	if l.options.GetCheckedIndex != nil {
		heartbeat.CheckedIndex, heartbeat.LossTerm = l.options.GetCheckedIndex()
	}
	return &heartbeat
}

// HandleConnect records a new link to peer.
func (l *Link) HandleConnect(peer signature.PublicKey) {
	if index := l.FindReplica(peer); index >= 0 {
		l.isConnected[index] = true
		delete(l.recoveries, peer)
		l.ForgetLeader(peer) // If peer still leads, it announces that on the new link.
		l.shareAuthority(index)
	}
}

// HandleDisconnect records the loss of the link to peer.
func (l *Link) HandleDisconnect(peer signature.PublicKey) {
	if index := l.FindReplica(peer); index >= 0 {
		l.isConnected[index] = false
		l.ForgetLeader(peer)
	}
}

// ForgetLeader stops following peer, if it is the leader, until its next announcement.
func (l *Link) ForgetLeader(peer signature.PublicKey) {
	if index := l.FindReplica(peer); index >= 0 {
		l.claims[index].expiry = 0
	}
	if l.IsLeader(peer) {
		l.hasLeader = false
	}
}

// HandleMessage reports whether the Link consumes m: it is of one of the Link's types, or from an ignored replica.
func (l *Link) HandleMessage(from signature.PublicKey, m message.Message) bool {
	switch m.(type) {
	case *message.AuthorityChanges, *message.CertifiedAction, *message.RestoredAddress: // A later recovery needs these.
	default:
		if l.isIgnored(from) {
			l.requestProof(from)
			return true
		}
	}
	switch m := m.(type) {
	case *message.LeaderAnnouncement:
		if l.FindReplica(from) >= 0 {
			l.handleAnnouncement(from, m)
		}
	case *message.LeaderReport:
		if l.FindReplica(from) >= 0 {
			l.handleLeaderReport(from, m.Leader)
		}
	case *message.AuthorityChanges:
		validity.LearnAuthority(l.options.Authority, m.Changes)
		l.shareAuthority(-1)
	case *message.CertifiedAction:
		if l.FindReplica(from) >= 0 {
			l.handleAction(from, &m.CertifiedEntry, false)
		}
	case *message.RestoredAddress:
		if l.FindReplica(from) >= 0 {
			l.handleAction(from, &m.CertifiedEntry, true)
		}
	case *message.HeartbeatRequest:
		if l.FindReplica(from) >= 0 && !l.isSuspended {
			l.options.Sender.Send(from, l.buildHeartbeat(0))
		}
	case *message.ClockSample:
		if l.IsLeader(from) && l.options.WallClock != nil {
			l.SendToLeader(&message.ClockSample{Time: record.NewTimestamp(l.options.WallClock())})
		}
	case *message.Ping:
		if l.FindReplica(from) >= 0 {
			l.options.Sender.Send(from, (*message.Pong)(m))
		}
	case *message.LoadRequest:
		if l.IsLeader(from) {
			l.SendToLeader(m.NewReport(l.options.MeasureLoad()))
		}
	case *message.Directory:
		if _, hasLeader := l.GetLeader(); l.IsLeader(from) || !hasLeader && l.FindReplica(from) >= 0 {
			l.heartbeat.DirectoryRevision, l.operators = m.Revision, m.Operators
			l.publishDirectory()
		}
	default:
		return false
	}
	return true
}

// shareAuthority sends the known changes to the connected replicas that have not been sent them, which include the one
// at newIndex. A replica may have given a change to only some nodes, or a restored ledger may lack it.
func (l *Link) shareAuthority(newIndex int) {
	authority := l.options.Authority.GetAuthority()
	for index, party := range l.options.Referees {
		if authority.Number > 0 && l.isConnected[index] && (index == newIndex || authority.Number > l.sharedNumber) {
			l.options.Sender.Send(party.Key, &message.AuthorityChanges{Changes: authority.ListChanges(0)})
		}
	}
	l.sharedNumber = authority.Number
}

// GetPoolSize returns the message.LeaderAnnouncement.PoolSize of the current or last leader, or 0.
func (l *Link) GetPoolSize() uint32 {
	if index := l.FindReplica(l.leader); index >= 0 {
		return l.claims[index].poolSize
	}
	return 0
}
