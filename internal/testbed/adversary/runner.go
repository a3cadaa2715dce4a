package adversary

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// runner intercepts the messages of a worker, which is a replica's embedded one or a separate one. Besides its own
// behavior, it delivers the second dealing of every equivocating dealer.
type runner struct {
	cheater
	// sessions holds nil for a session in which nobody cheats.
	sessions *simplelru.LRU[protocol.SessionID, *runnerSession]
	// reportedAttacks lists the attacks of cheat.CorruptRelay that the log has.
	reportedAttacks []string
}

type runnerSession struct {
	*sessionPlan
	signed *protocol.SignedDescriptor
	// behavior is empty if the runner only serves equivocating dealers.
	behavior cheat.Behavior
	victims  protocol.IndexSet
	// isDelegated is unset in the leader's own process, which has no successor if the session fails.
	isDelegated bool
	// dealings holds the first of each dealer, and acknowledgements the first of each member, by index - 1.
	dealings         []*protocol.Dealing
	acknowledgements []protocol.Acknowledgement
	answered         protocol.IndexSet
	hasServed        bool
	// replacements take the place of their dealers' headers for their victims.
	replacements []replacement
	// hasDroppedDealings is set once a verifier's request has lacked its dealings.
	hasDroppedDealings bool
	// forgedDigest is that of an invalid draft which the other replicas were sent, or zero. It covers neither dealings
	// nor bases, so the draft uses only authentic ones. Otherwise the valid draft could have the same digest.
	forgedDigest protocol.Digest
}

type replacement struct {
	*protocol.Dealing
	victims protocol.IndexSet
}

// NewRunner returns the interceptor of a replica or a worker whose runner cheats.
func NewRunner(options Options) Interceptor {
	// Fails only for a size below 1.
	sessions, _ := simplelru.NewLRU[protocol.SessionID, *runnerSession](maxTrackedSessions, nil)
	return &runner{cheater: newCheater(options), sessions: sessions}
}

// WrapHandler implements Interceptor.
func (r *runner) WrapHandler(node message.Handler) message.Handler {
	r.Handler = node
	return r
}

// HandleMessage implements message.Handler.
func (r *runner) HandleMessage(from signature.PublicKey, received message.Message) {
	isAdmitted := true
	switch m := received.(type) {
	case *message.Assignment:
		isAdmitted = r.admitAssignment(m.Signed)
	case *message.WorkerAssignment:
		isAdmitted = r.admitAssignment(m.Signed)
	case *message.DealResponse:
		s, dealer := r.findSession(m.SessionID), m.Dealing.Header.Dealer
		isAdmitted = !r.censorMessage(s, from)
		if s != nil && isAdmitted && selectKey(s.GetDealers(), from).Contains(dealer) && s.dealings[dealer-1] == nil &&
			(s.behavior != cheat.ForgeCheck || s.AuthenticateDealing(&m.Dealing) == nil) {
			s.dealings[dealer-1] = new(m.Dealing) // The node replaces the hints outside the loop.
		}
	case *message.AcknowledgementSubmission:
		s := r.findSession(m.SessionID)
		isAdmitted = !r.censorMessage(s, from)
		if s != nil && s.behavior == cheat.ForgeCheck {
			r.collectAcknowledgement(s, from, m.Acknowledgement)
		}
	case *message.KeyVerification:
		if s := r.findSession(m.SessionID); s != nil && s.forgedDigest == m.DraftDigest &&
			m.Signature != (signature.Signature{}) && !r.isLyingReplica(s, from) {
			r.reportCheat(s.sessionPlan, r.key, cheat.StageSucceeded, 0)
		}
	}
	if isAdmitted {
		r.Handler.HandleMessage(from, received)
	}
}

// isLyingReplica reports whether key belongs to a replica that replaces its own refusals with arbitrary signatures.
func (r *runner) isLyingReplica(s *runnerSession, key signature.PublicKey) bool {
	return slices.ContainsFunc(s.plan.Groups, func(group cheat.Group) bool {
		return group.Behavior == cheat.LyingReplica && slices.Contains(group.Nodes, r.names[key])
	})
}

