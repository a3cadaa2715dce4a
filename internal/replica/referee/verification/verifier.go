package verification

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxVerifiedSessionCount bounds the sessions that a verifier remembers per runner. Forgetting one costs a retry.
const maxVerifiedSessionCount = 256

// verifier believes nothing that a runner sends. Its signature binds the descriptor, which the ledger compares with
// its own. It signs a new key only once it has applied the draw, or a leader could hide whom that skipped.
type verifier struct {
	*Context
	attempts *machine.AttemptClock
	budget   *draftBudget
	// sessions is indexed by the runner's index in the genesis, so that one runner cannot disturb another.
	sessions [protocol.RefereeCount]*simplelru.LRU[attemptID, *verifiedSession]
	// hasUnappliedDraft is set if a draft waits for the record that opens its session.
	hasUnappliedDraft bool
	// queuedCertificates wait until one of the certificateBatchCount offloaded batches ends.
	queuedCertificates    []*signingTask
	certificateBatchCount int
}

type verifiedSession struct {
	*protocol.Session
	runner signature.PublicKey
	// draft is the latest one, or nil once its verification has started.
	draft *protocol.KeyDraft
	// While isVerifying is set, offloaded work owns inputs.
	isVerifying bool
	inputs      protocol.DisputeInputs
	// dealings and justifications hold the latest that the runner sent, by dealer index - 1.
	dealings       [protocol.MaxCommitteeSize]*protocol.Dealing
	justifications [protocol.MaxCommitteeSize]*protocol.Justification
	// signed is the latest response with a signature.
	signed *message.KeyVerification
	// proposed and endorsements come from the coordinator and the endorsers, and make a unanimous draft.
	proposed     *message.ProposedCertificate
	endorsers    protocol.IndexSet
	endorsements []*message.Endorsement
}

// StartVerifier starts the machine of every replica.
func StartVerifier(c *Context) {
	v := &verifier{Context: c, attempts: machine.TrackAttempts(c), budget: startDraftBudget(c)}
	for index := range v.sessions {
		// NewLRU fails only for a size below 1.
		v.sessions[index], _ = simplelru.NewLRU[attemptID, *verifiedSession](maxVerifiedSessionCount, nil)
	}
	machine.HandleEvent(c, v.handleCommit)
	machine.HandleMessage(c, machine.RoleReplica, v.handleRequest)
	machine.HandleMessage(c, machine.RoleCoordinator, v.handleProposedCertificate)
	machine.HandleMessage(c, machine.RoleOperator, v.handleEndorsement)
}

func (v *verifier) handleCommit(event machine.Committed) {
	for _, result := range event.Results {
		if result.ClosedSession != nil {
			for _, sessions := range v.sessions {
				for _, id := range listAttemptIDs(result.Session.ID) {
					sessions.Remove(id)
				}
			}
		}
	}
	if v.hasUnappliedDraft {
		v.hasUnappliedDraft = false
		for _, sessions := range v.sessions {
			for _, s := range sessions.Values() {
				v.verifyDraft(s)
			}
		}
	}
}

func (v *verifier) handleRequest(from machine.Peer, request *message.KeyVerificationRequest) {
	session, err := protocol.NewSession(&request.Descriptor)
	if err != nil {
		return
	}
	id := newAttemptID(session, request.Draft)
	s, found := v.sessions[from.Index].Get(id)
	if !found || s.Context != session.Context {
		s = &verifiedSession{Session: session, runner: from.Key}
		v.sessions[from.Index].Add(id, s)
	}
	for index := range request.Dealings {
		if dealing := &request.Dealings[index]; s.GetAllIndices().Contains(dealing.Header.Dealer) {
			s.dealings[dealing.Header.Dealer-1] = dealing
		}
	}
	for index := range request.Justifications {
		if justification := &request.Justifications[index]; s.GetAllIndices().Contains(justification.Receipt.Dealer) {
			s.justifications[justification.Receipt.Dealer-1] = justification
		}
	}
	s.draft = request.Draft
	if s.draft == nil {
		s.proposed, s.endorsers, s.endorsements = nil, 0, make([]*message.Endorsement, len(s.Members))
	}
	v.verifyDraft(s)
}

func (v *verifier) handleProposedCertificate(_ machine.Peer, proposed *message.ProposedCertificate) {
	v.assembleCertificate(proposed.SessionID, func(s *verifiedSession) { s.proposed = proposed })
}

