package witness

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// assigneeState is a follower's part in the entries that the leader has assigned.
type assigneeState struct {
	// assignments holds the entries that are not encoded yet, in order of arrival.
	assignments []*message.SegmentAssignment
	// encoding is the assignment whose next segment is being encoded, or nil.
	encoding *message.SegmentAssignment
	// assigned holds the signed segments that are not witnessed, in ascending order. The next one must start after them,
	// so assignments make a follower sign each entry once.
	assigned []*assignedSegment
	// peerSignatures holds each peer's latest signatures of headers that this replica has not computed yet.
	peerSignatures [protocol.RefereeCount][]*message.SegmentSignature
}

type assignedSegment struct {
	header segment.Header
	digest protocol.Digest
	// request has one signature. It is nil unless the follower is the sender, and awaits the second one.
	request *message.SegmentRelayRequest
}

func (w *writer) handleAssignment(from machine.Peer, received *message.SegmentAssignment) {
	if !w.IsLeader(from.Index) || from.Index == w.ReplicaIndex || !w.isReadable() || received.Start >= received.End ||
		received.End-received.Start > message.MaxAssignedEntryCount {
		return
	}
	if len(w.assignments) == maxAssignmentCount {
		w.assignments = slices.Delete(w.assignments, 0, 1)
	}
	w.assignments = append(w.assignments, new(*received)) // Its Start advances.
	w.encodeAssignment()
}

// encodeAssignment drops what is witnessed, and starts to encode the next segment if that is possible.
func (w *writer) encodeAssignment() {
	w.assigned = slices.DeleteFunc(w.assigned, func(s *assignedSegment) bool {
		return s.header.End.Size <= w.witnessed.Size
	})
	view, minStart, pendingSize := w.GetView(), w.witnessed.Size, 0
	for _, s := range w.assigned {
		minStart, pendingSize = s.header.End.Size, pendingSize+int(s.header.PlaintextSize)
	}
	w.assignments = slices.DeleteFunc(w.assignments, func(a *message.SegmentAssignment) bool {
		return a.Start < minStart || a.Start >= a.End || a.Term != w.witnessed.Term
	})
	if _, hasLeader := w.GetLeader(); !hasLeader || !w.canSignSegments() || w.encoding != nil || len(w.assignments) == 0 ||
		w.assignments[0].End > view.GetSize() || len(w.assigned) >= maxWindowLength || pendingSize >= maxWindowSize {
		return
	}
	assignment := w.assignments[0]
	set, start, end := w.findSet(assignment.Start), assignment.Start, assignment.End
	if set == nil {
		w.assignments = w.assignments[1:]
		return
	}
	w.encoding = assignment
	var encoded *segment.Encoded
	var err error
	w.Offload(func() { encoded, err = w.encodeSegment(view, set, start, end, set.getSegmentSize(), 0) }, func() {
		if w.encoding != assignment {
			return
		}
		if w.encoding = nil; err != nil {
			w.assignments = nil
			w.ReportFailure(err)
			return
		}
		assignment.Start = encoded.Header.End.Size
		w.signAssignedSegment(encoded, set, int(assignment.Sender))
		w.encodeAssignment()
	})
}

func (w *writer) signAssignedSegment(encoded *segment.Encoded, set *witnessSet, sender int) {
	s := &assignedSegment{header: encoded.Header, digest: encoded.Header.ComputeDigest()}
	w.assigned = append(w.assigned, s)
	w.cacheRoot(s.header.End)
	own := protocol.Approval{Signer: uint8(w.ReplicaIndex), Signature: w.SigningKey.Sign(s.digest)}
	if sender != w.ReplicaIndex {
		w.Send(w.Genesis.Referees[sender].Key, &message.SegmentSignature{HeaderDigest: s.digest, Signature: own.Signature})
		return
	}
	s.request = &message.SegmentRelayRequest{WitnessKeys: set.keys, DataPieces: encoded.GetDataPieces(),
		Header: segment.SignedHeader{Header: s.header, Approvals: []protocol.Approval{own}}}
	for replica := range w.peerSignatures {
		w.relayAssignedSegments(replica)
	}
}

func (w *writer) handleSegmentSignature(from machine.Peer, received *message.SegmentSignature) {
	if from.Index != w.ReplicaIndex {
		signatures := append(w.peerSignatures[from.Index], received)
		w.peerSignatures[from.Index] = signatures[max(0, len(signatures)-maxWindowLength):]
		w.relayAssignedSegments(from.Index)
	}
}

// relayAssignedSegments consumes the signatures of replica that name a waiting segment, and sends that to the worker.
func (w *writer) relayAssignedSegments(replica int) {
	w.peerSignatures[replica] = slices.DeleteFunc(w.peerSignatures[replica], func(signed *message.SegmentSignature) bool {
		index := slices.IndexFunc(w.assigned, func(s *assignedSegment) bool { return s.digest == signed.HeaderDigest })
		if index < 0 {
			return false
		}
		s := w.assigned[index]
		worker, hasWorker := w.FindWorker(w.ReplicaIndex, message.DutySegments)
		if !hasWorker {
			worker, hasWorker = w.FindWorker(w.ReplicaIndex, message.DutyFanOut)
		}
		if s.request != nil && hasWorker &&
			signature.Verify(w.GetView().GetAuthority().Referees[replica].Key, s.digest, signed.Signature) {
			header := &s.request.Header
			header.Approvals = append(header.Approvals, protocol.Approval{Signer: uint8(replica), Signature: signed.Signature})
			slices.SortFunc(header.Approvals, func(a, b protocol.Approval) int { return cmp.Compare(a.Signer, b.Signer) })
			w.Send(worker, s.request)
			s.request = nil
		}
		return true
	})
}
