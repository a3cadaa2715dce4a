package vectors_test

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// addEncryptionSchemeCases covers secp256k1 shares that are encrypted on their own curve, and across curves.
func (s *suite) addEncryptionSchemeCases(operatorCount int) {
	for _, c := range []struct {
		prefix     string
		version    protocol.Version
		wrongCurve group.ID
	}{
		{"secp256k1-version-2-", protocol.VersionJointCheck, group.Ed25519},
		{"secp256k1-version-3-", protocol.Version3, group.Secp256k1},
		{"secp256k1-version-6-", protocol.Version6, group.Secp256k1},
		// A checker that lacks the version of new sessions refuses all evidence of a running cluster.
		{fmt.Sprintf("secp256k1-version-%d-", protocol.LatestVersion), protocol.LatestVersion, group.Secp256k1},
	} {
		cluster := ledgertest.NewCluster(operatorCount, 7, 5)
		cluster.Genesis.ProtocolVersion = c.version
		b := &caseBuilder{Session: cluster.NewSession(group.Secp256k1), suite: s, prefix: c.prefix}
		b.addRejected("valid-justification", b.newJustificationEvidence(func(*protocol.Justification) {}),
			protocol.OffenseInvalidJustification, "is valid")
		b.addAccepted("invalid-justification-zero-shares", b.newJustificationEvidence(b.encryptZeroShares),
			protocol.OffenseInvalidJustification)
		b.addAccepted("invalid-justification-last-response", b.newJustificationEvidence(func(j *protocol.Justification) {
			j.Encryption[len(j.Encryption)-2] ^= 1
		}), protocol.OffenseInvalidJustification)
		b.addRejected("encryption-key-of-other-curve", b.newWrongKeyEvidence(c.wrongCurve),
			protocol.OffenseInvalidJustification, "encryption key of member 3")
	}
}

func (b *caseBuilder) encryptZeroShares(j *protocol.Justification) {
	parsed := protocoltest.Require(b.ParseDealing(b.getHonestDealing()))
	j.Encryption = protocoltest.Require(pve.Encrypt(protocoltest.Require(b.NewEncryptionStatement(parsed, &j.Receipt)),
		slices.Repeat([]group.Scalar{b.Group.NewScalar()}, recipients.Count()), protocoltest.NewRandom("zero")))
}

// newWrongKeyEvidence has valid signatures for a descriptor that names member's encryption key of curve.
func (b *caseBuilder) newWrongKeyEvidence(curve group.ID) *protocol.Evidence {
	e := b.newJustificationEvidence(func(*protocol.Justification) {})
	keys := b.suite.cluster.GetOperator(b.GetMember(member)).Credential.EpochKeys
	e.Descriptor.Members = slices.Clone(e.Descriptor.Members)
	e.Descriptor.Members[member-1].EncryptionKey = keys.Keys[curve]
	session, j := protocoltest.Require(protocol.NewSession(&e.Descriptor)), e.Justification
	keyring := b.suite.cluster.GetOperator(b.GetDealer(dealer)).Keyring
	dealing := protocoltest.Require(keyring.NewDealer(session, nil)).CreateDealing()
	e.Header, e.Body = dealing.Header, dealing.Body
	j.Receipt.Signature = b.SignAsDealer(dealer, session.ComputeReceiptDigest(&e.Header, &j.Receipt))
	j.Signature = b.SignAsDealer(dealer, session.ComputeJustificationDigest(&e.Header, j))
	return e
}
