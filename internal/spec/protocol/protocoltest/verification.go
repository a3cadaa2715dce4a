package protocoltest

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// SignVerifications returns the last two replicas' signatures of record, which it does not verify.
// Without Version.HasVerifiedKeys it returns none.
func (c *Cluster) SignVerifications(
	descriptor *protocol.Descriptor, record *protocol.KeyRecord,
) (verifications []protocol.Approval) {
	if !descriptor.Version.HasVerifiedKeys() {
		return nil
	}
	digest := protocol.ComputeVerificationDigest(descriptor.ComputeContext(), c.VRFKey.GetPublicKey(), record)
	for signer := protocol.RefereeCount - protocol.VerificationQuorum; signer < protocol.RefereeCount; signer++ {
		key := NewKey(c.Genesis.Referees[signer].Name)
		verifications = append(verifications, protocol.Approval{Signer: uint8(signer), Signature: key.Sign(digest)})
	}
	return verifications
}

// SignVerifications is Cluster.SignVerifications for this session.
func (s *Session) SignVerifications(record *protocol.KeyRecord) []protocol.Approval {
	return s.cluster.SignVerifications(s.Descriptor, record)
}
