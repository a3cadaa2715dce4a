package adversary

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	// envelopeSize is that of the version and the two boot nonces that start a replication message.
	envelopeSize = 17
	// raftKind follows the envelope of a Raft message, and commandKind starts a Raft entry with a state.Command.
	raftKind, commandKind = 1, 1
	// starvationDuration is how long two followers receive no entry.
	starvationDuration = 6 * time.Second
)

// raftMessage is a replication message that holds a Raft message. Package replication does not export its encoding.
type raftMessage struct {
	envelope                                 [envelopeSize]byte
	messageType                              uint8
	term, logTerm, index, commit, rejectHint uint64
	isRejection                              bool
	context                                  []byte
	entries                                  []raftEntry
	// abbreviated holds the offset and the checksum of each entry that lacks its key record.
	abbreviated         [][2]uint32
	incarnationsVersion uint64
}

type raftEntry struct {
	term uint64
	data []byte
}

// Transcode implements wire.Value.
func (e *raftEntry) Transcode(c *wire.Codec) {
	wire.Uint(c, &e.term)
	c.Bytes(&e.data, math.MaxInt32)
}

// Transcode implements wire.Value.
func (m *raftMessage) Transcode(c *wire.Codec) {
	c.Fixed(m.envelope[:])
	c.Version(raftKind)
	wire.Uint(c, &m.messageType)
	for _, field := range []*uint64{&m.term, &m.logTerm, &m.index, &m.commit} {
		wire.Uint(c, field)
	}
	c.Bool(&m.isRejection)
	wire.Uint(c, &m.rejectHint)
	c.Bytes(&m.context, math.MaxInt32)
	wire.List(c, &m.entries, math.MaxInt32)
	wire.ListFunc(c, &m.abbreviated, math.MaxInt32, func(fields *[2]uint32, c *wire.Codec) {
		wire.Uint(c, &fields[0])
		wire.Uint(c, &fields[1])
	})
	wire.Uint(c, &m.incarnationsVersion)
}

func (m *raftMessage) hasType(messageType raftpb.MessageType) bool {
	return m.messageType == uint8(messageType)
}

// raftAttacks is the state of the attacks in which a leader gives two followers another log than its own.
type raftAttacks struct {
	// followers holds the two victims.
	followers []signature.PublicKey
	// starvationEnd is the time until which they receive no entry, and staleIndex a Raft index that they have applied.
	starvationEnd time.Duration
	staleIndex    uint64
}

// changeRole hands over leadership, or takes it by telling the node that the leader hands over.
func (r *Replica) changeRole(shouldLead bool) {
	leadership := r.node.GetLeadership()
	if shouldLead == r.node.IsLeading() || leadership.Leader == 0 || r.Loop.Now() < r.nextElectionTime {
		return
	}
	r.nextElectionTime = r.Loop.Now() + time.Second
	if !shouldLead {
		_, err := r.node.GetReplica().TransferLeadership(0)
		r.logFailure(err)
		return
	}
	leader := r.Genesis.Referees[leadership.Leader-1].Key
	r.Handler.HandleMessage(leader, &message.Replication{Payload: wire.Encode(&raftMessage{envelope: r.envelopes[leader],
		messageType: uint8(raftpb.MsgTimeoutNow), term: leadership.Term})})
	r.reportAttack("take-leadership", cheat.StageInjected)
}

func (r *Replica) listPeers() []protocol.Party {
	return slices.Delete(slices.Clone(r.Genesis.Referees), int(r.index), int(r.index)+1)
}

// drawFollowers selects the two victims, and returns their names.
func (r *Replica) drawFollowers() (names []string) {
	peers := r.listPeers()
	r.followers = nil
	for _, index := range r.random.Perm(len(peers))[:2] {
		r.followers, names = append(r.followers, peers[index].Key), append(names, peers[index].Name)
	}
	return names
}

func (r *Replica) isStarving() bool { return r.isActive && r.Loop.Now() < r.starvationEnd }

// starveFollowers keeps two followers connected, and tells them that their ledgers are current.
func (r *Replica) starveFollowers(t *target) bool {
	if !r.node.IsLeading() || r.isStarving() || r.forkIndex > 0 { // A fork keeps the victims that it has reported.
		return false
	}
	r.drawFollowers()
	r.starvationEnd, r.staleIndex = r.Loop.Now()+starvationDuration, r.node.GetReplica().GetStatus().AppliedIndex
	return true
}

// rewriteForFollower returns the message that a victim receives in place of sent, or nil.
func (r *Replica) rewriteForFollower(follower signature.PublicKey, sent message.Message) message.Message {
	if r.forkIndex > 0 {
		return r.rewriteForOtherBranch(follower, sent)
	}
	var m raftMessage
	replicationMessage, isReplication := sent.(*message.Replication)
	if !isReplication || !r.isStarving() || wire.Decode(replicationMessage.Payload, &m) != nil {
		return sent
	}
	switch {
	case m.hasType(raftpb.MsgApp) && m.index+uint64(len(m.entries)) > r.staleIndex, m.hasType(raftpb.MsgSnap):
		return nil
	case m.hasType(raftpb.MsgReadIndexResp) && m.index > r.staleIndex:
		m.index = r.staleIndex
		r.reportAttack(cheat.StaleReadAttack, cheat.StageInjected,
			r.Genesis.Referees[protocol.FindParty(r.Genesis.Referees, follower)].Name)
	}
	return &message.Replication{Payload: wire.Encode(&m)}
}
