// Package disputetest joins a runner and a judge to a minimal leader, for tests of a session's protocol. The real
// leader, with its admission and its hedges, is tested with package refereetest.
package disputetest

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Ledger is the leader's applied ledger. Each proposal's callback runs after the call has returned.
type Ledger interface {
	dispute.JudgeLedger
	ProposeIssue(session *protocol.Session, key *protocol.VerifiedKey, done func(error))
	ProposeAbort(session *protocol.Session, abort message.SessionAbort, done func(error))
}

// Config holds the ports of a Leader, which is the first replica of Genesis.
type Config struct {
	Genesis *protocol.Genesis
	Loop    eventloop.Loop
	Sender  message.Sender
	Ledger  Ledger
	VRFKey  *signature.PrivateKey
	Logger  *slog.Logger
}

// Leader runs every session on its own runner, and signs its key alone. It implements message.Handler.
type Leader struct {
	*dispute.Judge
	Runner *dispute.Runner
	// IsBusy makes the runner assume that no core is idle.
	IsBusy bool
	// IsDisconnected lists the operators without a link, and RoundTrips holds those that the runner knows.
	IsDisconnected map[signature.PublicKey]bool
	RoundTrips     map[signature.PublicKey]time.Duration
	// UnusedDealings holds what the runner has reported for an audit.
	UnusedDealings []message.UncheckedDealing

	config   Config
	key      signature.PublicKey
	sessions map[protocol.SessionID]*session
	process  *process
}

type session struct {
	dkg.SignedSession
	status message.SessionStatus
	// keys holds the verified keys by the digests of their drafts, and proposed the one that was proposed last.
	keys                   map[protocol.Digest]*protocol.VerifiedKey
	proposed               *protocol.VerifiedKey
	final                  *message.FinalDraft
	isJudging, isProposing bool
	holdCount              int
}

// NewLeader returns a leader without sessions.
func NewLeader(config Config) *Leader {
	p := &process{Loop: config.Loop, Ledger: config.Ledger}
	config.Loop, config.Ledger = p, p
	l := &Leader{config: config, key: config.Genesis.Referees[0].Key, process: p,
		sessions: make(map[protocol.SessionID]*session)}
	l.Judge = dispute.NewJudge(dispute.JudgeConfig{
		Loop: config.Loop, Sender: config.Sender, Ledger: config.Ledger, Logger: config.Logger,
		SetHold: func(id protocol.SessionID, isHeld bool) {
			if s := l.sessions[id]; s != nil {
				s.isJudging = isHeld
				l.updateStatus(s)
			}
		},
	})
	l.Runner = dispute.NewRunner(dispute.RunnerConfig{Replica: l.key, Loop: config.Loop, Sender: runnerPorts{l},
		Host: runnerPorts{l}, Verifier: runnerPorts{l}, Logger: config.Logger,
		HasIdleCores: func() bool { return !l.IsBusy }})
	return l
}

// StartSession assigns the session to the runner.
func (l *Leader) StartSession(signed *protocol.SignedDescriptor) error {
	described, err := dkg.NewSignedSession(signed)
	if err != nil || l.sessions[described.SessionID] != nil {
		return err
	}
	s := &session{SignedSession: described, keys: make(map[protocol.Digest]*protocol.VerifiedKey)}
	s.status.SessionID, s.status.Approval = s.SessionID, protocoltest.ApproveRunner(l.config.Genesis, s.Descriptor, 0)
	l.sessions[s.SessionID] = s
	l.Runner.HandleMessage(l.key, &message.WorkerAssignment{SessionStatus: s.status, Signed: signed})
	l.Judge.StartSession(s.Session)
	return nil
}

func (l *Leader) updateStatus(s *session) {
	s.status.Number++
	s.status.IsHeld = s.isJudging || s.holdCount > 0
	s.status.EjectedDealers = dkg.SelectIndices(s.GetDealers(), l.config.Ledger.IsEjected)
	s.status.EjectedMembers = dkg.SelectIndices(s.Members, l.config.Ledger.IsEjected)
	l.Runner.HandleMessage(l.key, new(s.status))
}

