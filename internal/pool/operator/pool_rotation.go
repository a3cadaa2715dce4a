package operator

import "time"

// epochStatusDelay is how long a secret that precedes the process stays unregistered, so that the replicas' statuses
// arrive first. Replicas send none while they require no epoch, so the operator cannot wait for a definite response.
const epochStatusDelay = 500 * time.Millisecond

// poolRotationGuard keeps an earlier secret from satisfying a rotation of the pool. A rotation requires only the epoch
// after the registered one, and the key file may have held that since long before.
type poolRotationGuard struct {
	// creationTime is when this process last created a secret.
	creationTime time.Duration
	// rotatedEpoch is the latest secret that this process has created because of a rotation.
	rotatedEpoch uint32
	// delayedEpoch is the latest other secret that was not registered at once, or 0. baseEpoch was registered meanwhile.
	delayedEpoch, baseEpoch uint32
	// registrationTime is the earliest time at which delayedEpoch is registered.
	registrationTime time.Duration
}

// trackUnregistered records the unregistered secret if an earlier process has created it, or its registration is late.
func (m *epochManager) trackUnregistered(number uint32) {
	guard, now := &m.guard, m.node.loop.Now()
	isRecent := m.hasNewSecret && now-guard.creationTime < registrationRetryInterval
	if isRecent || m.registration.Epoch == 0 || number == guard.rotatedEpoch || number == guard.delayedEpoch {
		return
	}
	guard.delayedEpoch, guard.baseEpoch = number, m.registration.Epoch
	if !m.hasNewSecret {
		guard.registrationTime = now + epochStatusDelay
	}
}

// getRegistrationDelay returns how long the registration of the secret of that epoch must still wait.
func (m *epochManager) getRegistrationDelay(number uint32) time.Duration {
	if number != m.guard.delayedEpoch {
		return 0
	}
	return max(m.guard.registrationTime-m.node.loop.Now(), 0)
}

// mayPrecedePoolRotation reports whether the ledger has recorded a rotation while the latest secret was unregistered.
func (m *epochManager) mayPrecedePoolRotation() bool {
	required := m.node.erasure.getRequiredEpoch()
	return m.getLatestEpoch() == m.guard.delayedEpoch && m.guard.baseEpoch < required && required <= m.guard.delayedEpoch
}