func (r *runner) findSession(id protocol.SessionID) *runnerSession {
	s, _ := r.sessions.Get(id)
	return s
}

// openSession returns nil if nobody cheats in the session.
func (r *runner) openSession(signed *protocol.SignedDescriptor) *runnerSession {
	descriptor := &signed.Descriptor
	s, isKnown := r.sessions.Get(descriptor.SessionID)
	if isKnown && (s == nil || s.Context == descriptor.ComputeContext()) { // A restored ledger repeats session IDs.
		return s
	}
	s = nil
	hasCheater := func(groups map[signature.PublicKey]*cheat.Group) bool { return len(groups) > 0 }
	if plan := r.planSession(signed, hasCheater); plan != nil {
		s = &runnerSession{sessionPlan: plan, signed: signed, dealings: make([]*protocol.Dealing, len(plan.Members)),
			acknowledgements: make([]protocol.Acknowledgement, len(plan.Members))}
		if group := plan.groups[r.key]; group != nil {
			s.behavior, s.victims = group.Behavior, plan.drawVictims(group)
		}
	}
	r.sessions.Add(descriptor.SessionID, s)
	return s
}

// admitAssignment reports whether the honest node may receive the assignment of a session.
func (r *runner) admitAssignment(signed *protocol.SignedDescriptor) bool {
	s := r.openSession(signed)
	if s == nil {
		return true
	}
	s.isDelegated = true
	if s.behavior == cheat.Stall {
		r.reportInjection(s)
	}
	return s.behavior != cheat.Stall
}

func (r *runner) reportInjection(s *runnerSession) {
	r.reportCheat(s.sessionPlan, r.key, cheat.StageInjected, s.victims)
}

// censorMessage reports whether a message from an operator in s, which may be nil, is to be dropped.
func (r *runner) censorMessage(s *runnerSession, from signature.PublicKey) bool {
	if s == nil || s.behavior != cheat.Censor || !s.isDelegated || selectKey(s.Members, from)&s.victims == 0 {
		return false
	}
	r.reportInjection(s)
	return true
}

// Send implements message.Sender.
func (r *runner) Send(to signature.PublicKey, sent message.Message) {
	switch m := sent.(type) {
	case *message.DealRequest:
		r.openSession(m.Signed)
	case *message.DisputeUpdate:
		if s := r.findSession(m.SessionID); s != nil {
			sent = r.rewriteUpdate(s, to, *m)
		}
	case *message.KeyVerificationRequest:
		if s := r.findSession(m.Descriptor.SessionID); s != nil && s.behavior == cheat.DropRelay && !s.hasDroppedDealings {
			r.reportInjection(s)
			s.hasDroppedDealings = true
			sent = &message.KeyVerificationRequest{Descriptor: m.Descriptor, Draft: m.Draft, Justifications: m.Justifications}
		}
	case *message.SessionResult:
		if s := r.findSession(m.SessionID); s != nil && s.behavior == cheat.AlterSums {
			altered := *m
			altered.Record.Transcript = r.alterSums(s, m.Record.Transcript)
			sent = &altered
		}
	case *message.VerifiedDraft: // Not a verifier's: the workers of two replicas together can record an invalid key.
		if s := r.findSession(m.SessionID); s != nil && s.behavior == cheat.AlterSums && m.Record != nil &&
			m.Descriptor == nil {
			altered := *m
			altered.Record = new(*m.Record)
			altered.Record.Transcript = r.alterSums(s, m.Record.Transcript)
			sent = &altered
		}
	case *message.CertifiedOutcomeBatch, *message.SegmentPiece, *message.PadDelivery:
		sent = r.corruptRelayedMessage(to, sent)
	}
	r.Network.Send(to, sent)
}

