package vectors_test

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// newHonestPartial returns member's valid partial signature in the form of evidence.
func (b *caseBuilder) newHonestPartial(key *protocol.KeyRecord, shares []group.Scalar) *protocol.SigningEvidence {
	e := &protocol.SigningEvidence{Signer: member, SigningKey: b.GetMember(member).SigningKey,
		Context: protocol.SigningContext{ClusterID: b.ClusterID, SessionID: b.SessionID, Curve: b.Curve,
			Commitments: slices.Clone(key.Commitments), Message: []byte("a message")},
		Attempt: protocol.SigningAttempt{Signers: protocol.NewIndexRange(int(b.Threshold)) << 1}}
	if b.Curve == group.Secp256k1 {
		e.Context.Tweaks = []frost.Tweak{{Value: [32]byte{1}}, {Value: [32]byte{2}, IsXOnly: true}}
	}
	random, secrets := protocoltest.NewRandom("nonces"), make(map[protocol.Index]frost.SecretNonce)
	for index := range e.Attempt.Signers.All() {
		secret, public := frost.GenerateNonce(random, b.Group, shares[index-1])
		secrets[index], e.Attempt.Nonces = secret, append(e.Attempt.Nonces, public.Points...)
	}
	session := protocoltest.Require(protocol.NewSigningSession(&e.Context))
	attempt := protocoltest.Require(session.DecodeAttempt(&e.Attempt, nil))
	e.Partial.Value = [32]byte(protocoltest.Require(attempt.SignPartial(int(member), shares[member-1], secrets[member])))
	b.signPartial(e)
	return e
}

func (b *caseBuilder) signPartial(e *protocol.SigningEvidence) {
	session := protocoltest.Require(protocol.NewSigningSession(&e.Context))
	e.Partial.Signature = b.signAsMember(session.ComputePartialDigest(&e.Attempt, e.Signer, e.Partial.Value))
}

// addSigningCases changes each input of a valid partial signature. That convicts member only if it signs the change.
func (b *caseBuilder) addSigningCases() {
	type evidence = protocol.SigningEvidence
	key, pointSize := b.IssueUnanimous(), b.Group.GetPointSize()
	shares := b.DeriveShares(key)
	newFile := func(changes ...func(*evidence)) *export.EvidenceFile {
		e := b.newHonestPartial(key, shares)
		for _, change := range changes {
			change(e)
		}
		return export.NewEvidenceFile(e, protocol.OffenseInvalidPartialSignature,
			b.suite.cluster.GetOperator(b.GetMember(member)).Credential.Admission)
	}
	addRejected := func(name, reason string, changes ...func(*evidence)) {
		b.suite.addRejected(b.prefix+"partial-"+name, encodeFile(newFile(changes...)), reason)
	}
	changeValue := func(e *evidence) { e.Partial.Value[16] ^= 1 }
	for name, change := range map[string]func(*evidence){
		"value":      changeValue,
		"message":    func(e *evidence) { e.Context.Message = nil },
		"commitment": func(e *evidence) { copy(e.Context.Commitments[pointSize:], e.Context.Commitments[:pointSize]) },
		"nonce":      func(e *evidence) { copy(e.Attempt.Nonces, e.Context.Commitments[:pointSize]) },
		"signers":    func(e *evidence) { e.Attempt.Signers ^= 0b11 },
		"index":      func(e *evidence) { e.Signer++ },
		"tweaks":     func(e *evidence) { e.Context.Tweaks = nil },
		"overflow":   func(e *evidence) { e.Partial.Value = [32]byte(slices.Repeat([]byte{0xff}, 32)) },
	} {
		if name != "tweaks" || b.Curve == group.Secp256k1 {
			b.suite.addAccepted(b.prefix+"partial-signed-"+name, newFile(change, b.signPartial))
			addRejected("forged-"+name, "did not sign", change)
		}
	}
	addRejected("valid", "is valid")
	addRejected("of-non-signer", "not among the signers", func(e *evidence) { e.Signer = 1 }, b.signPartial)
	addRejected("of-other-cluster", "is from cluster", changeValue, func(e *evidence) { e.Context.ClusterID[0] ^= 1 },
		b.signPartial)
	addRejected("below-threshold", "signer count", func(e *evidence) {
		e.Attempt.Signers.Remove(dealer)
		e.Attempt.Nonces = e.Attempt.Nonces[2*pointSize:]
	}, b.signPartial)
}
