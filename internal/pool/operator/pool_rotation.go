package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// rotatedSecret identifies a secret that this process has created after it learned of a rotation of the pool. It is not
// stored, so a restart before the registration costs one more secret.
type rotatedSecret struct {
	rotationID protocol.Digest
	epoch      uint32
}

// findPendingRotation returns the rotation that a majority of the replicas name, if the registered epoch precedes it.
// A first epoch satisfies none, whenever its secret was created.
func (m *epochManager) findPendingRotation() (rotationID protocol.Digest, isPending bool) {
	counts := make(map[protocol.Digest]int)
	for _, status := range m.node.erasure.statuses {
		if m.registration.Epoch > 0 && status.RequiredEpoch > m.registration.Epoch {
			if counts[status.RotationID]++; counts[status.RotationID] > protocol.RefereeCount/2 {
				return status.RotationID, true
			}
		}
	}
	return protocol.Digest{}, false
}

// needsRotatedSecret reports whether the ledger would reject every secret of the key file.
func (m *epochManager) needsRotatedSecret() bool {
	rotationID, isPending := m.findPendingRotation()
	return isPending &&
		(m.rotated.epoch <= m.registration.Epoch || m.rotated != rotatedSecret{rotationID, m.getLatestEpoch()})
}

func (m *epochManager) buildRegistration(unregistered *epoch) *message.EpochRegistration {
	options := &m.node.options
	registration := &message.EpochRegistration{Keys: unregistered.keyring.GetEpochKeys()}
	if m.rotated.epoch == unregistered.getNumber() {
		registration.Rotation = record.SignRotationClaim(options.Genesis.ClusterID, options.Keys.SigningKey,
			m.rotated.rotationID, &registration.Keys)
	}
	return registration
}
