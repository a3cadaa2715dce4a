package vectors_test

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls/dklstest"
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The offsets of member, who cheats, and of its victim, among the signers 1, 3 and 4.
const cheaterOffset, victimOffset = 1, 2

// ecdsaAttempt is a fresh pass whose lists are indexed by offset.
type ecdsaAttempt struct {
	*dkls.Transcript
	cheater  dklstest.Cheater
	members  []*dkls.Member
	requests []*dkls.Request
}

func (b *caseBuilder) startECDSAAttempt() *ecdsaAttempt {
	key, a, attempt := b.IssueUnanimous(), new(ecdsaAttempt), new(dkls.Attempt)
	var committee []signature.PublicKey
	for _, holder := range b.Members {
		committee = append(committee, holder.SigningKey)
	}
	digest := protocol.ComputeDigest("a transaction")
	session := protocoltest.Require(protocol.NewECDSASession(&protocol.SigningContext{ClusterID: b.ClusterID,
		SessionID: b.SessionID, Curve: b.Curve, Commitments: key.Commitments, Message: digest[:],
		Tweaks: []frost.Tweak{{Value: [32]byte{1}}}}, committee, b.suite.cluster.Genesis.Coordinators[0].Key, [16]byte{1}))
	for _, index := range []protocol.Index{1, member, 4} {
		cache := dkls.NewSetupCache(b.suite.cluster.GetOperator(b.GetMember(index)).SigningKey)
		joined := protocoltest.Require(dkls.NewMember(session, uint8(index), b.DeriveShares(key)[index-1], cache,
			dkls.Seed{}))
		a.members, attempt.Joins = append(a.members, joined), append(attempt.Joins, joined.GetJoin())
	}
	a.cheater = dklstest.Cheater{Attempt: protocoltest.Require(session.BindAttempt(attempt)),
		SigningKey: b.suite.cluster.GetOperator(b.GetMember(member)).SigningKey}
	transcript, request := dkls.NewTranscript(a.cheater.Attempt, dkls.PassFresh)
	a.Transcript, a.requests = transcript, slices.Repeat([]*dkls.Request{request}, len(a.members))
	return a
}

func (a *ecdsaAttempt) requestAnswer(offset int) *dkls.Answer {
	return protocoltest.Require(a.members[offset].AnswerRequest(a.requests[offset], dkls.Seed{}))
}

// runStep forwards cheaterAnswer and the others' honest answers.
func (a *ecdsaAttempt) runStep(cheaterAnswer *dkls.Answer) {
	var verified []*dkls.VerifiedAnswer
	for offset := range a.members {
		answer := cheaterAnswer
		if offset != cheaterOffset {
			answer = a.requestAnswer(offset)
		}
		verified = append(verified, protocoltest.Require(a.VerifyAnswer(offset, answer.Envelope, answer.Parts)))
	}
	a.requests = protocoltest.Require(a.Advance(verified))
}

// cheatInRound returns the evidence of a cheat in round, and the same with member's honest message.
func (a *ecdsaAttempt) cheatInRound(round dkls.Round, corrupt func([]byte) []byte) (evidence, framing dkls.Evidence) {
	for a.GetStep().Round != round {
		a.runStep(a.requestAnswer(cheaterOffset))
	}
	honest := a.requestAnswer(cheaterOffset)
	if round == dkls.RoundSign {
		found, _ := a.JudgePartial(protocoltest.Require(a.VerifyAnswer(cheaterOffset,
			a.cheater.ReplaceBroadcast(honest.Envelope, corrupt(honest.Envelope.Broadcast)), nil)))
		evidence, framing = *found, *found
	} else {
		parts := slices.Clone(honest.Parts)
		parts[victimOffset] = corrupt(parts[victimOffset])
		a.runStep(&dkls.Answer{Parts: parts, Envelope: a.cheater.ReplacePart(honest.Envelope,
			a.requests[cheaterOffset].Envelopes, victimOffset, parts[victimOffset])})
		evidence = *a.requestAnswer(victimOffset).Evidence[0]
		framing = evidence
		framing.Part = honest.Parts[victimOffset]
	}
	framing.Envelope = *honest.Envelope
	return evidence, framing
}

// addECDSACases uses a threshold of 3, because a product's evidence has 150 KB at any threshold.
func (s *suite) addECDSACases(operatorCount int) {
	b := &caseBuilder{Session: ledgertest.NewCluster(operatorCount, 4, 3).NewSession(group.Secp256k1), suite: s}
	newFile := func(evidence dkls.Evidence, offense protocol.Offense) *export.EvidenceFile {
		return export.NewEvidenceFile(&protocol.ECDSAEvidence{Evidence: evidence}, offense,
			s.cluster.GetOperator(b.GetMember(member)).Credential.Admission)
	}
	addCase := func(name string, round dkls.Round, offense protocol.Offense) (dkls.Evidence, *ecdsaAttempt) {
		a := b.startECDSAAttempt()
		evidence, framing := a.cheatInRound(round, dklstest.CorruptValue)
		s.addAccepted("ecdsa-invalid-"+name, newFile(evidence, offense))
		s.addRejected("ecdsa-valid-"+name, encodeFile(newFile(framing, offense)), "is valid")
		return framing, a
	}

	framing, _ := addCase("extension", dkls.RoundExtend, protocol.OffenseInvalidExtension)
	framing.Seed[0] ^= 1
	s.addRejected("ecdsa-extension-other-seed", encodeFile(newFile(framing, protocol.OffenseInvalidExtension)),
		"did not sign this answer")

	addCase("product", dkls.RoundMultiply, protocol.OffenseInvalidProduct)
	// This one passes the check of μ. C' is the last point.
	negated, _ := b.startECDSAAttempt().cheatInRound(dkls.RoundMultiply, func(part []byte) []byte {
		part = slices.Clone(part)
		part[len(part)-33] ^= 1
		return part
	})
	s.addAccepted("ecdsa-invalid-product-commitment", newFile(negated, protocol.OffenseInvalidProduct))

	const partialOffense = protocol.OffenseInvalidECDSAPartialSignature
	framing, a := addCase("partial", dkls.RoundSign, partialOffense)
	for _, c := range []struct {
		name, reason string
		change       func(*dkls.Evidence)
	}{
		{"other-view", "another view", func(e *dkls.Evidence) { e.View = slices.Concat(e.View[33:66], e.View[33:]) }},
		{"other-digest", "did not sign", func(e *dkls.Evidence) { e.Context.MessageDigest[0] ^= 1 }},
		{"forged-commitments", "did not sign", func(e *dkls.Evidence) {
			e.Context.Commitments = slices.Repeat(e.Context.Commitments[:33], 3)
		}},
		{"substituted-committee", "did not sign", func(e *dkls.Evidence) {
			e.Context.Committee = slices.Concat([]signature.PublicKey{e.Context.Coordinator}, e.Context.Committee[1:])
		}},
		{"non-canonical-scalar", "malformed", func(e *dkls.Evidence) {
			e.Envelope = *a.cheater.ReplaceBroadcast(&e.Envelope, slices.Concat(slices.Repeat([]byte{0xff}, 32),
				e.Envelope.Broadcast[32:]))
		}},
	} {
		changed := framing
		c.change(&changed)
		s.addRejected("ecdsa-partial-"+c.name, encodeFile(newFile(changed, partialOffense)), c.reason)
	}
}
