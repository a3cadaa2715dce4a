package protocol_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestRecipientNeedsTheEncryptionKeyOfItsVersion(t *testing.T) {
	for version, wrongCurve := range map[protocol.Version]group.ID{
		protocol.VersionJointCheck: group.Ed25519, protocol.Version3: group.Secp256k1,
	} {
		cluster := protocoltest.NewCluster(10, 7, 5)
		cluster.Genesis.ProtocolVersion = version
		key := cluster.NewSession(group.Secp256k1)
		reshare := cluster.NewReshare(key, key.IssueUnanimous(), 3)
		descriptor, operator := *reshare.Descriptor, cluster.GetOperator(reshare.GetMember(1))
		descriptor.Members = slices.Clone(descriptor.Members)
		descriptor.Members[0].EncryptionKey = operator.Credential.EpochKeys.Keys[wrongCurve]
		altered := protocoltest.Require(protocol.NewSession(&descriptor))
		_, err := operator.Keyring.NewReceiver(altered)
		requireError(t, err, "does not name this operator's keys")
		verifier := protocol.NewCredentialVerifier(cluster.Genesis)
		credentials := make([]protocol.Credential, len(reshare.Signed.Credentials))
		for index, encoded := range reshare.Signed.Credentials {
			requireSuccess(t, wire.Decode(encoded, &credentials[index]))
		}
		requireSuccess(t, verifier.VerifyCommittee(reshare.Session, credentials))
		requireError(t, verifier.VerifyCommittee(altered, credentials), "does not match the keys")
	}
}
