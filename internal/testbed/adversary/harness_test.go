package adversary

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute/disputetest"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/member"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const linkDelay = time.Millisecond

// harness runs a leader, and members that are intercepted, in virtual
// time. It is the cheaters' Coalition and the leader's ledger.
type harness struct {
	t        *testing.T
	loop     eventloop.Virtual
	cluster  *protocoltest.Cluster
	plan     cheat.Plan
	arbiter  *disputetest.Leader
	handlers map[signature.PublicKey]message.Handler
	names    map[signature.PublicKey]string

	previousShares []group.Scalar
	events         []cheat.Event
	verdicts       map[string]protocol.Offense
	outcome        *protocol.Outcome
	sentCount      int
}

// port is a node's link to the network, and a member's member.Host.
type port struct {
	recipients protocoltest.RecipientLog
	*harness
	key         signature.PublicKey
	keyring     *protocol.Keyring
	interceptor Interceptor
}

func (p *port) Send(to signature.PublicKey, m message.Message) {
	p.sentCount++
	if slices.Contains(p.plan.OfflineOperators, p.names[to]) {
		return
	}
	received := protocoltest.Require(message.Decode(message.Append(nil, m)))
	p.loop.Schedule(linkDelay, func() { p.handlers[to].HandleMessage(p.key, received) })
}

func (p *port) GetKeyring(uint32) *protocol.Keyring          { return p.keyring }
func (p *port) ReportEvidence(m *message.EvidenceSubmission) { p.SendToLeader(m) }
func (p *port) ReserveRecipients(s *protocol.Session, recipients protocol.IndexSet) protocol.IndexSet {
	return p.recipients.ReserveRecipients(p.key, s, recipients)
}

func (p *port) RequestSync(done func()) { done() }

func (p *port) GetOutcomeCursor() (uint64, bool) { return 0, true }

func (p *port) SendToLeader(m message.Message) {
	p.interceptor.Send(p.cluster.Genesis.Referees[0].Key, m)
}

func (*port) CheckRecipients(*protocol.SignedDescriptor) error { return nil }

func (p *port) GetPreviousShare(reshare *protocol.Session) group.Scalar {
	return p.previousShares[protocol.FindIndex(reshare.GetDealers(), p.key)-1]
}

type memberHandler struct{ *member.Member }

func (memberHandler) HandleConnect(signature.PublicKey)    {}
func (memberHandler) HandleDisconnect(signature.PublicKey) {}

// follower is a replica that only confirms open sessions.
type follower struct {
	memberHandler
	port *port
}

func (f follower) HandleMessage(from signature.PublicKey, received message.Message) {
	if answer := f.port.arbiter.AnswerQuery(received); answer != nil {
		f.port.Send(from, answer)
	}
}

func newHarness(t *testing.T, cluster *protocoltest.Cluster, seed uint64, groups ...cheat.Group) *harness {
	h := &harness{t: t, cluster: cluster, handlers: map[signature.PublicKey]message.Handler{},
		names: map[signature.PublicKey]string{}, verdicts: map[string]protocol.Offense{}}
	h.plan = cheat.Plan{Seed: seed, Groups: groups, StartTime: h.GetTime()}
	genesis, logger := cluster.Genesis,
		slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	newPort := func(name string, newInterceptor func(Options) Interceptor) *port {
		p := &port{harness: h, key: protocoltest.NewKey(name).GetPublicKey()}
		h.names[p.key] = name
		p.interceptor = newInterceptor(Options{Name: name, Genesis: genesis, Loop: &h.loop, Network: p, Coalition: h,
			Logger: logger})
		return p
	}
	for index, operator := range cluster.Operators {
		p := newPort(genesis.Operators[index].Name, NewOperator)
		p.keyring = operator.Keyring
		h.handlers[p.key] = p.interceptor.WrapHandler(memberHandler{member.New(member.Config{Genesis: genesis,
			SigningKey: p.key,
			Loop:       &h.loop, Sender: p.interceptor, Host: p,
			Random: protocoltest.NewRandom(p.key.String()), Logger: logger})})
	}
	leader := newPort(genesis.Referees[0].Name, NewRunner)
	h.arbiter = disputetest.NewLeader(disputetest.Config{Genesis: genesis, Loop: &h.loop,
		Sender: leader.interceptor, Ledger: h, VRFKey: cluster.VRFKey, Logger: logger})
	for _, party := range genesis.Referees[1:] {
		h.handlers[party.Key] = follower{port: &port{harness: h, key: party.Key}}
	}
	h.handlers[leader.key] = leader.interceptor.WrapHandler(h.arbiter)
	return h
}

func (h *harness) GetPlan() *cheat.Plan          { return &h.plan }
func (h *harness) GetTime() time.Time            { return time.Unix(1, 0).Add(h.loop.Now()) }
func (h *harness) ReportEvent(event cheat.Event) { h.events = append(h.events, event) }

