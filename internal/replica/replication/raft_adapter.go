package replication

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage presents the log of a Node as raft.Storage.
type raftStorage struct {
	node *Node
}

// InitialState uses the applied index as the commit index, which is therefore never stored.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	log := s.node.log
	return &raftpb.HardState{Term: new(log.term), Vote: new(uint64(log.vote)), Commit: new(s.node.applied.Index)},
		newMembership(), nil
}

func (s raftStorage) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if start <= s.node.log.compacted.Index {
		return nil, raft.ErrCompacted
	}
	entries, err := s.node.log.readEntries(start, end, maxBytes)
	if err != nil {
		// Raft panics on any other error. recoverStorageFailure turns this panic into a failure.
		panic(storageFailure{err})
	}
	return convertToRaftEntries(start, entries), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch log := s.node.log; {
	case index < log.compacted.Index:
		return 0, raft.ErrCompacted
	case index > log.lastIndex:
		return 0, raft.ErrUnavailable
	default:
		return log.getEntryID(index).Term, nil
	}
}

func (s raftStorage) LastIndex() (uint64, error) { return s.node.log.lastIndex, nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.node.log.compacted.Index + 1, nil }

// Snapshot carries no data: its receiver catches up to the entry ID outside Raft.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return newSnapshot(s.node.log.compacted), nil
}

// storageFailure carries a read error through the Raft library.
type storageFailure struct {
	err error
}

func newMembership() *raftpb.ConfState {
	membership := &raftpb.ConfState{}
	for id := range uint64(ReplicaCount) {
		membership.Voters = append(membership.Voters, id+1)
	}
	return membership
}

func newSnapshot(entryID EntryID) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: newMembership(), Index: new(entryID.Index), Term: new(entryID.Term),
	}}
}

func convertToRaftEntries(firstIndex uint64, entries []entry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	for offset, e := range entries {
		converted[offset] = &raftpb.Entry{Term: new(e.term), Index: new(firstIndex + uint64(offset)), Data: e.data}
	}
	return converted
}

func convertFromRaftEntries(entries []*raftpb.Entry) []entry {
	converted := make([]entry, len(entries))
	for offset, e := range entries {
		converted[offset] = entry{term: e.GetTerm(), data: e.GetData()}
	}
	return converted
}

func convertFromRaftMessage(m *raftpb.Message) *raftMessage {
	converted := &raftMessage{
		messageType: uint8(m.GetType()), term: m.GetTerm(), commit: m.GetCommit(),
		entryID: EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()},
		reject:  m.GetReject(), rejectHint: m.GetRejectHint(),
		context: m.GetContext(), entries: convertFromRaftEntries(m.GetEntries()),
	}
	if m.GetType() == raftpb.MsgSnap {
		metadata := m.GetSnapshot().GetMetadata()
		converted.entryID = EntryID{Term: metadata.GetTerm(), Index: metadata.GetIndex()}
	}
	return converted
}

func convertToRaftMessage(from, to ReplicaID, m *raftMessage) *raftpb.Message {
	converted := &raftpb.Message{
		Type: new(m.getType()), From: new(uint64(from)), To: new(uint64(to)), Term: &m.term, Commit: &m.commit,
		LogTerm: &m.entryID.Term, Index: &m.entryID.Index, Reject: &m.reject, RejectHint: &m.rejectHint,
		Context: m.context, Entries: convertToRaftEntries(m.entryID.Index+1, m.entries),
	}
	if m.getType() == raftpb.MsgSnap {
		converted.Snapshot = newSnapshot(m.entryID)
	}
	return converted
}

// raftLogger forwards the library's warnings and errors. The Node logs elections itself.
type raftLogger struct {
	logger *slog.Logger
}

func (raftLogger) Debug(...any)                          {}
func (raftLogger) Debugf(string, ...any)                 {}
func (raftLogger) Info(...any)                           {}
func (raftLogger) Infof(string, ...any)                  {}
func (l raftLogger) Warning(values ...any)               { l.logger.Warn("raft", "detail", fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, args ...any) { l.Warning(fmt.Sprintf(format, args...)) }
func (l raftLogger) Error(values ...any)                 { l.logger.Error("raft", "detail", fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, args ...any)   { l.Error(fmt.Sprintf(format, args...)) }
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, args ...any)   { l.Panicf(format, args...) }
func (raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, args ...any)   { l.Panic(fmt.Sprintf(format, args...)) }
