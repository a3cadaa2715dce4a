package dkg_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute/disputetest"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/member"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

const linkDelay = time.Millisecond

// envelope is a message in transit. A filter may change it, and drops it by clearing Message.
type envelope struct {
	From, To signature.PublicKey
	Message  message.Message
	Delay    time.Duration
}

// harness runs one leader and a pool in virtual time. It is the leader's ledger.
type harness struct {
	recipients protocoltest.RecipientLog
	t          testing.TB
	loop       eventloop.Virtual
	cluster    *protocoltest.Cluster
	leader     signature.PublicKey
	arbiter    *disputetest.Leader
	members    map[signature.PublicKey]*member.Member
	handlers   map[signature.PublicKey]func(signature.PublicKey, message.Message)
	filter     func(*envelope)

	previousShares []group.Scalar
	verdicts       map[signature.PublicKey]protocol.Offense
	outcomes       map[protocol.SessionID]*protocol.Outcome
	aborts         map[protocol.SessionID]message.SessionAbort
	// cutOff lists the operators that receive no outcomes.
	cutOff map[signature.PublicKey]bool
	// undecidedVerdictCount is the number of verdict proposals that fail before one is applied.
	undecidedVerdictCount int
	lateHeaderCount       int
	headerLookupCount     int
	closeTime             time.Duration
	messageCount          int
}

type endpoint struct {
	*harness
	key signature.PublicKey
}

func (e endpoint) Send(to signature.PublicKey, m message.Message) {
	sent := envelope{From: e.key, To: to, Message: m, Delay: linkDelay}
	e.filter(&sent)
	if sent.Message == nil {
		return
	}
	e.messageCount++
	received := protocoltest.Require(message.Decode(message.Append(nil, sent.Message)))
	e.loop.Schedule(sent.Delay, func() { e.handlers[to](e.key, received) })
}

type memberHost struct {
	endpoint
	keyring *protocol.Keyring
}

func (h memberHost) GetKeyring(uint32) *protocol.Keyring { return h.keyring }
func (h memberHost) ReportEvidence(submission *message.EvidenceSubmission) {
	h.SendToLeader(submission)
}
func (h memberHost) ReserveRecipients(s *protocol.Session, recipients protocol.IndexSet) protocol.IndexSet {
	return h.recipients.ReserveRecipients(h.key, s, recipients)
}

func (h memberHost) RequestSync(done func()) { done() }

// GetOutcomeCursor describes a ledger that never stops growing.
func (h memberHost) GetOutcomeCursor() (uint64, bool) { return uint64(h.loop.Now()), !h.cutOff[h.key] }

func (h memberHost) SendToLeader(m message.Message) { h.Send(h.leader, m) }

func (memberHost) CheckRecipients(*protocol.SignedDescriptor) error { return nil }

func (h memberHost) GetPreviousShare(reshare *protocol.Session) group.Scalar {
	return h.previousShares[protocol.FindIndex(reshare.GetDealers(), h.key)-1]
}

func newHarness(t testing.TB, cluster *protocoltest.Cluster) *harness {
	h := &harness{t: t, cluster: cluster, leader: cluster.Genesis.Referees[0].Key, filter: func(*envelope) {},
		members: map[signature.PublicKey]*member.Member{}, handlers: map[signature.PublicKey]func(signature.PublicKey,
			message.Message){},
		cutOff:   map[signature.PublicKey]bool{},
		verdicts: map[signature.PublicKey]protocol.Offense{},
		outcomes: map[protocol.SessionID]*protocol.Outcome{}, aborts: map[protocol.SessionID]message.SessionAbort{}}
	for _, follower := range cluster.Genesis.Referees[1:] {
		h.handlers[follower.Key] = func(from signature.PublicKey, received message.Message) {
			if answer := h.arbiter.AnswerQuery(received); answer != nil {
				endpoint{h, follower.Key}.Send(from, answer)
			}
		}
	}
	for _, operator := range cluster.Operators {
		h.restartMember(operator)
	}
	h.restartLeader()
	return h
}