func (h *harness) LoadKeys(name string) (*identity.KeyFile, error) {
	if !slices.ContainsFunc(h.plan.Groups, func(group cheat.Group) bool {
		return slices.Contains(group.Nodes, name) ||
			group.PerCommittee > 0 && slices.Contains(h.listReporters(cheat.StageInjected), name)
	}) {
		h.t.Errorf("a cheater loaded the keys of the honest node %s", name)
	}
	keys := &identity.KeyFile{SigningKey: protocoltest.NewKey(name)}
	if strings.HasPrefix(name, "operator") {
		operator := h.cluster.GetOperator(&protocol.Member{SigningKey: keys.SigningKey.GetPublicKey()})
		keys.Epochs = []identity.EpochSecret{{Epoch: 1, Secret: operator.Secret}}
	}
	return keys, nil
}

func (h *harness) IsEjected(operator signature.PublicKey) bool {
	return h.verdicts[h.names[operator]] != 0
}

func (*harness) FindHeader(protocol.SessionID, protocol.Index) (*protocol.Descriptor, *protocol.Header) {
	return nil, nil
}

func (*harness) IsSessionObsolete(protocol.SessionID) bool { return false }

func (h *harness) ProposeLateHeader(*protocol.Session, protocol.Header, func(error)) {
	h.t.Error("a late header was proposed, although members receive no outcomes")
}

func (h *harness) ProposeIssue(s *protocol.Session, key *protocol.VerifiedKey, done func(error)) {
	h.loop.Schedule(linkDelay, func() {
		for dealer := range key.Record.GetQualified().All() {
			if h.IsEjected(s.GetDealer(dealer).SigningKey) {
				done(errors.New("a qualified dealer is ejected"))
				return
			}
		}
		h.outcome = &protocol.Outcome{Record: key.Record, RecoveryData: key.RecoveryData}
		h.arbiter.FinishSession(s.SessionID)
		done(nil)
	})
}

func (h *harness) ProposeAbort(s *protocol.Session, abort message.SessionAbort, _ func(error)) {
	h.t.Fatalf("session %s was aborted: dealers %v and members %v are missing", s.SessionID,
		abort.MissingDealers.ListIndices(), abort.MissingMembers.ListIndices())
}

func (h *harness) ProposeVerdict(evidence *protocol.Evidence, done func(error)) {
	h.loop.Schedule(linkDelay, func() {
		verdict := protocoltest.Require(evidence.Judge())
		h.verdicts[h.names[verdict.Culprit.SigningKey]] = verdict.Offense
		h.arbiter.HandleEjection()
		done(nil)
	})
}

// runSession returns the record of the issued key.
func (h *harness) runSession(s *protocoltest.Session) *protocol.KeyRecord {
	h.t.Helper()
	h.outcome = nil
	if err := h.arbiter.StartSession(s.Signed); err != nil {
		h.t.Fatal(err)
	}
	for deadline := h.loop.Now() + time.Minute; h.outcome == nil; {
		if !h.loop.Step(deadline) {
			h.t.Fatal("the session did not end within a minute")
		}
	}
	return h.outcome.Record
}

// requireKey runs a session, then checks its record and the share of every member that is not ejected.
// Members that were offline submit their evidence.
func (h *harness) requireKey(s *protocoltest.Session) *protocol.KeyRecord {
	h.t.Helper()
	record := h.runSession(s)
	if err := s.VerifyKeyRecord(record, h.cluster.Genesis.VRFKey); err != nil {
		h.t.Fatal(err)
	}
	for _, receiver := range s.Receivers {
		key := s.GetMember(receiver.Index).SigningKey
		_, err := receiver.DeriveShare(record)
		if errors.Is(err, protocol.ErrShareNeedsRecoveryData) {
			_, err = receiver.RecoverShare(h.t.Context(), record, h.outcome.RecoveryData)
		}
		if err != nil && !h.IsEjected(key) {
			h.t.Fatalf("member %d: %v", receiver.Index, err)
		}
		found, _ := receiver.AuditReceipts(record, s.Signed.ExchangeProofs)
		for _, evidence := range found {
			h.arbiter.HandleMessage(key, &message.EvidenceSubmission{Culprit: s.GetDealer(evidence.Header.Dealer).SigningKey,
				Evidence: *evidence})
		}
	}
	h.loop.Advance(time.Second)
	for _, unused := range h.arbiter.UnusedDealings { // A replica validates those before it has them audited.
		if _, err := s.ValidateDealing(unused.Dealing); err != nil {
			h.arbiter.ProposeVerdict(s.NewDealingEvidence(unused.Dealing),
				s.GetDealer(unused.Dealing.Header.Dealer).SigningKey, func() {})
		}
	}
	h.arbiter.UnusedDealings = nil
	h.loop.Advance(time.Second)
	return record
}

// listReporters returns the sorted names of the nodes with an event of this stage.
func (h *harness) listReporters(stage cheat.Stage) (names []string) {
	for _, event := range h.events {
		if event.Stage == stage {
			names = append(names, event.Node)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
