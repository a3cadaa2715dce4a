package witness_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// countCertifiedBranches has the leader give two pairs of followers different entries at one index, and vouch for both.
// The first liarCount witnesses acknowledge everything. Of the others, firstCount see the first branch first. It
// returns the number of branches for which a follower holds a certified checkpoint.
func (f *fixture) countCertifiedBranches(liarCount, firstCount int) (count int) {
	leader, startIndex := f.Leader.GetIdentityKey(), f.Leader.GetView().Size
	var actions [2]*record.SignedAction
	branchByReplica := make(map[signature.PublicKey]int)
	for branch := range actions {
		actions[branch] = &record.SignedAction{Expiry: record.NewTimestamp(f.ReadWallClock().Add(time.Hour)),
			Action: &record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("branch-", branch))}}
		actions[branch].Approvals = ledgertest.SignAsQuorum(f.Genesis, actions[branch].ComputeDigest(f.Genesis.ClusterID))
		for _, n := range f.Followers[2*branch:][:2] {
			branchByReplica[n.GetIdentityKey()] = branch
		}
	}
	var isForging bool
	f.Intercept = func(m *refereetest.Message) {
		fromBranch, isFromFollower := branchByReplica[m.From]
		toBranch, isToFollower := branchByReplica[m.To]
		switch content := m.Content.(type) {
		case *message.Replication:
			if toBranch == 1 {
				content.Payload = bytes.ReplaceAll(content.Payload, wire.Encode(actions[0]), wire.Encode(actions[1]))
			}
		case *message.SegmentPiece:
			index := slices.Index(f.witnesses, m.To)
			if m.IsDropped = index < liarCount; m.IsDropped {
				for _, party := range f.Genesis.Referees {
					f.SendMessage(m.To, party.Key, &message.SegmentAcknowledgement{HeaderDigest: content.Header.ComputeDigest()})
				}
			} else if (index < liarCount+firstCount) != (fromBranch == 0) {
				m.Delay = 500 * time.Millisecond
			}
		default: // No follower learns of the other branch.
			m.IsDropped = isToFollower && (m.From == leader && !isForging || isFromFollower && fromBranch != toBranch)
		}
	}
	f.RequireSuccess(f.waitForResult(func(done func(error)) {
		f.Leader.SubmitAdminAction(actions[0], func(_ uint64, err error) { done(err) })
	}))
	f.WaitUntil("every follower has applied an entry", time.Second, func() bool {
		return !slices.ContainsFunc(f.Followers, func(n *referee.Node) bool { return n.GetView().Size == startIndex })
	})
	isForging = true
	for _, n := range f.Followers {
		checkpoint := n.GetView().ComputeCheckpoint()
		f.SendMessage(leader, n.GetIdentityKey(), f.newProposal(n.GetView(), startIndex, nil))
		f.SendMessage(leader, n.GetIdentityKey(),
			&message.WitnessedPrefix{End: segment.NewBoundary(checkpoint), IsCurrent: true})
		f.SendMessage(leader, n.GetIdentityKey(), &message.CheckpointSignature{Size: checkpoint.Size, Root: checkpoint.Root,
			Signature: f.getSigningKey(f.Leader).Sign(checkpoint.ComputeDigest(f.Genesis.ClusterID))})
	}
	isForging = false
	f.Loop.Advance(2 * time.Second)
	first, second := f.Followers[0].GetView().ComputeCheckpoint(), f.Followers[2].GetView().ComputeCheckpoint()
	if first.Size != second.Size || first.Root == second.Root || len(f.groupPieces()) != 2 {
		f.Fatalf("the followers have the checkpoints %+v and %+v and have sent %d segments, expected two branches", first,
			second, len(f.groupPieces()))
	}
	for _, n := range []*referee.Node{f.Followers[0], f.Followers[2]} {
		isSigned := slices.ContainsFunc(f.Sent, func(m *refereetest.Message) bool {
			signed, isSignature := m.Content.(*message.CheckpointSignature)
			return isSignature && m.From != leader && signed.Root == n.GetView().ComputeCheckpoint().Root
		})
		if isCertified := f.certifySize(n, first.Size) == nil; isCertified != isSigned {
			f.Fatalf("a branch is signed by a correct replica: %t, and certified: %t", isSigned, isCertified)
		} else if isCertified {
			count++
		}
	}
	return count
}

func TestCompromisedLeaderWithLyingWitnessesCertifiesOneBranchAtMost(t *testing.T) {
	for _, test := range []struct{ liarCount, firstCount, expectedCount int }{
		{10, 0, 1}, {10, 10, 1}, {10, 11, 1}, {10, 21, 1},
		{0, 15, 0},
		{11, 10, 2}, // One liar beyond the fault model shows that the attack works.
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := startFixtureWith(t, refereetest.Options{CommitteeSize: 31, Threshold: 21})
			f.RequireEqual("the number of certified branches", f.countCertifiedBranches(test.liarCount, test.firstCount),
				test.expectedCount)
		})
	}
}