func (l *Leader) handleRunnerMessage(received message.Message) {
	switch received := received.(type) {
	case *message.FinalDraft:
		if s := l.sessions[received.SessionID]; s != nil {
			s.final = received
			l.proposeFinalKey(s)
		}
	case *message.SessionAbort:
		if s := l.sessions[received.SessionID]; s != nil {
			l.config.Ledger.ProposeAbort(s.Session, *received, func(error) {})
		}
	case *message.RunnerEvidence:
		s := cmp.Or(l.sessions[received.Evidence.Descriptor.SessionID], &session{})
		l.changeHoldCount(s, 1)
		l.ProposeVerdict(&received.Evidence, received.Culprit, func() { l.changeHoldCount(s, -1) })
	case *message.UnusedDealings:
		l.UnusedDealings = append(l.UnusedDealings, received.Dealings...)
	}
}

func (l *Leader) proposeFinalKey(s *session) {
	if s.final == nil || s.final.StatusNumber != s.status.Number || s.keys[s.final.DraftDigest] == nil || s.isProposing {
		return
	}
	s.isProposing, s.proposed = true, s.keys[s.final.DraftDigest]
	l.config.Ledger.ProposeIssue(s.Session, s.proposed, func(error) {
		s.isProposing = false
		l.updateStatus(s) // Only a rejection leaves the session open.
	})
}

func (l *Leader) changeHoldCount(s *session, difference int) {
	if s.holdCount += difference; s.Session != nil {
		l.updateStatus(s)
	}
}

// FinishSession must be called after the ledger has applied a session's issue or abort.
func (l *Leader) FinishSession(id protocol.SessionID) {
	release := &message.Release{SessionID: id}
	if s := l.sessions[id]; s != nil && s.isProposing {
		release.RecordedDealers = s.proposed.Record.GetQualified()
	}
	delete(l.sessions, id)
	l.Runner.HandleMessage(l.key, release)
	l.Judge.FinishSession(id)
}

// HandleEjection must be called after a verdict.
func (l *Leader) HandleEjection() {
	for _, s := range dkg.ListByOpenIndex(l.sessions) {
		l.updateStatus(s)
	}
}

// HandleMessage implements message.Handler.
func (l *Leader) HandleMessage(from signature.PublicKey, received message.Message) {
	if l.process.isStopped {
		return
	}
	if _, isEvidence := received.(*message.EvidenceSubmission); !isEvidence {
		l.Runner.HandleMessage(from, received)
	}
	l.Judge.HandleMessage(from, received)
}

// HandleConnect implements message.Handler.
func (l *Leader) HandleConnect(peer signature.PublicKey) { l.Runner.HandleConnect(peer) }

// HandleDisconnect implements message.Handler.
func (*Leader) HandleDisconnect(signature.PublicKey) {}

// Close stops the leader's process.
func (l *Leader) Close() {
	l.process.isStopped = true
	clear(l.sessions)
}

// AnswerQuery returns the answer of any other replica to a member's message, or nil.
func (l *Leader) AnswerQuery(received message.Message) message.Message {
	if query, isQuery := received.(*message.SessionQuery); isQuery && l.sessions[query.SessionID] != nil {
		return &message.SessionConfirmation{SessionQuery: *query}
	}
	return nil
}

// runnerPorts implements the ports of the leader's runner, without a second replica.
type runnerPorts struct{ leader *Leader }

func (p runnerPorts) Send(to signature.PublicKey, m message.Message) {
	if l := p.leader; to == l.key {
		l.config.Loop.Schedule(0, func() { l.handleRunnerMessage(m) })
	} else {
		l.config.Sender.Send(to, m)
	}
}

func (p runnerPorts) IsBusy() bool { return p.leader.IsBusy }

func (p runnerPorts) IsConnected(operator signature.PublicKey) bool {
	return !p.leader.IsDisconnected[operator]
}

func (p runnerPorts) GetRoundTrip(operator signature.PublicKey) time.Duration {
	return p.leader.RoundTrips[operator]
}

func (runnerPorts) PrepareDealings(*protocol.Session, *protocol.DisputeInputs) (none signature.PublicKey) {
	return none
}

func (runnerPorts) PrepareKey(*protocol.Session, *protocol.KeyDraft, *protocol.DisputeInputs) {}

func (runnerPorts) FinishSession(protocol.SessionID) {}

func (p runnerPorts) VerifyKey(
	session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs, done func(error),
) {
	var key *protocol.VerifiedKey
	var err error
	p.leader.config.Loop.Offload(func() { key, err = session.BuildKey(draft, inputs, p.leader.config.VRFKey) }, func() {
		if s := p.leader.sessions[session.SessionID]; s != nil {
			s.keys[draft.ComputeDigest()] = key
			p.leader.proposeFinalKey(s)
		}
		done(err)
	})
}