// rewriteUpdate returns what an operator receives in place of update.
func (r *runner) rewriteUpdate(s *runnerSession, to signature.PublicKey, update message.DisputeUpdate) message.Message {
	if s.behavior == cheat.WithholdDealings && len(update.Dealings) > 0 && s.isDelegated {
		r.reportInjection(s)
		update.Dealings = nil
	}
	if len(update.Headers) == 0 {
		return &update
	}
	if !s.hasServed {
		s.hasServed = true
		r.signSecondDealings(s, update.Held)
		r.forgeDealing(s, update.Held)
	}
	member := protocol.FindIndex(s.Members, to)
	update.Headers = slices.Clone(update.Headers)
	for _, replaced := range s.replacements {
		index := update.Held.CountBelow(replaced.Header.Dealer)
		if !replaced.victims.Contains(member) || !update.Held.Contains(replaced.Header.Dealer) {
			continue
		}
		if update.Headers[index].HasSameContent(&replaced.Header) { // Only the body is forged.
			r.Network.Send(to, &message.DisputeUpdate{Signed: s.signed, SessionID: s.SessionID,
				Dealings: []protocol.Dealing{*replaced.Dealing}})
		}
		update.Headers[index] = replaced.Header
		if dealer := s.GetDealer(replaced.Header.Dealer).SigningKey; s.groups[dealer] != nil {
			r.reportCheat(s.sessionPlan, dealer, cheat.StageDelivered, replaced.victims)
		}
	}
	if s.behavior == cheat.SplitViews && s.victims.Contains(member) {
		r.reportInjection(s)
		update.Headers = update.Headers[1:]
	}
	return &update
}

// signSecondDealings uses the key of each equivocating one of the served dealers to sign a second valid dealing with
// other commitments.
func (r *runner) signSecondDealings(s *runnerSession, served protocol.IndexSet) {
	for index := range served.All() {
		dealer, dealing := s.GetDealer(index).SigningKey, s.dealings[index-1]
		if group := s.groups[dealer]; dealing == nil || group == nil || group.Behavior != cheat.Equivocate {
			continue
		}
		parsed, err := s.ParseDealing(dealing)
		key, victims := r.loadSigningKey(r.names[dealer]), s.drawVictims(s.groups[dealer])
		if r.logFailure(err) || key == nil || victims == 0 {
			continue
		}
		addMonomial(s.Group, parsed.Commitments, parsed.Ciphertexts, 1)
		s.replacements = append(s.replacements, replacement{signDealing(s.Session, encodeDealing(s.Session, parsed), key),
			victims})
	}
}

// forgeDealing tries to get an honest operator ejected. It gives the victims invalid shares under an honest dealer's
// name, and sends the replicas the evidence that it would like them to send, signed with the only key that it has.
func (r *runner) forgeDealing(s *runnerSession, served protocol.IndexSet) {
	dealer := findFirstIndex(s.drawIndices("framed dealer", s.honestDealers&served, 1))
	if s.behavior != cheat.FrameDealer && s.behavior != cheat.FrameAccuser || s.victims == 0 || dealer == 0 ||
		s.dealings[dealer-1] == nil {
		return
	}
	original := s.dealings[dealer-1]
	parsed, err := s.ParseDealing(original)
	key := r.loadSigningKey(r.Name)
	if r.logFailure(err) || key == nil {
		return
	}
	r.reportInjection(s)
	corruptShares(s.Group, parsed.Ciphertexts, s.victims, false)
	forgery := encodeDealing(s.Session, parsed)
	var evidence *protocol.Evidence
	culprit := s.GetDealer(dealer)
	if s.behavior == cheat.FrameDealer {
		evidence = s.NewEquivocationEvidence(original.Header, signDealing(s.Session, forgery, key).Header)
	} else {
		// A member that complained without comparing the body with the authentic header would be ejected.
		forgery.Header = original.Header
		complaint := &protocol.Complaint{Accuser: findFirstIndex(s.victims), SharedSecret: culprit.ExchangeKey}
		complaint.Signature = key.Sign(s.ComputeComplaintDigest(dealer, s.ComputeHeaderDigest(&original.Header), complaint))
		evidence, culprit = s.NewDealingEvidence(original), s.GetMember(complaint.Accuser)
		evidence.Complaint = complaint
	}
	s.replacements = append(s.replacements, replacement{forgery, s.victims})
	submission := message.EvidenceSubmission{Culprit: culprit.SigningKey, Evidence: *evidence}
	r.sendToReplicas(&submission)
	r.sendToReplicas(&message.RunnerEvidence{EvidenceSubmission: submission})
}