func (v *verifier) handleEndorsement(from machine.Peer, endorsement *message.Endorsement) {
	v.assembleCertificate(endorsement.SessionID, func(s *verifiedSession) {
		if member := protocol.FindIndex(s.Members, from.Key); member != 0 {
			s.endorsers.Add(member)
			s.endorsements[member-1] = endorsement
		}
	})
}

// assembleCertificate adds a part to an announced session's certificate, and verifies that once it is complete.
func (v *verifier) assembleCertificate(id protocol.SessionID, addPart func(*verifiedSession)) {
	for _, sessions := range v.sessions {
		s, found := sessions.Peek(attemptID{id, false})
		if !found || s.endorsements == nil {
			continue
		}
		addPart(s)
		if s.proposed != nil && s.endorsers == s.GetAllIndices() {
			s.draft, s.endorsements = s.newUnanimousDraft(), nil
			v.verifyDraft(s)
		}
	}
}

func (s *verifiedSession) newUnanimousDraft() *protocol.KeyDraft {
	draft := &protocol.KeyDraft{Certificate: new(s.proposed.Certificate)}
	draft.Certificate.Endorsements, draft.Basis.Dealings = nil, s.proposed.Basis.Dealings
	for _, endorsement := range s.endorsements {
		draft.Certificate.Endorsements = append(draft.Certificate.Endorsements, endorsement.Signature)
		draft.Basis.Signatures = append(draft.Basis.Signatures, endorsement.Basis)
	}
	return draft
}

// verifyDraft answers the latest draft, unless it is still verifying an earlier one.
func (v *verifier) verifyDraft(s *verifiedSession) {
	if s.isVerifying || s.draft == nil {
		return
	}
	if !s.IsReshare() && s.OpenIndex >= v.GetView().GetSize() {
		v.hasUnappliedDraft = true
		return
	}
	draft, response := s.draft, &message.KeyVerification{SessionID: s.SessionID, DraftDigest: s.draft.ComputeDigest()}
	s.draft = nil
	isAdmitted := v.budget.admitDraft(s)
	switch {
	case s.signed != nil && s.signed.DraftDigest == response.DraftDigest:
		v.Send(s.runner, s.signed)
	case !v.attempts.IsDue(s.Descriptor) || !isAdmitted:
		v.Send(s.runner, response)
	case draft.Dispute == nil:
		s.isVerifying = true
		v.queueCertificate(v.newSigningTask(s, draft, response))
	default:
		s.isVerifying = true
		v.verifyInputs(s, draft, func() { v.signDrafts([]*signingTask{v.newSigningTask(s, draft, response)}, func() {}) })
	}
}

// verifyInputs brings s.inputs up to date with what the runner has sent, on several cores, and then calls done.
func (v *verifier) verifyInputs(s *verifiedSession, draft *protocol.KeyDraft, done func()) {
	dealings, justifications, inputs := s.dealings, s.justifications, &s.inputs
	var checks []*protocol.JustificationCheck
	pendingCount := 1
	finishPart := func() {
		pendingCount--
		if pendingCount == 0 {
			done()
		}
	}
	v.Offload(func() {
		for index, dealing := range dealings {
			parsed, check := inputs.Dealings[index], inputs.Justifications[index]
			if dealing != nil && (parsed == nil || parsed.Dealing != dealing) {
				parsed, _ = s.ParseBody(dealing) // BuildKey refuses a draft that needs it.
				inputs.Dealings[index] = parsed
			}
			if justification := justifications[index]; parsed != nil && justification != nil &&
				(check == nil || check.Dealing != parsed || check.Justification != justification) {
				inputs.Justifications[index] = &protocol.JustificationCheck{Dealing: parsed, Justification: justification}
				checks = append(checks, inputs.Justifications[index])
			}
		}
	}, func() {
		batchSize := dispute.JustificationBatchSize
		if v.IsBusy() { // One batch takes less CPU time than several.
			batchSize = protocol.MaxCommitteeSize
		}
		for batch := range slices.Chunk(checks, batchSize) {
			pendingCount++
			v.Offload(func() { s.VerifyJustifications(batch) }, finishPart)
		}
		v.Offload(func() { inputs.Combination = s.CombineDraftPads(draft, inputs) }, finishPart)
	})
}
