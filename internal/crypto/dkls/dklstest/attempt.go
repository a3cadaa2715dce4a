package dklstest

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// Signer holds one signer's secrets.
type Signer struct {
	Index      uint8
	Share      group.Scalar
	SigningKey *signature.PrivateKey
}

// Attempt is a deterministic fresh pass, in which the last signer but one cheats the last. Its methods panic on errors.
type Attempt struct {
	Cheater    Cheater
	transcript *dkls.Transcript
	members    []*dkls.Member
	requests   []*dkls.Request
}

func require[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// StartAttempt takes a threshold of signers, by ascending index.
func StartAttempt(session *dkls.Session, signers []Signer) *Attempt {
	a, attempt := new(Attempt), new(dkls.Attempt)
	for _, signer := range signers {
		member := require(dkls.NewMember(session, signer.Index, signer.Share, dkls.NewSetupCache(signer.SigningKey),
			dkls.Seed{}))
		a.members, attempt.Joins = append(a.members, member), append(attempt.Joins, member.GetJoin())
	}
	a.Cheater = Cheater{Attempt: require(session.BindAttempt(attempt)), SigningKey: signers[len(signers)-2].SigningKey}
	transcript, request := dkls.NewTranscript(a.Cheater.Attempt, dkls.PassFresh)
	a.transcript, a.requests = transcript, slices.Repeat([]*dkls.Request{request}, len(signers))
	return a
}

// BuildEvidence is CheatInRound for culprit and one other holder of a key that no ledger has.
func BuildEvidence(
	clusterID [16]byte, culprit *signature.PrivateKey, round dkls.Round,
) (evidence, framing dkls.Evidence) {
	curve, victim := group.Secp256k1Group, signature.NewPrivateKey([32]byte{})
	polynomial := vss.Polynomial{curve.NewScalar().SetUint64(1), curve.NewScalar().SetUint64(2)}
	session := require(dkls.NewSession(&dkls.Context{ClusterID: clusterID,
		Commitments: polynomial.Commit(curve).Append(nil),
		Committee:   []signature.PublicKey{culprit.GetPublicKey(), victim.GetPublicKey()}}))
	shares := polynomial.ListShares(curve, 2)
	return StartAttempt(session, []Signer{{1, shares[0], culprit}, {2, shares[1], victim}}).CheatInRound(round,
		CorruptValue)
}

func (a *Attempt) requestAnswer(offset int) *dkls.Answer {
	return require(a.members[offset].AnswerRequest(a.requests[offset], dkls.Seed{}))
}

// runStep forwards cheaterAnswer and the others' honest answers.
func (a *Attempt) runStep(cheaterAnswer *dkls.Answer) {
	var verified []*dkls.VerifiedAnswer
	for offset := range a.members {
		answer := cheaterAnswer
		if offset != len(a.members)-2 {
			answer = a.requestAnswer(offset)
		}
		verified = append(verified, require(a.transcript.VerifyAnswer(offset, answer.Envelope, answer.Parts)))
	}
	a.requests = require(a.transcript.Advance(verified))
}

// CheatInRound returns the evidence of a corrupt value in round, and the same with the cheater's honest message.
func (a *Attempt) CheatInRound(round dkls.Round, corrupt func([]byte) []byte) (evidence, framing dkls.Evidence) {
	cheater, victim := len(a.members)-2, len(a.members)-1
	for a.transcript.GetStep().Round != round {
		a.runStep(a.requestAnswer(cheater))
	}
	honest := a.requestAnswer(cheater)
	if round == dkls.RoundSign {
		found, _ := a.transcript.JudgePartial(require(a.transcript.VerifyAnswer(cheater,
			a.Cheater.ReplaceBroadcast(honest.Envelope, corrupt(honest.Envelope.Broadcast)), nil)))
		evidence, framing = *found, *found
	} else {
		parts := slices.Clone(honest.Parts)
		parts[victim] = corrupt(parts[victim])
		a.runStep(&dkls.Answer{Parts: parts,
			Envelope: a.Cheater.ReplacePart(honest.Envelope, a.requests[cheater].Envelopes, victim, parts[victim])})
		evidence = *a.requestAnswer(victim).Evidence[0]
		framing = evidence
		framing.Part = honest.Parts[victim]
	}
	framing.Envelope = *honest.Envelope
	return evidence, framing
}
