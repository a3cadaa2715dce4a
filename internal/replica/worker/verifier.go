package worker

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxVerifiedSessionCount bounds the sessions that a verifier remembers per replica. Forgetting one costs a retry.
const maxVerifiedSessionCount = 256

// verifier believes nothing that a runner sends. Its replica's signature binds the descriptor, which the ledger
// compares with its own.
type verifier struct {
	*Config
	budget *draftBudget
	// sessions is indexed by the runner's replica, so that one replica cannot disturb another's sessions.
	sessions [protocol.RefereeCount]*simplelru.LRU[protocol.SessionID, *verifiedSession]
}

type verifiedSession struct {
	*protocol.Session
	// runner is the index in the genesis of the runner's replica.
	runner int
	// hasRequest is set until the verification of the latest request starts. draft is that request's, and may be nil.
	hasRequest bool
	draft      *protocol.KeyDraft
	// isAssembled is set if draft comes from the members, so that an invalid one says nothing about the runner's.
	isAssembled bool
	// hasEarlyInputs is set after a request without a draft.
	hasEarlyInputs bool
	// While isVerifying is set, offloaded work owns inputs.
	isVerifying bool
	inputs      protocol.DisputeInputs
	// dealings and justifications hold the latest that the runner sent, by dealer index - 1.
	dealings       [protocol.MaxCommitteeSize]*protocol.Dealing
	justifications [protocol.MaxCommitteeSize]*protocol.Justification
	// verified is the latest valid draft, or nil.
	verified *message.VerifiedDraft
	// announced lists the dealers of a request without a draft, until one with a draft follows. acknowledgers lists the
	// members that have copied an acknowledgement of exactly those into acknowledgements, by member index - 1.
	announced, acknowledgers protocol.IndexSet
	acknowledgements         []protocol.Acknowledgement
}

func newVerifier(config *Config) *verifier {
	v := &verifier{Config: config, budget: newDraftBudget(config)}
	for index := range v.sessions {
		// NewLRU fails only for a size below 1.
		v.sessions[index], _ = simplelru.NewLRU[protocol.SessionID, *verifiedSession](maxVerifiedSessionCount, nil)
	}
	return v
}

func (v *verifier) handleLedgerChange() {
	v.budget.removeClosedSessions()
	for _, sessions := range v.sessions {
		for _, s := range sessions.Values() {
			if v.Host.GetSessionState(s.OpenIndex) == SessionClosed {
				sessions.Remove(s.SessionID)
			}
			v.serveRequest(s)
		}
	}
}

func (v *verifier) handleRequest(runner int, request *message.KeyVerificationRequest) {
	s, found := v.sessions[runner].Get(request.Descriptor.SessionID)
	if !found || s.Context != request.Descriptor.ComputeContext() {
		session, err := protocol.NewSession(&request.Descriptor)
		if err != nil {
			return
		}
		s = &verifiedSession{Session: session, runner: runner}
		v.sessions[runner].Add(s.SessionID, s)
	}
	s.announced, s.acknowledgers = 0, 0
	for index := range request.Dealings {
		if dealing := &request.Dealings[index]; s.GetAllIndices().Contains(dealing.Header.Dealer) {
			s.dealings[dealing.Header.Dealer-1] = dealing
			if request.Draft == nil && len(request.Justifications) == 0 {
				s.announced.Add(dealing.Header.Dealer)
			}
		}
	}
	for index := range request.Justifications {
		if justification := &request.Justifications[index]; s.GetAllIndices().Contains(justification.Receipt.Dealer) {
			s.justifications[justification.Receipt.Dealer-1] = justification
		}
	}
	s.hasRequest = request.Draft != nil || s.announced != 0 || len(request.Justifications) > 0
	s.draft, s.isAssembled, s.hasEarlyInputs = request.Draft, false, s.hasEarlyInputs || request.Draft == nil
	v.serveRequest(s)
}

