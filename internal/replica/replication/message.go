package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// maxListLength bounds the entries or pairs in one message.
	maxListLength = 1 << 16
	// maxContextSize bounds the context of a Raft heartbeat.
	maxContextSize = 16
)

// nonce identifies one boot of a replica, or one handshake. It is never zero.
type nonce [8]byte

type messageKind uint8

const (
	kindRaft messageKind = iota + 1
	kindAnnouncement
	kindPollRequest
	kindPollResponse
	kindLogRequest
	kindLogResponse
	kindStateRequest
	kindStateChunk
	kindProbe
	kindProbeResponse
	kindExclusionReport
	kindSummaryRequest
	kindSummaryResponse
	kindRebuildRequest
	kindRebuildResponse
	kindFailureReport
	kindBootClaim
)

// body is the content of a message between replicas.
type body interface {
	wire.Value
	getKind() messageKind
}

func newBody(kind messageKind) body {
	switch kind {
	case kindRaft:
		return &raftMessage{}
	case kindAnnouncement:
		return &announcement{}
	case kindPollRequest:
		return &pollRequest{}
	case kindPollResponse:
		return &pollResponse{}
	case kindLogRequest:
		return &logRequest{}
	case kindLogResponse:
		return &logResponse{}
	case kindStateRequest:
		return &stateRequest{}
	case kindStateChunk:
		return &stateChunk{}
	case kindProbe:
		return &probe{}
	case kindProbeResponse:
		return &probeResponse{}
	case kindExclusionReport:
		return &exclusionReport{}
	case kindSummaryRequest:
		return &summaryRequest{}
	case kindSummaryResponse:
		return &summaryResponse{}
	case kindRebuildRequest:
		return &rebuildRequest{}
	case kindRebuildResponse:
		return &rebuildResponse{}
	case kindFailureReport:
		return &failureReport{}
	case kindBootClaim:
		return &bootClaim{}
	default:
		return nil
	}
}

// envelope binds a body to one boot of the sender and one boot of the receiver.
type envelope struct {
	senderBoot, receiverBoot nonce
	body                     body
	// incarnationsVersion is that of the sender's table, which follows it in an announcement. Both are zero until the
	// sender answers a challenge of the receiver.
	incarnationsVersion uint64
	incarnations        *incarnationTable
	diskNumbers         diskNumberTable
}

func (e *envelope) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(e.senderBoot[:])
	c.Fixed(e.receiverBoot[:])
	var kind messageKind
	if !c.IsDecoding() {
		kind = e.body.getKind()
	}
	wire.Uint(c, &kind)
	if c.IsDecoding() {
		e.body = newBody(kind)
		if e.body == nil {
			c.Fail("unknown replication message kind %d", kind)
			return
		}
	}
	e.body.Transcode(c)
	wire.Uint(c, &e.incarnationsVersion)
	if kind == kindAnnouncement {
		wire.Optional(c, &e.incarnations)
	}
	if e.incarnations != nil {
		for index := range e.diskNumbers {
			e.diskNumbers[index].Transcode(c)
		}
	}
}

// encode sizes the buffer in advance, so that a large payload is copied once.
func (e *envelope) encode() []byte {
	size := uint64(128)
	switch m := e.body.(type) {
	case *raftMessage:
		size += sumEntrySizes(m.entries)
	case *logResponse:
		size += sumEntrySizes(m.entries)
	case *stateChunk:
		size += m.pairs.getSize()
	}
	return wire.Append(make([]byte, 0, size), e)
}

func sumEntrySizes(entries []entry) (total uint64) {
	for _, e := range entries {
		total += e.getSize()
	}
	return total
}

// raftMessage is the part of raftpb.Message that replicas exchange. Unlike the protobuf
// encoding, it decodes entries without copying them.
type raftMessage struct {
	messageType uint8
	term        uint64
	// entryID is LogTerm and Index, or the entry ID of a snapshot.
	entryID    EntryID
	commit     uint64
	reject     bool
	rejectHint uint64
	context    []byte
	entries    []entry
	// abbreviated lists the entries that hold an Abbreviation.
	abbreviated []abbreviatedEntry
}

func (*raftMessage) getKind() messageKind { return kindRaft }

func (m *raftMessage) getType() raftpb.MessageType { return raftpb.MessageType(m.messageType) }

