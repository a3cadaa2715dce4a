package operator

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	lostRegistrationKey = "Retention/lost-registration"
	// lostRegistrationDelay gives the replicas time to report a rotation before a secret is registered again.
	lostRegistrationDelay = 3 * time.Second
)

// lostRegistration describes a secret that is registered again after a recovery. The restored ledger counts it toward
// a rotation of the pool, although it may precede that rotation.
type lostRegistration struct {
	// epoch is the secret's, and ledgerEpoch the one that the restored ledger held.
	epoch, ledgerEpoch uint32
	// restartTerm and requiredEpoch are those of the last replacement, so that a lying leader causes only one.
	restartTerm   uint64
	requiredEpoch uint32
	// rotationCount counts the rotations of the pool that this process has copied for the first time.
	rotationCount int
	// freshEpoch is that of a secret which was created after every rotation that the operator has copied, or 0.
	freshEpoch uint32
	// storeTime is when this process has stored epoch and ledgerEpoch.
	storeTime time.Duration
}

// Transcode implements wire.Value. It covers only the fields that must survive a restart.
func (l *lostRegistration) Transcode(c *wire.Codec) {
	wire.Uint(c, &l.epoch)
	wire.Uint(c, &l.ledgerEpoch)
	if c.HasSuffix(l.freshEpoch != 0) {
		wire.Uint(c, &l.freshEpoch)
	}
}

func (m *epochManager) loadLostRegistration() error {
	encoded, err := m.node.options.Database.Get([]byte(lostRegistrationKey))
	if err == nil {
		err = wire.Decode(encoded, &m.lost)
	}
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return fmt.Errorf("read the lost registration: %w", err)
	}
	return nil
}

// storeLostRegistration notes that the secret of epoch is about to be registered.
func (m *epochManager) storeLostRegistration(epoch uint32) {
	if m.lost.epoch == epoch && m.lost.ledgerEpoch == m.registration.Epoch {
		return
	}
	m.lost.epoch, m.lost.ledgerEpoch, m.lost.storeTime = epoch, m.registration.Epoch, m.node.loop.Now()
	batch := m.node.options.Database.NewBatch()
	batch.Set([]byte(lostRegistrationKey), wire.Encode(&m.lost))
	if err := batch.Commit(kv.NoSync); err != nil {
		m.node.stopOnError(fmt.Errorf("write the lost registration: %w", err))
		return
	}
	m.node.syncer.syncNow()
}

// noteRotation takes each record that batch copies. A reinstated rotation keeps its digest, and a recovery makes the
// operator copy all earlier ones again.
func (l *lostRegistration) noteRotation(stored kv.Reader, batch kv.Writer, body record.Body, entry []byte) error {
	signed, isAction := body.(*record.SignedAction)
	if !isAction {
		return nil
	}
	if _, isRotation := signed.Action.(*record.RotatePool); !isRotation {
		return nil
	}
	digest, prefix, isStored := record.ComputeEntryDigest(entry), []byte(retainedRecordPrefix), false
	if err := stored.Scan(prefix, kv.ComputePrefixEnd(prefix), func(key, _ []byte) (bool, error) {
		isStored = bytes.HasSuffix(key, digest[:])
		return !isStored, nil
	}); err != nil || isStored {
		return err
	}
	l.rotationCount, l.freshEpoch = l.rotationCount+1, 0
	if l.epoch != 0 {
		batch.Set([]byte(lostRegistrationKey), wire.Encode(l))
	}
	return nil
}

// isRegistrationDelayed reports whether isLostRotationDue may still become true for unregistered. Keys that were
// reshared to that secret would not count as part of the rotation.
func (m *epochManager) isRegistrationDelayed(unregistered *epoch) bool {
	return m.node.retention.restartTerm > 0 && m.hasRegisteredEpoch() && unregistered.getNumber() == m.lost.epoch &&
		m.lost.epoch != m.lost.freshEpoch && m.node.loop.Now() < m.lost.storeTime+lostRegistrationDelay
}

// getLatestEpoch returns the number of the unregistered secret, or else of the registered one.
func (m *epochManager) getLatestEpoch() uint32 {
	if unregistered := m.set.findUnregistered(m.registration.Epoch); unregistered != nil {
		return unregistered.getNumber()
	}
	return m.registration.Epoch
}

// isLostRotationDue reports whether the latest secret must be replaced, although the ledger does not require that.
func (m *epochManager) isLostRotationDue() bool {
	restartTerm, requiredEpoch := m.node.retention.restartTerm, m.node.erasure.getRequiredEpoch()
	return restartTerm > 0 && m.getLatestEpoch() == m.lost.epoch && m.lost.epoch != m.lost.freshEpoch &&
		requiredEpoch > m.lost.ledgerEpoch && (restartTerm != m.lost.restartTerm || requiredEpoch != m.lost.requiredEpoch)
}