func (h *harness) restartMember(operator *protocoltest.Operator) {
	host := memberHost{endpoint{h, operator.SigningKey.GetPublicKey()}, operator.Keyring}
	h.members[host.key] = member.New(member.Config{Genesis: h.cluster.Genesis, SigningKey: host.key,

		Loop: &h.loop, Sender: host, Host: host, Random: protocoltest.NewRandom(host.key.String()),
		Logger: slog.New(slog.DiscardHandler)})
	h.handlers[host.key] = h.members[host.key].HandleMessage
}

func (h *harness) restartLeader() {
	if h.arbiter != nil {
		h.arbiter.Close()
	}
	h.arbiter = disputetest.NewLeader(disputetest.Config{Genesis: h.cluster.Genesis, Loop: &h.loop,
		Sender: endpoint{h, h.leader}, Ledger: h, VRFKey: h.cluster.VRFKey, Logger: slog.New(slog.DiscardHandler)})
	h.handlers[h.leader] = h.arbiter.HandleMessage
}

func (h *harness) IsEjected(operator signature.PublicKey) bool { return h.verdicts[operator] != 0 }

func (h *harness) FindHeader(id protocol.SessionID, dealer protocol.Index) (*protocol.Descriptor, *protocol.Header) {
	h.headerLookupCount++
	outcome := h.outcomes[id]
	if outcome == nil {
		return nil, nil
	}
	for _, header := range slices.Concat(outcome.ListKnownHeaders(), outcome.AbortedHeaders) {
		if header.Dealer == dealer {
			return &outcome.Descriptor, &header
		}
	}
	return &outcome.Descriptor, nil
}

func (h *harness) commitRecord(apply func() error, done func(error)) {
	h.loop.Schedule(2*linkDelay, func() { done(apply()) })
}

func (h *harness) closeSession(outcome *protocol.Outcome) {
	id := outcome.Descriptor.SessionID
	if h.outcomes[id] != nil {
		h.t.Errorf("session %s closed twice", id)
	}
	h.outcomes[id], h.closeTime = outcome, h.loop.Now()
	h.arbiter.FinishSession(id)
	for _, operator := range h.cluster.Operators {
		if key := operator.SigningKey.GetPublicKey(); !h.cutOff[key] {
			h.members[key].HandleOutcome(outcome)
		}
	}
}

func (h *harness) ProposeIssue(session *protocol.Session, key *protocol.VerifiedKey, done func(error)) {
	h.commitRecord(func() error {
		for dealer := range key.Record.GetQualified().All() {
			if h.IsEjected(session.GetDealer(dealer).SigningKey) {
				return errors.New("a qualified dealer is ejected")
			}
		}
		h.closeSession(&protocol.Outcome{Descriptor: *session.Descriptor, Record: key.Record, RecoveryData: key.RecoveryData})
		return nil
	}, done)
}

func (h *harness) ProposeAbort(session *protocol.Session, abort message.SessionAbort, done func(error)) {
	h.commitRecord(func() error {
		h.aborts[session.SessionID] = abort
		h.closeSession(&protocol.Outcome{Descriptor: *session.Descriptor, AbortedHeaders: abort.Headers})
		return nil
	}, done)
}

func (h *harness) ProposeVerdict(evidence *protocol.Evidence, done func(error)) {
	h.commitRecord(func() error {
		if h.undecidedVerdictCount > 0 {
			h.undecidedVerdictCount--
			return dispute.ErrProposalNotDecided
		}
		if evidence.Descriptor.ClusterID != h.cluster.Genesis.ClusterID {
			return errors.New("the evidence has another cluster ID")
		}
		verdict := protocoltest.Require(evidence.Judge())
		h.verdicts[verdict.Culprit.SigningKey] = verdict.Offense
		h.arbiter.HandleEjection()
		return nil
	}, done)
}

