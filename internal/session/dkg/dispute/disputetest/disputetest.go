// Package disputetest joins a runner and a judge to a minimal leader, for tests of a session's protocol. The real
// leader, with its admission and its hedges, is tested with package refereetest.
package disputetest

import (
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

// coordinatorTimeout is how long the leader waits for a coordinator's first message.
const coordinatorTimeout = 150 * time.Millisecond

// Ledger is the leader's applied ledger. Each proposal's callback runs after the call has returned.
type Ledger interface {
	dispute.JudgeLedger
	ProposeIssue(session *protocol.Session, key *protocol.VerifiedKey, done func(error))
	ProposeAbort(session *protocol.Session, abort dispute.Abort, done func(error))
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

// Leader gives each session to the first coordinator, and runs its dispute itself as soon as that reports a delay.
// It implements message.Handler.
type Leader struct {
	*dispute.Judge
	Runner *dispute.Runner
	// IsBusy makes the runner assume that no core is idle.
	IsBusy bool
	// IsDisconnected lists the operators without a link, and RoundTrips holds those that the runner knows.
	IsDisconnected map[signature.PublicKey]bool
	RoundTrips     map[signature.PublicKey]time.Duration

	config   Config
	verifier localVerifier
	sessions map[protocol.SessionID]*session
	process  *process
}

type session struct {
	dkg.SignedSession
	timer                   eventloop.DeadlineTimer
	isDisputed, isProposing bool
}

// NewLeader returns a leader without sessions.
func NewLeader(config Config) *Leader {
	p := &process{Loop: config.Loop, Ledger: config.Ledger}
	config.Loop, config.Ledger = p, p
	l := &Leader{config: config, process: p, verifier: localVerifier{config.Loop, config.VRFKey},
		sessions: make(map[protocol.SessionID]*session)}
	l.Judge = dispute.NewJudge(dispute.JudgeConfig{
		Loop: config.Loop, Sender: config.Sender, Ledger: config.Ledger, Logger: config.Logger,
		SetHold: func(id protocol.SessionID, isHeld bool) { l.Runner.SetHold(id, isHeld) },
	})
	l.Runner = dispute.NewRunner(dispute.RunnerConfig{
		ReportUnchecked: func(protocol.SessionID, []dispute.UncheckedDealing) {},
		Genesis:         config.Genesis, Loop: config.Loop, Sender: l, Verifier: l.verifier, Logger: config.Logger,
		GetLeader: func() (int, bool) { return 0, true }, IsEjected: config.Ledger.IsEjected,
		IsBusy:       func() bool { return l.IsBusy },
		IsConnected:  func(operator signature.PublicKey) bool { return !l.IsDisconnected[operator] },
		GetRoundTrip: func(operator signature.PublicKey) time.Duration { return l.RoundTrips[operator] },
		GetAuthority: config.Genesis.GetAuthority,
		OnStart:      l.Judge.StartSession, OnFinish: func(protocol.SessionID) {}, ReportEvidence: l.ProposeVerdict,
		ReportAbort: func(s *protocol.Session, abort dispute.Abort) { config.Ledger.ProposeAbort(s, abort, func(error) {}) },
	})
	return l
}

// Send implements message.Sender. It also delivers messages to the leader itself.
func (l *Leader) Send(to signature.PublicKey, m message.Message) {
	if to == l.config.Genesis.Referees[0].Key {
		l.config.Loop.Schedule(0, func() { l.HandleMessage(to, m) })
	} else {
		l.config.Sender.Send(to, m)
	}
}

// StartSession assigns the session to the coordinator.
func (l *Leader) StartSession(signed *protocol.SignedDescriptor) error {
	described, err := dkg.NewSignedSession(signed)
	if err != nil || l.sessions[described.SessionID] != nil {
		return err
	}
	s := &session{SignedSession: described}
	l.sessions[s.SessionID] = s
	l.Judge.StartSession(s.Session)
	l.Send(l.config.Genesis.Coordinators[0].Key, &message.Assignment{Signed: signed})
	s.timer.RestartTimer(l.config.Loop, coordinatorTimeout, func() { l.assignDispute(s.SessionID, nil) })
	return nil
}

// assignDispute starts an open session's dispute, or adds dealings to it.
func (l *Leader) assignDispute(id protocol.SessionID, dealings []protocol.Dealing) {
	s := l.sessions[id]
	if s == nil {
		return
	}
	if !s.isDisputed {
		s.isDisputed = true
		s.timer.StopTimer()
		l.Send(l.config.Genesis.Coordinators[0].Key, &message.Release{SessionID: id, Disputed: true})
	}
	l.Send(l.config.Genesis.Referees[0].Key, &message.DisputeAssignment{Signed: s.Signed, Dealings: dealings,
		Approval: protocoltest.ApproveRunner(l.config.Genesis, s.Descriptor, 0)})
}

func (l *Leader) verifyCertificate(submission *message.CertificateSubmission) {
	s := l.sessions[submission.SessionID]
	if s == nil || s.isDisputed {
		return
	}
	s.timer.StopTimer()
	draft := submission.NewDraft()
	l.verifier.VerifyKey(s.Session, draft, nil, func(key *protocol.VerifiedKey, err error) {
		if err == nil {
			l.issueKey(s.SessionID, key)
		} else {
			l.assignDispute(s.SessionID, submission.Basis.Dealings)
		}
	})
}

func (l *Leader) issueKey(id protocol.SessionID, key *protocol.VerifiedKey) {
	if s := l.sessions[id]; s != nil && !s.isProposing {
		s.isProposing = true
		l.config.Ledger.ProposeIssue(s.Session, key, func(error) {
			s.isProposing = false
			l.assignDispute(id, nil) // Only a rejection leaves the session open.
		})
	}
}

// FinishSession must be called after the ledger has applied a session's issue or abort.
func (l *Leader) FinishSession(id protocol.SessionID) {
	if s := l.sessions[id]; s != nil && !s.isDisputed {
		l.Send(l.config.Genesis.Coordinators[0].Key, &message.Release{SessionID: id})
	}
	delete(l.sessions, id)
	l.Runner.FinishSession(id)
	l.Judge.FinishSession(id)
}

// HandleEjection must be called after a verdict against operator.
func (l *Leader) HandleEjection(operator signature.PublicKey) { l.Runner.HandleEjection(operator) }

// HandleMessage implements message.Handler.
func (l *Leader) HandleMessage(from signature.PublicKey, received message.Message) {
	if l.process.isStopped {
		return
	}
	l.Runner.HandleMessage(from, received)
	l.Judge.HandleMessage(from, received)
	switch received := received.(type) {
	case *message.CertificateSubmission:
		l.verifyCertificate(received)
	case *message.DelayReport:
		l.assignDispute(received.SessionID, received.Dealings)
	case *message.DisputeRequest:
		l.assignDispute(received.SessionID, received.Dealings)
	case *message.DisputeResult:
		l.issueKey(received.SessionID, &protocol.VerifiedKey{Record: &received.Record, Recovery: received.Recovery})
	}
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

// localVerifier implements dispute.KeyVerifier without a second replica.
type localVerifier struct {
	loop   eventloop.Loop
	vrfKey *signature.PrivateKey
}

func (localVerifier) PrepareKey(*protocol.Session, *protocol.KeyDraft, *protocol.DisputeInputs) {}

func (v localVerifier) VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs,
	done func(*protocol.VerifiedKey, error),
) {
	var key *protocol.VerifiedKey
	var err error
	v.loop.Offload(func() { key, err = session.BuildKey(draft, inputs, v.vrfKey) }, func() { done(key, err) })
}
