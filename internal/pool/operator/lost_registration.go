package operator

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const lostRegistrationKey = "Retention/lost-registration"

// lostRegistration describes a secret that is registered again after a recovery. The restored ledger counts it toward
// a rotation of the pool, although it may precede that rotation.
type lostRegistration struct {
	// epoch is the secret's, and ledgerEpoch the one that the restored ledger held.
	epoch, ledgerEpoch uint32
	// restartTerm and requiredEpoch are those of the last replacement, so that a lying leader causes only one.
	restartTerm   uint64
	requiredEpoch uint32
	// rotations holds the entry digests of the rotations of the pool that this process has copied.
	rotations map[protocol.Digest]bool
	// freshEpoch is that of a secret which this process has created after all of those, or 0.
	freshEpoch uint32
}

// Transcode implements wire.Value. It covers only the fields that must survive a restart.
func (l *lostRegistration) Transcode(c *wire.Codec) {
	wire.Uint(c, &l.epoch)
	wire.Uint(c, &l.ledgerEpoch)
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
	m.lost.epoch, m.lost.ledgerEpoch = epoch, m.registration.Epoch
	batch := m.node.options.Database.NewBatch()
	batch.Set([]byte(lostRegistrationKey), wire.Encode(&m.lost))
	if err := batch.Commit(kv.NoSync); err != nil {
		m.node.stopOnError(fmt.Errorf("write the lost registration: %w", err))
		return
	}
	m.node.syncer.syncNow()
}

// noteRotation takes each copied record. A reinstated rotation keeps its digest.
func (l *lostRegistration) noteRotation(body record.Body, entry []byte) {
	signed, isAction := body.(*record.SignedAction)
	if !isAction {
		return
	}
	digest := record.ComputeEntryDigest(entry)
	if _, isRotation := signed.Action.(*record.RotatePool); isRotation && !l.rotations[digest] {
		if l.rotations == nil {
			l.rotations = make(map[protocol.Digest]bool)
		}
		l.rotations[digest], l.freshEpoch = true, 0
	}
}

// isLostRotationDue reports whether the current secret must be replaced, although the ledger does not require that.
func (m *epochManager) isLostRotationDue() bool {
	restartTerm, requiredEpoch := m.node.retention.restartTerm, m.node.erasure.getRequiredEpoch()
	return restartTerm > 0 && m.registration.Epoch == m.lost.epoch && m.lost.epoch != m.lost.freshEpoch &&
		requiredEpoch > m.lost.ledgerEpoch && (restartTerm != m.lost.restartTerm || requiredEpoch != m.lost.requiredEpoch)
}