func (*harness) IsSessionObsolete(protocol.SessionID) bool { return false }

func (h *harness) ProposeLateHeader(session *protocol.Session, header protocol.Header, done func(error)) {
	h.lateHeaderCount++
	h.commitRecord(func() error {
		if _, known := h.FindHeader(session.SessionID, header.Dealer); known != nil {
			return errors.New("the ledger holds a header of this dealer")
		}
		outcome := h.outcomes[session.SessionID]
		outcome.AbortedHeaders = append(outcome.AbortedHeaders, header)
		return nil
	}, done)
}

func (h *harness) startSession(s *protocoltest.Session) {
	if err := h.arbiter.StartSession(s.Signed); err != nil {
		h.t.Fatal(err)
	}
}

// requireKey runs the session to its end, and checks its record, its qualified set and the share of every member that
// is not ejected.
func (h *harness) requireKey(s *protocoltest.Session, qualified protocol.IndexSet) *protocol.KeyRecord {
	h.t.Helper()
	h.startSession(s)
	h.loop.Advance(time.Minute)
	outcome := h.outcomes[s.SessionID]
	if outcome == nil || outcome.Record == nil {
		h.t.Fatalf("no key was issued; abort: %+v", h.aborts[s.SessionID].Reason)
	}
	record := outcome.Record
	if err := s.VerifyKeyRecord(record, h.cluster.Genesis.VRFKey); err != nil {
		h.t.Fatal(err)
	}
	if record.GetQualified() != qualified {
		h.t.Fatalf("qualified dealers are %v, expected %v", record.GetQualified().ListIndices(), qualified.ListIndices())
	}
	for _, receiver := range s.Receivers {
		_, err := receiver.DeriveShare(record)
		if errors.Is(err, protocol.ErrShareNeedsRecoveryData) {
			_, err = receiver.RecoverShare(h.t.Context(), record, outcome.RecoveryData)
		}
		if err != nil && !h.IsEjected(s.GetMember(receiver.Index).SigningKey) {
			h.t.Fatalf("member %d: %v", receiver.Index, err)
		}
	}
	return record
}

// requireEjected checks that exactly these dealers were ejected, each for offense.
func (h *harness) requireEjected(s *protocoltest.Session, dealers protocol.IndexSet, offense protocol.Offense) {
	h.t.Helper()
	if len(h.verdicts) != dealers.Count() {
		h.t.Fatalf("%d operators are ejected, expected %d", len(h.verdicts), dealers.Count())
	}
	for dealer := range dealers.All() {
		if actual := h.verdicts[s.GetDealer(dealer).SigningKey]; actual != offense {
			h.t.Fatalf("dealer %d has verdict %v, expected %v", dealer, actual, offense)
		}
	}
}

func isSentBy(s *protocoltest.Session, e *envelope, dealers protocol.IndexSet) bool {
	return dealers.Contains(protocol.FindIndex(s.GetDealers(), e.From))
}

// dropFrom makes dealers silent.
func dropFrom(s *protocoltest.Session, e *envelope, dealers protocol.IndexSet) {
	if isSentBy(s, e, dealers) {
		e.Message = nil
	}
}

// substituteDealings makes each dealer send s.Dealings, and justify it, instead of its honest dealing.
func substituteDealings(s *protocoltest.Session, e *envelope) {
	switch sent := e.Message.(type) {
	case *message.DealResponse:
		e.Message = &message.DealResponse{SessionID: s.SessionID, Dealing: *s.Dealings[sent.Dealing.Header.Dealer-1]}
	case *message.JustificationSubmission:
		receipt := sent.Justification.Receipt
		e.Message = &message.JustificationSubmission{SessionID: s.SessionID, Justification: *s.Justify(receipt.Dealer,
			receipt.Recipients)}
	}
}
