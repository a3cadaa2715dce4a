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

// startECDSAAttempt has the signers 1, member and 4.
func (b *caseBuilder) startECDSAAttempt() *dklstest.Attempt {
	key, digest := b.IssueUnanimous(), protocol.ComputeDigest("a transaction")
	var committee []signature.PublicKey
	for _, holder := range b.Members {
		committee = append(committee, holder.SigningKey)
	}
	session := protocoltest.Require(protocol.NewECDSASession(&protocol.SigningContext{ClusterID: b.ClusterID,
		SessionID: b.SessionID, Curve: b.Curve, Commitments: key.Commitments, Message: digest[:],
		Tweaks: []frost.Tweak{{Value: [32]byte{1}}}}, committee, b.suite.cluster.Genesis.Coordinators[0].Key, [16]byte{1}))
	var signers []dklstest.Signer
	for _, index := range []protocol.Index{1, member, 4} {
		signers = append(signers, dklstest.Signer{Index: uint8(index), Share: b.DeriveShares(key)[index-1],
			SigningKey: b.suite.cluster.GetOperator(b.GetMember(index)).SigningKey})
	}
	return dklstest.StartAttempt(session, signers)
}

// addECDSACases uses a threshold of 3, because a product's evidence has 150 KB at any threshold.
func (s *suite) addECDSACases(operatorCount int) {
	b := &caseBuilder{Session: ledgertest.NewCluster(operatorCount, 4, 3).NewSession(group.Secp256k1), suite: s}
	newFile := func(evidence dkls.Evidence, offense protocol.Offense) *export.EvidenceFile {
		return export.NewEvidenceFile(&protocol.ECDSAEvidence{Evidence: evidence}, offense,
			s.cluster.GetOperator(b.GetMember(member)).Credential.Admission)
	}
	addCase := func(name string, round dkls.Round, offense protocol.Offense) (dkls.Evidence, *dklstest.Attempt) {
		a := b.startECDSAAttempt()
		evidence, framing := a.CheatInRound(round, dklstest.CorruptValue)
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
	negated, _ := b.startECDSAAttempt().CheatInRound(dkls.RoundMultiply, func(part []byte) []byte {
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
			e.Envelope = *a.Cheater.ReplaceBroadcast(&e.Envelope, slices.Concat(slices.Repeat([]byte{0xff}, 32),
				e.Envelope.Broadcast[32:]))
		}},
	} {
		changed := framing
		c.change(&changed)
		s.addRejected("ecdsa-partial-"+c.name, encodeFile(newFile(changed, partialOffense)), c.reason)
	}
}