// handleAcknowledgement assembles the draft of a unanimous key, half a round trip before its runner's arrives.
func (v *verifier) handleAcknowledgement(from signature.PublicKey, submission *message.AcknowledgementSubmission) {
	acknowledgement := &submission.Acknowledgement
	for _, sessions := range v.sessions {
		s, found := sessions.Peek(submission.SessionID)
		if !found || s.announced == 0 || acknowledgement.Accepted != s.announced || acknowledgement.Member == 0 ||
			acknowledgement.Member != protocol.FindIndex(s.Members, from) {
			continue
		}
		if s.acknowledgers == 0 {
			s.acknowledgements = make([]protocol.Acknowledgement, len(s.Members))
		}
		s.acknowledgers.Add(acknowledgement.Member)
		s.acknowledgements[acknowledgement.Member-1] = *acknowledgement
		if s.acknowledgers == s.GetAllIndices() {
			s.draft = &protocol.KeyDraft{Qualified: s.announced,
				Dispute: &protocol.DisputeRecord{Acknowledgements: s.acknowledgements}}
			s.hasRequest, s.isAssembled, s.announced = true, true, 0
			v.serveRequest(s)
		}
	}
}

// serveRequest starts on the latest request, unless it is still verifying an earlier one.
func (v *verifier) serveRequest(s *verifiedSession) {
	if s.isVerifying || !s.hasRequest {
		return
	}
	draft, isAssembled := s.draft, s.isAssembled
	result := &message.VerifiedDraft{SessionID: s.SessionID, Runner: uint8(s.runner), Descriptor: s.Descriptor}
	if draft != nil {
		result.DraftDigest = draft.ComputeDigest()
	}
	isAdmitted := v.budget.admitDraft(s)
	if !isAdmitted && v.Host.GetSessionState(s.OpenIndex) == SessionUnknown {
		return // The session has an allowance once the replica has applied its opening.
	}
	s.hasRequest, s.draft = false, nil
	finishRequest := func() {
		s.isVerifying = false
		if draft != nil && (result.Record != nil || !isAssembled) {
			v.sendToReplica(result)
		}
		v.serveRequest(s)
	}
	switch {
	case !isAdmitted:
		finishRequest()
	case s.verified != nil && s.verified.DraftDigest == result.DraftDigest:
		v.sendToReplica(s.verified)
	default:
		s.isVerifying = true
		v.verifyInputs(s, draft, func() { v.verifyDraft(s, draft, result, finishRequest) })
	}
}

// verifyDraft sets result.Record if draft is valid, and then calls done.
func (v *verifier) verifyDraft(
	s *verifiedSession, draft *protocol.KeyDraft, result *message.VerifiedDraft, done func(),
) {
	if draft == nil {
		done()
		return
	}
	var key *protocol.VerifiedKey
	var err error
	v.Loop.Offload(func() { key, err = s.VerifyDraft(draft, &s.inputs) }, func() {
		if err == nil {
			result.Record, s.verified = key.Record, result
		} else {
			v.Logger.Debug("refused a key draft", "session", s.SessionID, "error", err)
		}
		done()
	})
}

// verifyInputs brings s.inputs up to date with what the runner has sent, on several cores, and then calls done.
func (v *verifier) verifyInputs(s *verifiedSession, draft *protocol.KeyDraft, done func()) {
	dealings, justifications, inputs, announced := s.dealings, s.justifications, &s.inputs, s.announced
	// One batch takes less CPU time than several. A runner that sends nothing before its draft saves work too.
	batchSize := protocol.MaxCommitteeSize
	if v.HasIdleCores() && s.hasEarlyInputs {
		batchSize = dispute.JustificationBatchSize
	}
	var checks []*protocol.JustificationCheck
	pendingCount := 1
	finishPart := func() {
		pendingCount--
		if pendingCount == 0 {
			done()
		}
	}
	v.Loop.Offload(func() {
		for index, dealing := range dealings {
			parsed, check := inputs.Dealings[index], inputs.Justifications[index]
			if dealing != nil && (parsed == nil || parsed.Dealing != dealing) {
				parsed, _ = s.ParseBody(dealing) // VerifyDraft refuses a draft that needs it.
				inputs.Dealings[index] = parsed
			}
			if justification := justifications[index]; parsed != nil && justification != nil &&
				(check == nil || check.Dealing != parsed || check.Justification != justification) {
				inputs.Justifications[index] = &protocol.JustificationCheck{Dealing: parsed, Justification: justification}
				checks = append(checks, inputs.Justifications[index])
			}
		}
	}, func() {
		for batch := range slices.Chunk(checks, batchSize) {
			pendingCount++
			v.Loop.Offload(func() { s.VerifyJustifications(batch) }, finishPart)
		}
		if draft != nil {
			announced = draft.FindCombinedDealers()
		}
		if announced == 0 {
			finishPart()
			return
		}
		v.Loop.Offload(func() { inputs.Combination = s.CombineInputPads(announced, inputs) }, finishPart)
	})
}