func TestFollowersSignOnlyTheNextSegmentOfTheirOwnEntries(t *testing.T) {
	f := startFixture(t)
	var isForging bool
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.SegmentProposal](m) && !isForging
	}
	startIndex := f.Leader.GetView().Size
	f.commitEntry()
	f.commitEntry()
	view, follower := f.Leader.GetView(), f.Followers[0]
	sendProposal := func(from *referee.Node, proposal *message.SegmentProposal) {
		isForging = true
		f.SendMessage(from.GetIdentityKey(), follower.GetIdentityKey(), proposal)
		isForging = false
		f.Loop.Advance(50 * time.Millisecond)
	}
	unsigned := f.newProposal(view, startIndex, nil)
	unsigned.Signature[0]++
	for name, proposal := range map[string]*message.SegmentProposal{
		"an invalid signature": unsigned,
		"witnessed entries":    f.newProposal(view, startIndex-1, nil),
		"a gap":                f.newProposal(view, startIndex+1, nil),
		"other private data": f.newProposal(view, startIndex, func(entries *log.Segment, _ *segment.Header) {
			entries.Entries[0].RecoveryData = []byte{1}
		}),
		"another root":    f.newProposal(view, startIndex, func(_ *log.Segment, h *segment.Header) { h.End.Root[0]++ }),
		"another term":    f.newProposal(view, startIndex, func(_ *log.Segment, h *segment.Header) { h.Term++ }),
		"missing entries": f.newProposal(view, startIndex, func(_ *log.Segment, h *segment.Header) { h.End.Size += 1000 }),
		"no entries":      f.newProposal(view, startIndex, func(_ *log.Segment, h *segment.Header) { h.End = h.Start }),
	} {
		if sendProposal(f.Leader, proposal); len(f.groupPieces()) > 0 {
			t.Fatalf("the follower has signed a segment with %s", name)
		}
	}
	if !hasProblem(follower, "the leader's segment is invalid") {
		t.Fatalf("the follower has the problems %v", follower.GetStatus().Problems)
	}
	valid := f.newProposal(view, startIndex, nil)
	if sendProposal(f.Followers[1], valid); len(f.groupPieces()) > 0 {
		t.Fatal("the follower has signed the proposal of another follower")
	}
	sendProposal(f.Leader, valid)
	f.RequireEqual("the segment count", len(f.groupPieces()), 1)
	f.Intercept = nil
	f.requireCertification(f.Replicas...)
}

// listHostileMessages returns a message of each type that this package handles, for all pairs of extreme values.
func (f *fixture) listHostileMessages() (messages []message.Message) {
	local := segment.NewBoundary(f.Leader.GetView().ComputeCheckpoint())
	values := []uint64{0, 1, local.Size, local.Size + 1, math.MaxInt64, math.MaxUint64}
	for _, first := range values {
		for _, second := range values {
			start, end := segment.Boundary{Size: first, Root: local.Root}, segment.Boundary{Size: second, Root: local.Root}
			messages = append(messages, &message.ConsistencyRequest{OldSize: first, NewSize: second},
				&message.WitnessedPrefix{End: end, IsCurrent: true, RequiredSize: first},
				&message.WitnessedPrefix{Term: first, End: end},
				&message.RootComparison{Size: first, IsResponse: second > 1}, new(message.SegmentAcknowledgement),
				&message.HeadReport{Nonce: first, WitnessState: message.WitnessState{Term: second, Head: start}},
				&message.SegmentProposal{Senders: math.MaxUint64, Header: segment.Header{ClusterID: f.Genesis.ClusterID,
					Start: start, End: end, PlaintextSize: segment.MaxPlaintextSize, PieceCount: 1, DataPieceCount: 1}},
				&message.SegmentAssignment{Start: first, End: second, Sender: uint8(second % protocol.RefereeCount)},
				new(message.SegmentSignature), &message.SegmentCertificate{Certificate: segment.Certificate{
					Header: segment.SignedHeader{Header: segment.Header{Start: start, End: end}}}})
		}
	}
	return messages
}

func TestMessagesOfOneReplicaAndOfFaultyWitnessesStopNobody(t *testing.T) {
	for _, role := range []string{"leader", "follower", "worker"} {
		t.Run(role, func(t *testing.T) {
			f := startFixture(t)
			faulty := append(slices.Clone(f.witnesses[:f.quorum.FaultCount]), f.Leader.GetIdentityKey())
			switch role {
			case "follower":
				faulty[len(faulty)-1] = f.Followers[0].GetIdentityKey()
			case "worker":
				faulty[len(faulty)-1] = f.AddWorkersAtHighRate()[slices.Index(f.Replicas, f.Followers[0])]
			}
			f.dropAcknowledgements(f.quorum.FaultCount)
			leader := f.Leader
			for index, hostile := range f.listHostileMessages() {
				for _, from := range faulty {
					for _, n := range f.Replicas {
						if n.GetIdentityKey() != from {
							f.SendMessage(from, n.GetIdentityKey(), hostile)
						}
					}
				}
				if index%8 == 0 {
					f.commitEntry()
				}
				f.requireCertification(f.Replicas...)
			}
			f.CreateKeys(leader, 1)
			for _, n := range f.Replicas {
				f.RequireSuccess(f.waitForResult(n.RequestReadBarrier))
			}
		})
	}
}
