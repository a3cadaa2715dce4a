package sessions

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	noticeRepeatInterval = 500 * time.Millisecond
	// maxNoticeRepeatCount ends a key's wait for receipts. Another runner then repeats the dispute.
	// The 10 s allow for two syncs of a member's disk.
	maxNoticeRepeatCount = 19
)

// announcement is the transcript whose excerpts the leader has sent last. With its excerpt, a member can complete its
// share if every replica is lost before the outcome reaches it.
type announcement struct {
	encodedTranscript []byte
	excerpts          []protocol.Excerpt
	// synced holds the members that have sent a receipt.
	synced protocol.IndexSet
	// propose is set while the transcript's key waits for receipts.
	propose func(done func(error))
}

// sendDraft lets the members sync their shares while the runner's key is verified.
func sendDraft(c *Context, session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs) {
	var dealings []*protocol.ParsedDealing
	for dealer := range draft.Qualified.All() {
		dealings = append(dealings, inputs.Dealings[dealer-1])
	}
	if len(dealings) < int(session.Threshold) || slices.Contains(dealings, nil) { // The verification fails.
		return
	}
	sent := &message.TranscriptDraft{SessionID: session.SessionID}
	c.Offload(func() { sent.Transcript = session.CombineDealings(dealings) }, func() {
		if leader, isKnown := c.GetLeader(); isKnown {
			c.Send(c.Genesis.Referees[leader].Key, sent)
		}
	})
}

// handleDraft never replaces the announcement of a key that may be proposed.
func (m *manager) handleDraft(from machine.Peer, draft *message.TranscriptDraft) {
	s := m.findRunningSession(draft.SessionID)
	if s == nil || s.findRunner(from.Index) == nil || s.isProposing || s.closing != nil ||
		s.draftCounts[from.Index] > s.GetFaultLimit() || s.ValidateTranscript(&draft.Transcript) != nil {
		return
	}
	s.draftCounts[from.Index]++
	m.announceTranscript(s, &draft.Transcript)
}

func (m *manager) announceTranscript(s *session, transcript *protocol.Transcript) {
	encoded := wire.Encode(transcript)
	if s.announced == nil || !bytes.Equal(s.announced.encodedTranscript, encoded) {
		s.announced = &announcement{encodedTranscript: encoded, excerpts: s.ListExcerpts(transcript)}
		m.sendNotices(s)
	}
}

func (m *manager) sendNotices(s *session) {
	for index := range (s.GetAllIndices() &^ s.announced.synced).All() {
		m.Send(s.GetMember(index).SigningKey,
			&message.TranscriptNotice{SessionID: s.SessionID, Excerpt: s.announced.excerpts[index-1]})
	}
}

// sendDescriptors opens the session at each member without a receipt. One that has restarted, or has missed the whole
// dispute, ignores a notice otherwise.
func (m *manager) sendDescriptors(s *session) {
	update := &message.DisputeUpdate{Signed: s.Signed}
	for index := range (s.GetAllIndices() &^ s.announced.synced).All() {
		m.Send(s.GetMember(index).SigningKey, update)
	}
}

// proposeDisputedKey checks key, which a follower may have sent, announces its transcript, and then calls propose.
func (m *manager) proposeDisputedKey(
	s *session, key *protocol.VerifiedKey, propose func(done func(error)), done func(error),
) {
	view, command := m.GetView(), m.newIssue(s, key)
	var transcript protocol.Transcript
	var err error
	m.Offload(func() {
		if err = view.CheckCommand(command); err == nil {
			err = s.ValidateTranscript(&key.Record.Transcript)
		}
		if err == nil {
			transcript, err = s.RemoveOffset(key.Record)
		}
	}, func() {
		if err != nil || s.phase == phaseFinished {
			done(err)
			return
		}
		m.announceTranscript(s, &transcript)
		if !s.AwaitsTranscriptReceipts() || s.announced.synced.Count() >= int(s.Threshold) {
			m.proposeAnnouncedKey(s, propose)
			return
		}
		s.announced.propose = propose
		m.repeatNotices(s, s.announced, maxNoticeRepeatCount, done)
	})
}

func (m *manager) repeatNotices(s *session, announced *announcement, remainingCount int, done func(error)) {
	m.Schedule(noticeRepeatInterval, func() {
		switch {
		case announced.propose == nil || s.phase == phaseFinished:
		case remainingCount > 0:
			m.sendDescriptors(s)
			m.sendNotices(s)
			m.repeatNotices(s, announced, remainingCount-1, done)
		default:
			announced.propose = nil
			done(fmt.Errorf("%d members have synced their shares, expected %d", announced.synced.Count(), s.Threshold))
		}
	})
}

func (m *manager) handleReceipt(from machine.Peer, receipt *message.TranscriptReceipt) {
	s := m.findRunningSession(receipt.SessionID)
	if s == nil || s.announced == nil {
		return
	}
	announced, index := s.announced, protocol.FindIndex(s.Members, from.Key)
	if index == 0 || receipt.Digest != protocol.ComputeExcerptDigest(s.Context, &announced.excerpts[index-1]) {
		return
	}
	announced.synced.Add(index)
	if announced.propose != nil && announced.synced.Count() >= int(s.Threshold) {
		m.proposeAnnouncedKey(s, announced.propose)
	}
}

// proposeAnnouncedKey first waits for evidence that has arrived during the key's check, or the wait for receipts.
// A result or abort that has arrived meanwhile stays queued, for the case that the ledger rejects this key.
func (m *manager) proposeAnnouncedKey(s *session, propose func(done func(error))) {
	queued := s.closing
	s.closing = func(done func(error)) {
		s.closing = queued
		propose(done)
	}
	s.announced.propose, s.isProposing = nil, false
	m.proposeClosing(s)
}
