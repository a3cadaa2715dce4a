// Package disputetest joins an arbiter, a runner and a judge without a replica, for tests.
package disputetest

import (
	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// Leader is the session logic of a referee leader that runs every dispute itself. It implements message.Handler.
type Leader struct {
	*dispute.Arbiter
	*dispute.Judge
	Runner *dispute.Runner
	// IsBusy makes the arbiter assume that no core is idle.
	IsBusy bool

	config          dispute.ArbiterConfig
	freePermitCount int
	isClosed        bool
}

// NewLeader sets the Verifier, Admission and IsReplicaImpaired of config. config.Ledger must also implement
// dispute.JudgeLedger.
func NewLeader(config dispute.ArbiterConfig, maxDisputes int, vrfKey *signature.PrivateKey) *Leader {
	l := &Leader{config: config, freePermitCount: maxDisputes}
	l.Judge = dispute.NewJudge(dispute.JudgeConfig{
		Loop: config.Loop, Sender: config.Sender, Ledger: config.Ledger.(dispute.JudgeLedger), Logger: config.Logger,
		HoldSession: func(id protocol.SessionID) {
			l.HoldSession(id)
			l.Runner.HoldSession(id)
		},
		ReleaseSession: func(id protocol.SessionID) {
			l.ReleaseSession(id)
			l.Runner.ReleaseSession(id)
		},
	})
	config.Sender, config.Admission, config.Verifier = leaderPorts{l}, leaderPorts{l}, localVerifier{config.Loop, vrfKey}
	config.IsReplicaImpaired = func(int) bool { return true }
	l.Arbiter = dispute.NewArbiter(config)
	l.Runner = dispute.NewRunner(dispute.RunnerConfig{
		Genesis: config.Genesis, Loop: config.Loop, Sender: config.Sender, Verifier: config.Verifier, Logger: config.Logger,
		GetLeader: func() (int, bool) { return config.ReplicaIndex, true }, IsEjected: config.Ledger.IsEjected,
		OnStart: l.Judge.StartSession, OnFinish: func(protocol.SessionID) {},
		ReportEvidence: l.ProposeVerdict, ReportAbort: l.AbortSession,
	})
	return l
}

// leaderPorts implements message.Sender and dispute.Admission.
type leaderPorts struct{ *Leader }

func (p leaderPorts) Send(to signature.PublicKey, m message.Message) {
	if to == p.config.Genesis.Referees[p.config.ReplicaIndex].Key {
		p.config.Loop.Schedule(0, func() { p.HandleMessage(to, m) })
	} else {
		p.config.Sender.Send(to, m)
	}
}

func (p leaderPorts) IsIdle() bool { return !p.IsBusy }

func (leaderPorts) ReportDelay(protocol.SessionID, bool) {}

func (leaderPorts) ReportCertificate(protocol.SessionID) {}

func (p leaderPorts) AcquireDisputePermit() func(bool) {
	if p.freePermitCount == 0 {
		return nil
	}
	p.freePermitCount--
	return func(bool) { p.freePermitCount++ }
}

// StartSession starts the session in the arbiter and the judge.
func (l *Leader) StartSession(signed *protocol.SignedDescriptor, allowRedraw bool) error {
	session, err := dkg.NewSignedSession(signed)
	if err == nil {
		l.Judge.StartSession(session.Session)
		l.Arbiter.StartSession(session, dispute.SessionOptions{AllowRedraw: allowRedraw})
	}
	return err
}

// FinishSession finishes the session in all three machines.
func (l *Leader) FinishSession(id protocol.SessionID) {
	l.Runner.FinishSession(id)
	l.Arbiter.FinishSession(id)
	l.Judge.FinishSession(id)
}

// HandleEjection must be called after a verdict against operator.
func (l *Leader) HandleEjection(operator signature.PublicKey) {
	l.Runner.HandleEjection(operator)
	l.Arbiter.HandleEjection(operator)
}

// HandleMessage implements message.Handler.
func (l *Leader) HandleMessage(from signature.PublicKey, received message.Message) {
	if !l.isClosed {
		l.Runner.HandleMessage(from, received)
		l.Arbiter.HandleMessage(from, received)
		l.Judge.HandleMessage(from, received)
	}
}

// Close stops the leader's process.
func (l *Leader) Close() {
	l.isClosed = true
	l.Runner.Close()
	l.Arbiter.Close()
	l.Judge.Close()
}

// AnswerQuery returns the answer of any other replica to a member's message, or nil.
func (l *Leader) AnswerQuery(received message.Message) message.Message {
	if query, isQuery := received.(*message.SessionQuery); isQuery {
		if _, isOpen := l.GetSessionStatus(query.SessionID); isOpen {
			return &message.SessionConfirmation{SessionQuery: *query}
		}
	}
	return nil
}

// localVerifier implements dispute.KeyVerifier without a second replica.
type localVerifier struct {
	loop   eventloop.Loop
	vrfKey *signature.PrivateKey
}

func (localVerifier) PrepareCertificate(*protocol.Session, signature.PublicKey) {}

func (localVerifier) PrepareKey(*protocol.Session, *protocol.KeyDraft, *protocol.DisputeInputs) {}

func (v localVerifier) VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs,
	done func(*protocol.VerifiedKey, error),
) {
	var key *protocol.VerifiedKey
	var err error
	v.loop.Offload(func() { key, err = session.BuildKey(draft, inputs, v.vrfKey) }, func() { done(key, err) })
}
