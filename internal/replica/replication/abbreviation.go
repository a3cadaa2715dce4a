package replication

import (
	"bytes"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Abbreviation is a short form of a command for the followers that hold the rest. It exists only in messages: a
// follower expands it before Raft sees the entry. See journal/record-copies.md.
type Abbreviation struct {
	// Command and Checksum are the arguments of Config.ExpandCommand.
	Command  []byte
	Checksum uint32
	Holders  []ReplicaID
}

// abbreviatedEntry marks one entry of a raftMessage.
type abbreviatedEntry struct{ offset, checksum uint32 }

func (a *abbreviatedEntry) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.offset)
	wire.Uint(c, &a.checksum)
}

// abbreviateEntries shortens an entry only in its first message to a follower, so a retransmission is complete.
func (n *Node) abbreviateEntries(to ReplicaID, m *raftMessage) {
	for offset := range m.entries {
		e, pendingIndex := &m.entries[offset], m.entryID.Index+uint64(offset)-n.applied.Index
		if pendingIndex >= uint64(len(n.proposals.pending)) { // That of an applied entry wraps around.
			continue
		}
		p := &n.proposals.pending[pendingIndex]
		if short := &p.abbreviation; slices.Contains(short.Holders, to) && bytes.Equal(p.data, e.data) {
			short.Holders = slices.DeleteFunc(short.Holders, func(holder ReplicaID) bool { return holder == to })
			e.data = append([]byte{entryCommand}, short.Command...)
			m.abbreviated = append(m.abbreviated, abbreviatedEntry{uint32(offset), short.Checksum})
		}
	}
}

// expandEntries truncates m before the first entry that it cannot expand. Raft retransmits the rest, as after a loss.
func (n *Node) expandEntries(m *raftMessage) {
	for _, abbreviated := range m.abbreviated {
		if uint64(abbreviated.offset) >= uint64(len(m.entries)) {
			continue
		}
		e := &m.entries[abbreviated.offset]
		var expanded []byte
		if len(e.data) > 0 && n.config.ExpandCommand != nil {
			expanded = n.config.ExpandCommand(e.data[:1:1], e.data[1:], abbreviated.checksum)
		}
		if e.data = expanded; expanded == nil || len(expanded) > 1+MaxCommandSize {
			m.entries = m.entries[:abbreviated.offset]
		}
	}
}