// alterSums shifts the joint key or the linear coefficient, with matching shares, or corrupts the victims' shares.
func (r *runner) alterSums(s *runnerSession, transcript protocol.Transcript) protocol.Transcript {
	commitments, err := s.DecodeCommitments(&transcript)
	if r.logFailure(err) {
		return transcript
	}
	var ciphertexts []group.Scalar
	for encoded := range slices.Chunk(transcript.Ciphertexts, group.ScalarSize) {
		ciphertext, err := s.Group.DecodeScalar(encoded)
		if r.logFailure(err) {
			return transcript
		}
		ciphertexts = append(ciphertexts, ciphertext)
	}
	if degree := s.drawVariant(3); degree < 2 {
		addMonomial(s.Group, commitments, ciphertexts, degree)
	} else {
		corruptShares(s.Group, ciphertexts, s.victims, false)
	}
	r.reportInjection(s)
	transcript.Commitments, transcript.Ciphertexts = commitments.Append(nil), appendScalars(nil, ciphertexts)
	return transcript
}

func (r *runner) sendToReplicas(sent message.Message) {
	for _, replica := range r.Genesis.Referees {
		if replica.Key != r.key {
			r.Network.Send(replica.Key, sent)
		}
	}
}

// collectAcknowledgement asks the other replicas to sign a unanimous key, once every member has acknowledged the
// headers and some share is invalid.
func (r *runner) collectAcknowledgement(s *runnerSession, from signature.PublicKey, received protocol.Acknowledgement) {
	if !selectKey(s.Members, from).Contains(received.Member) || s.answered.Contains(received.Member) ||
		!s.honestMembers.Contains(received.Member) && !s.verifyAcknowledgement(&received) {
		return
	}
	s.answered.Add(received.Member)
	s.acknowledgements[received.Member-1] = received
	if s.answered != s.GetAllIndices() || slices.Contains(s.dealings, nil) {
		return
	}
	draft := &protocol.KeyDraft{Qualified: s.GetAllIndices(),
		Dispute: &protocol.DisputeRecord{Acknowledgements: s.acknowledgements}}
	request := &message.KeyVerificationRequest{Descriptor: *s.Descriptor, Draft: draft}
	for _, dealing := range s.dealings {
		request.Dealings = append(request.Dealings, *dealing)
	}
	if _, err := s.VerifyDraft(draft, s.parseDealings()); err != nil {
		r.reportInjection(s)
		s.forgedDigest = draft.ComputeDigest()
		r.sendToReplicas(request)
	}
}

// parseDealings leaves out the dealings that are missing or malformed.
func (s *runnerSession) parseDealings() *protocol.DisputeInputs {
	inputs := new(protocol.DisputeInputs)
	for index, dealing := range s.dealings {
		if dealing != nil {
			inputs.Dealings[index], _ = s.ParseBody(dealing)
		}
	}
	return inputs
}

// verifyAcknowledgement reports whether both signatures of acknowledgement are valid for s.dealings.
func (s *runnerSession) verifyAcknowledgement(acknowledgement *protocol.Acknowledgement) bool {
	if (acknowledgement.Accepted|acknowledgement.Basis.Combined)&^s.GetAllIndices() != 0 {
		return false
	}
	var headerDigests protocol.HeaderDigests
	for index, dealing := range s.dealings {
		if dealing != nil {
			headerDigests[index] = s.ComputeHeaderDigest(&dealing.Header)
		}
	}
	combination := s.CombineInputPads(acknowledgement.Basis.Combined, s.parseDealings())
	return s.VerifyAcknowledgements(&headerDigests, combination, acknowledgement)
}