func (m *raftMessage) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.messageType)
	wire.Uint(c, &m.term)
	m.entryID.Transcode(c)
	wire.Uint(c, &m.commit)
	c.Bool(&m.reject)
	wire.Uint(c, &m.rejectHint)
	c.Bytes(&m.context, maxContextSize)
	wire.List(c, &m.entries, maxListLength)
	wire.List(c, &m.abbreviated, maxListLength)
	switch m.getType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp,
		raftpb.MsgSnap, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp,
		raftpb.MsgTimeoutNow:
	default:
		c.Fail("Raft message type %d is not exchanged between replicas", m.messageType)
	}
}

// announcement is sent periodically to every peer. It is the only message that is
// accepted from an unconfirmed boot.
type announcement struct {
	// challenge must be echoed to confirm the receiver's boot; echo answers the receiver's.
	challenge, echo nonce
	// superseded tells the receiver that a later boot of the same replica was confirmed.
	superseded   bool
	phase        phase
	appliedIndex uint64
	// rejoinEntry is the committed rejoin entry for the receiver's boot, or zero.
	rejoinEntry EntryID
	// hasUpgradedDisk is the sender's Node.hasUpgradedDisk.
	hasUpgradedDisk bool
}

func (*announcement) getKind() messageKind { return kindAnnouncement }

func (m *announcement) Transcode(c *wire.Codec) {
	c.Fixed(m.challenge[:])
	c.Fixed(m.echo[:])
	c.Bool(&m.superseded)
	wire.Uint(c, &m.phase)
	wire.Uint(c, &m.appliedIndex)
	m.rejoinEntry.Transcode(c)
	c.Bool(&m.hasUpgradedDisk)
}

// pollRequest is the second round of a cold rejoin. The handshake is the first.
type pollRequest struct {
	id uint64
}

func (*pollRequest) getKind() messageKind { return kindPollRequest }

func (m *pollRequest) Transcode(c *wire.Codec) { wire.Uint(c, &m.id) }

// pollResponse includes changes that are not durable yet: a leader sends entries, and
// a candidate requests votes, before its own write completes.
type pollResponse struct {
	id          uint64
	initialized bool
	term        uint64
	last        EntryID
}

func (*pollResponse) getKind() messageKind { return kindPollResponse }

func (m *pollResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	c.Bool(&m.initialized)
	wire.Uint(c, &m.term)
	m.last.Transcode(c)
}

// logRequest asks for the entries that follow previous in the log that leads to target.
type logRequest struct {
	id               uint64
	previous, target EntryID
}

func (*logRequest) getKind() messageKind { return kindLogRequest }

func (m *logRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	m.previous.Transcode(c)
	m.target.Transcode(c)
}

type logResult uint8

const (
	// logEntries means that the response holds entries.
	logEntries logResult = iota
	// logTargetMissing means that the source does not cover the target.
	logTargetMissing
	// logMismatch means that the source's log does not contain the previous entry ID.
	logMismatch
	// logCompacted means that the source has dropped the entry after the previous entry ID.
	logCompacted
)

type logResponse struct {
	id        uint64
	result    logResult
	compacted EntryID
	entries   []entry
}

func (*logResponse) getKind() messageKind { return kindLogResponse }

func (m *logResponse) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	wire.Uint(c, &m.result)
	m.compacted.Transcode(c)
	wire.List(c, &m.entries, maxListLength)
}

// stateRequest starts a state transfer, or acknowledges that the chunks before sequence
// are durable, which lets the source send up to transferWindow chunks from there.
type stateRequest struct {
	id       uint64
	sequence uint64
	// retransmit asks the source to send again from sequence.
	retransmit bool
}

func (*stateRequest) getKind() messageKind { return kindStateRequest }

func (m *stateRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	wire.Uint(c, &m.sequence)
	c.Bool(&m.retransmit)
}

// stateChunk is a part of the source's state at the entry ID applied.
type stateChunk struct {
	id       uint64
	sequence uint64
	applied  EntryID
	final    bool
	pairs    pairList
}

func (*stateChunk) getKind() messageKind { return kindStateChunk }

func (m *stateChunk) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	wire.Uint(c, &m.sequence)
	m.applied.Transcode(c)
	c.Bool(&m.final)
	m.pairs.Transcode(c)
}
