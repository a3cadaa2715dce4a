package adversary

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls/dklstest"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// The ways of variantFrameSigners in an ECDSA run. The run ID selects one.
const (
	// framingSubmitAnswers submits honest answers as evidence.
	framingSubmitAnswers = iota
	// framingAlterParts and framingMisrouteParts try to make a member accuse an honest peer.
	framingAlterParts
	framingMisrouteParts
	// framingForgeCommitments makes honest products fail their check, if the members accept the context.
	framingForgeCommitments
	// framingSubstituteCommittee puts the coordinator's key at the index of a member.
	framingSubstituteCommittee
	framingCount
)

// ecdsaTranscript is what a framing coordinator keeps of an ECDSA run.
type ecdsaTranscript struct {
	attempt *dkls.Attempt
	// parts has each signer's latest part for the signer at offset 0.
	parts map[signature.PublicKey][]byte
}

// getFraming returns framingCount unless the coordinator frames the signers of an ECDSA run.
func (r *coordinatorRun) getFraming() int {
	if r.variant != variantFrameSigners || len(r.Committee) == 0 {
		return framingCount
	}
	return int(r.Request.RunID[1]) % framingCount
}

// forgeECDSAContext changes the assignment that the coordinator's node receives.
func (c *signingCoordinator) forgeECDSAContext(run *coordinatorRun, assignment *message.SigningAssignment) {
	const pointSize = 33
	switch context := &assignment.Request.Context; run.getFraming() {
	case framingForgeCommitments:
		context.Commitments = slices.Repeat(context.Commitments[:pointSize], len(context.Commitments)/pointSize)
	case framingSubstituteCommittee:
		assignment.Committee = slices.Concat([]signature.PublicKey{c.key}, assignment.Committee[1:])
	}
}

// frameECDSASigner submits an honest answer as evidence: as it is, and with another part or view.
func (c *signingCoordinator) frameECDSASigner(
	run *coordinatorRun, victim signature.PublicKey, received message.Message,
) {
	if parts, isParts := received.(*message.ECDSAParts); isParts && len(parts.Parts) > 0 && parts.Parts[0].Peer == 0 {
		run.ecdsa.parts[victim] = parts.Parts[0].Content
	}
	answer, isAnswer := received.(*message.ECDSAAnswer)
	if !isAnswer || answer.Envelope == nil || run.ecdsa.attempt == nil ||
		run.ecdsa.attempt.FindOffset(answer.Envelope.Author) != 1 {
		return
	}
	session, err := protocol.NewECDSASession(&run.Request.Context, run.Committee, run.Coordinator, run.Request.RunID)
	if c.logFailure(err) {
		return
	}
	part := run.ecdsa.parts[victim]
	for _, submitted := range [][]byte{part, append(slices.Clone(part), 0)[1:]} {
		c.Network.Send(run.leader, &message.ECDSAEvidenceSubmission{Evidence: protocol.ECDSAEvidence{Evidence: dkls.Evidence{
			Context: *session.Context, Attempt: *run.ecdsa.attempt, Envelope: *answer.Envelope,
			Accuser: run.ecdsa.attempt.Joins[0].Index, Part: submitted, View: submitted}}})
	}
}

// alterECDSAMessage returns what the coordinator sends instead of sent.
func (c *signingCoordinator) alterECDSAMessage(
	run *coordinatorRun, to signature.PublicKey, sent message.Message,
) message.Message {
	const minCorruptibleSize = 64
	switch m := sent.(type) {
	case *message.ECDSARequest:
		if m.Attempt != nil {
			run.ecdsa.attempt = m.Attempt
		}
		if run.variant == variantReuseNonces && m.Step.Round == dkls.RoundSign { // Each could yield a second signature.
			for _, step := range []dkls.Step{{Pass: dkls.PassFresh, Round: dkls.RoundSetup},
				{Pass: dkls.PassCached, Round: dkls.RoundSign}, {Pass: dkls.PassFresh, Round: dkls.RoundSign}} {
				repeated := *m
				repeated.Step = step
				c.Loop.Schedule(0, func() { c.Network.Send(to, &repeated) })
			}
		}
	case *message.ECDSAParts:
		altered := *m
		altered.Parts = slices.Clone(m.Parts)
		first, last := &altered.Parts[0], &altered.Parts[len(altered.Parts)-1]
		if run.getFraming() == framingAlterParts && len(first.Content) >= minCorruptibleSize {
			first.Content = dklstest.CorruptValue(first.Content)
		} else if run.getFraming() == framingMisrouteParts {
			first.Content, last.Content = last.Content, first.Content
		}
		return &altered
	}
	return sent
}
