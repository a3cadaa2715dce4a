// Package dispute is the referee's part in sessions. A Runner on each worker takes the sessions that its replica
// assigns from the request to deal to the final draft, and a Judge on each replica turns evidence into verdicts. They
// share no state.
package dispute

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxPendingJudgments bounds one peer's evidence and late headers that are being judged or proposed, apart from
// evidence within its allowance. Operators resend what is dropped.
const maxPendingJudgments = 24

// ProposalRetryDelay separates a failed proposal from the next attempt.
const ProposalRetryDelay = 20 * time.Millisecond

// ErrProposalNotDecided is wrapped by the error of a verdict that the ledger has neither applied nor rejected.
var ErrProposalNotDecided = errors.New("the ledger has not decided on the proposal")

// JudgeLedger is the replica's applied ledger. Each proposal's callback runs inside the loop, after the call has
// returned.
type JudgeLedger interface {
	IsEjected(operator signature.PublicKey) bool
	// FindHeader returns the descriptor of a closed session, or nil, and the header that the ledger
	// holds for that dealer, in the closing record or as a late header, or nil.
	FindHeader(id protocol.SessionID, dealer protocol.Index) (*protocol.Descriptor, *protocol.Header)
	// IsSessionObsolete reports whether the session is listed for pruning, so that the ledger accepts no late header.
	IsSessionObsolete(id protocol.SessionID) bool
	ProposeVerdict(evidence *protocol.Evidence, done func(error))
	ProposeLateHeader(session *protocol.Session, header protocol.Header, done func(error))
}

// JudgeConfig holds the ports of a Judge.
type JudgeConfig struct {
	Loop   eventloop.Loop
	Sender message.Sender
	Ledger JudgeLedger
	// SetHold receives whether a judgment must precede the closing of a session, at each change and each StartSession.
	SetHold func(id protocol.SessionID, isHeld bool)
	Logger  *slog.Logger
}

// Judge turns evidence and late headers into verdicts. It keeps no durable state.
type Judge struct {
	config   JudgeConfig
	sessions map[protocol.SessionID]*judgedSession
	// judgments lists the evidence that is being judged or proposed, by the session that it names. A judgment can start
	// before the judge knows that session, and outlast a leader's term or a runner's dispute.
	judgments map[protocol.SessionID][]*judgment
	// pendingJudgments counts each peer's evidence and late headers under verification.
	pendingJudgments map[signature.PublicKey]int
	// pendingVerdicts holds, by culprit, a queue of evidence whose first element is being proposed.
	pendingVerdicts map[signature.PublicKey][]pendingVerdict
	// falseAccusers lists the sources that lost their evidence allowance. No honest one is ever among them.
	falseAccusers map[EvidenceSource]bool
	// proposedHeaders holds the late headers whose proposals are in flight.
	proposedHeaders map[message.HeaderID]*protocol.Header
}

type judgedSession struct {
	*protocol.Session
	// accusations lists the evidence allowances that members have used.
	accusations []accusation
}

// EvidenceSource is the origin of a submission. A worker can name any accuser, so what it forwards uses an allowance of
// its own, and never affects that of the accuser's direct link or of another worker.
type EvidenceSource struct {
	Accuser signature.PublicKey
	// Worker is the separate worker that has forwarded the submission, or zero.
	Worker signature.PublicKey
}

type judgment struct {
	source     EvidenceSource
	submission *message.EvidenceSubmission
	// holdsSession is set if the submission has used an evidence allowance.
	holdsSession bool
}

// NewJudge returns a judge without sessions.
func NewJudge(config JudgeConfig) *Judge {
	return &Judge{
		config:           config,
		sessions:         make(map[protocol.SessionID]*judgedSession),
		judgments:        make(map[protocol.SessionID][]*judgment),
		pendingJudgments: make(map[signature.PublicKey]int),
		pendingVerdicts:  make(map[signature.PublicKey][]pendingVerdict),
		falseAccusers:    make(map[EvidenceSource]bool),
		proposedHeaders:  make(map[message.HeaderID]*protocol.Header),
	}
}

// StartSession grants the members of an open session their evidence allowances, also for unfinished judgments.
func (j *Judge) StartSession(session *protocol.Session) {
	if known := j.sessions[session.SessionID]; known == nil || known.Context != session.Context {
		j.sessions[session.SessionID] = &judgedSession{Session: session}
	}
	for _, pending := range j.judgments[session.SessionID] {
		j.useAllowance(pending)
	}
	j.reportHold(session.SessionID)
}

// useAllowance makes pending hold its session, if its accuser has an allowance for it.
func (j *Judge) useAllowance(pending *judgment) {
	if evidence := &pending.submission.Evidence; j.HasEvidenceAllowance(pending.source, pending.submission) {
		s := j.sessions[evidence.Descriptor.SessionID]
		s.accusations = append(s.accusations, accusation{pending.source, evidence.Header.Dealer})
		pending.holdsSession = true
	}
}

func (j *Judge) reportHold(id protocol.SessionID) {
	j.config.SetHold(id, slices.ContainsFunc(j.judgments[id], func(other *judgment) bool { return other.holdsSession }))
}

// FinishSession forgets a session once the ledger has closed it.
func (j *Judge) FinishSession(id protocol.SessionID) { delete(j.sessions, id) }

