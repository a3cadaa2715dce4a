package adversary

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// fork is the state of a leader that gives two followers another branch, and has both branches witnessed.
type fork struct {
	// forkIndex is the Raft index from which the two receive other commands, or 0.
	forkIndex uint64
	// forkSize is the size of the branches' common ledger.
	forkSize uint64
	// otherBranch holds the leaves of the two followers' ledger.
	otherBranch forgedLog
}

// forkLedger takes the lead, and then changes the time of every later command for two followers.
func (r *Replica) forkLedger() {
	status := r.node.GetReplica().GetStatus()
	if !r.node.IsLeading() {
		r.changeRole(true)
	} else if r.forkIndex == 0 && status.AppliedIndex == status.LastIndex {
		r.forkIndex, r.forkSize = status.LastIndex+1, r.node.GetView().Size
		r.reportAttack(cheat.ForkAttack, cheat.StageInjected, r.drawFollowers()...)
		// A follower that still holds a false signature would withdraw, and leave its branch with two signers.
		for _, peer := range r.listPeers() {
			r.sendCheckpointSignature(peer.Key, *r.node.GetView().ComputeCheckpoint())
		}
	}
}

// rewriteForOtherBranch returns what one of the two followers receives in place of sent, or nil.
func (r *Replica) rewriteForOtherBranch(follower signature.PublicKey, sent message.Message) message.Message {
	switch m := sent.(type) {
	case *message.CheckpointSignature, *message.WitnessedPrefix, *message.RootComparison:
		return nil
	case *message.SegmentProposal:
		header, err := r.encodeOtherBranch(m.Header)
		if r.logFailure(err) {
			return nil
		}
		r.reportAttack(cheat.EquivocateSegmentAttack, cheat.StageInjected)
		r.Network.Send(follower, &message.WitnessedPrefix{Term: header.Term, End: header.End, IsCurrent: true})
		return &message.SegmentProposal{Header: header, Signature: r.keys.SigningKey.Sign(header.ComputeDigest())}
	case *message.Replication:
		var decoded raftMessage
		if wire.Decode(m.Payload, &decoded) != nil {
			return sent
		}
		for offset := range decoded.entries {
			if decoded.index+1+uint64(offset) >= r.forkIndex {
				decoded.entries[offset].data = r.changeCommandTime(decoded.entries[offset].data)
			}
		}
		return &message.Replication{Payload: wire.Encode(&decoded)}
	}
	return sent
}

func (r *Replica) changeCommandTime(entry []byte) []byte {
	var command state.Command
	if len(entry) == 0 || entry[0] != commandKind || wire.Decode(entry[1:], &command) != nil {
		return entry
	}
	command.Time++
	r.Coalition.ReportEvent(cheat.Event{Time: r.Coalition.GetTime(), Stage: cheat.StageInjected, Node: r.Name,
		Behavior: cheat.LyingReplica, Attack: cheat.ForkRecordAttack, RecordTime: uint64(command.Time)})
	return wire.Append([]byte{commandKind}, &command)
}

// convertEntry returns the other branch's form of the entry at index.
func (r *Replica) convertEntry(index uint64, entry []byte) []byte {
	var decoded record.Record
	if index < r.forkSize || wire.Decode(entry, &decoded) != nil {
		return entry
	}
	decoded.Time++
	return wire.Encode(&decoded)
}

// encodeOtherBranch returns the header that the two followers compute for the range of own.
func (r *Replica) encodeOtherBranch(own segment.Header) (segment.Header, error) {
	view, start, end := r.node.GetView(), own.Start.Size, own.End.Size
	for index := uint64(len(r.otherBranch)); index < end; index++ {
		entry, err := view.GetEntry(index)
		if err != nil {
			return own, err
		}
		r.otherBranch = append(r.otherBranch, tlog.RecordHash(r.convertEntry(index, entry)))
	}
	stored, err := view.ReadSegment(start, segment.MaxPlaintextSize)
	if err != nil {
		return own, err
	}
	entries := slices.Clone(stored.Entries[:end-start])
	for offset := range entries {
		entries[offset].Record = r.convertEntry(start+uint64(offset), entries[offset].Record)
	}
	set, _ := view.GetWitnessSetAt(start)
	var keys []signature.PublicKey
	for _, id := range set.Members {
		keys = append(keys, view.Registry.Operators[id].SigningKey)
	}
	header := segment.Header{ClusterID: own.ClusterID, Term: own.Term,
		Start: segment.Boundary{Size: start, Root: protocol.Digest(r.otherBranch.computeRangeHash(0, start))},
		End:   segment.Boundary{Size: end, Root: protocol.Digest(r.otherBranch.computeRangeHash(0, end))}}
	quorum := segment.NewQuorum(len(keys), int(r.Genesis.CommitteeSize-r.Genesis.Threshold))
	return segment.DeriveKeys(r.keys.DeriveSegmentSecret()).Encode(header, quorum, keys,
		wire.Encode(&log.Segment{Start: start, Entries: entries})).Header, nil
}

// certifyOtherBranch adds the third signature to a checkpoint of the two followers.
func (r *Replica) certifyOtherBranch(follower signature.PublicKey, signed *message.CheckpointSignature) {
	if r.forkIndex > 0 && slices.Contains(r.followers, follower) {
		r.sendCheckpointSignature(follower, record.Checkpoint{Size: signed.Size, Root: signed.Root})
	}
}

func (r *Replica) sendCheckpointSignature(follower signature.PublicKey, checkpoint record.Checkpoint) {
	r.Network.Send(follower, &message.CheckpointSignature{Size: checkpoint.Size, Root: checkpoint.Root,
		Signature: r.keys.SigningKey.Sign(checkpoint.ComputeDigest(r.Genesis.ClusterID))})
}