// HandleMessage handles evidence and late headers, and ignores all other messages.
func (j *Judge) HandleMessage(from signature.PublicKey, received message.Message) {
	switch received := received.(type) {
	case *message.EvidenceSubmission:
		j.HandleEvidence(EvidenceSource{Accuser: from}, received)
	case *message.LateHeader:
		j.handleLateHeader(from, received, false)
	}
}

// offloadJudgment runs work for peer outside the loop.
func (j *Judge) offloadJudgment(peer signature.PublicKey, work, done func()) {
	j.pendingJudgments[peer]++
	j.config.Loop.Offload(work, func() {
		j.releaseJudgment(peer)
		done()
	})
}

func (j *Judge) releaseJudgment(peer signature.PublicKey) {
	j.pendingJudgments[peer]--
	if j.pendingJudgments[peer] == 0 {
		delete(j.pendingJudgments, peer)
	}
}

// accusation identifies one member's evidence against one dealer of a session.
type accusation struct {
	source EvidenceSource
	dealer protocol.Index
}

// HasEvidenceAllowance reports whether submission is exempt from every limit, because dropping it could let a
// cheater qualify. A source has one such submission per dealer of each open session, until one of them is false.
// Members receive no justifications, so those are never exempt.
func (j *Judge) HasEvidenceAllowance(source EvidenceSource, submission *message.EvidenceSubmission) bool {
	evidence := &submission.Evidence
	s, dealer := j.sessions[evidence.Descriptor.SessionID], evidence.Header.Dealer
	return s != nil && !j.falseAccusers[source] && protocol.FindIndex(s.Members, source.Accuser) != 0 &&
		s.GetAllIndices().Contains(dealer) && evidence.Justification == nil &&
		!slices.Contains(s.accusations, accusation{source, dealer}) && evidence.Descriptor.ComputeContext() == s.Context
}

// HandleEvidence judges submission, and proposes its verdict.
func (j *Judge) HandleEvidence(source EvidenceSource, submission *message.EvidenceSubmission) {
	from := source.Accuser
	reportIfSettled := func() bool {
		isSettled := j.config.Ledger.IsEjected(submission.Culprit)
		if isSettled {
			j.config.Sender.Send(from, &message.EvidenceSettled{Culprit: submission.Culprit})
		}
		return isSettled
	}
	if reportIfSettled() {
		return
	}
	// The session that the evidence names does not close until the verdict is applied.
	id, pending := submission.Evidence.Descriptor.SessionID, &judgment{source: source, submission: submission}
	j.useAllowance(pending)
	if pending.holdsSession {
		j.config.SetHold(id, true)
	} else if j.pendingJudgments[from] >= maxPendingJudgments {
		return
	}
	j.judgments[id] = append(j.judgments[id], pending)
	finishJudgment := func() {
		reportIfSettled()
		j.judgments[id] = slices.DeleteFunc(j.judgments[id], func(other *judgment) bool { return other == pending })
		if len(j.judgments[id]) == 0 {
			delete(j.judgments, id)
		}
		if pending.holdsSession {
			j.reportHold(id)
		}
	}
	var verdict protocol.Verdict
	var err error
	j.offloadJudgment(from, func() { verdict, err = submission.Evidence.Judge() }, func() {
		if pending.holdsSession && (err != nil || verdict.Culprit.SigningKey != submission.Culprit) {
			j.falseAccusers[source] = true
		}
		if err != nil {
			j.config.Logger.Debug("refused evidence", "sender", from, "error", err)
			finishJudgment()
			return
		}
		// Queued evidence counts toward its sender's limit, which bounds the queue.
		j.pendingJudgments[from]++
		j.ProposeVerdict(&submission.Evidence, verdict.Culprit.SigningKey, func() {
			j.releaseJudgment(from)
			finishJudgment()
		})
	})
}

// pendingVerdict is judged evidence, and the callback to run once the ledger has applied or rejected it.
type pendingVerdict struct {
	evidence *protocol.Evidence
	done     func()
}

// ProposeVerdict keeps at most one proposal per culprit in flight. It calls done once the culprit is ejected or
// this evidence is rejected. A culprit can submit evidence against itself that the ledger rejects, such as that of
// another cluster, so a rejection says nothing about the evidence that is queued after it.
func (j *Judge) ProposeVerdict(evidence *protocol.Evidence, culprit signature.PublicKey, done func()) {
	if j.config.Ledger.IsEjected(culprit) {
		done()
		return
	}
	j.pendingVerdicts[culprit] = append(j.pendingVerdicts[culprit], pendingVerdict{evidence, done})
	if len(j.pendingVerdicts[culprit]) == 1 {
		j.proposeNextVerdict(culprit)
	}
}

func (j *Judge) proposeNextVerdict(culprit signature.PublicKey) {
	j.config.Ledger.ProposeVerdict(j.pendingVerdicts[culprit][0].evidence, func(err error) {
		if errors.Is(err, ErrProposalNotDecided) {
			j.config.Loop.Schedule(ProposalRetryDelay, func() { j.proposeNextVerdict(culprit) })
			return
		}
		if err != nil {
			j.config.Logger.Debug("verdict was not recorded", "culprit", culprit, "error", err)
		}
		finished := j.pendingVerdicts[culprit]
		delete(j.pendingVerdicts, culprit)
		if len(finished) > 1 && !j.config.Ledger.IsEjected(culprit) {
			finished, j.pendingVerdicts[culprit] = finished[:1], finished[1:]
			j.proposeNextVerdict(culprit)
		}
		for _, verdict := range finished {
			verdict.done()
		}
	})
}
