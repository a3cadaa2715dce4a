package operator

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	registrationRetryInterval = time.Second
	keyFileRetryInterval      = 5 * time.Second
	// rotationCheckInterval bounds the effect of a change of the wall clock on the rotation schedule.
	rotationCheckInterval = time.Minute
	// Scheduled rotations pause at maxScheduledEpochCount epochs that are not retired. The rest of the ledger's limit of
	// 256 is for the pool's rotations, and for replacing an epoch that a restored key file lacks.
	maxScheduledEpochCount = 224
	// Two copies of an operator with separate key files each lack the other's epochs. The delay
	// between replacements doubles from minReplacementDelay, so that they cannot fill the ledger.
	minReplacementDelay = time.Minute
	maxReplacementDelay = 24 * time.Hour
)

// epoch is one secret of the key file.
type epoch struct {
	keyring   *protocol.Keyring
	createdAt time.Time
	// exchangeKey tells apart different secrets that were created for the same epoch number.
	exchangeKey [32]byte
}

func (e *epoch) getNumber() uint32 { return e.keyring.GetEpochKeys().Epoch }

// epochSet is an immutable list of epochs in ascending order.
type epochSet []*epoch

func (s epochSet) findEpoch(number uint32) *epoch {
	if index := slices.IndexFunc(s, func(e *epoch) bool { return e.getNumber() == number }); index >= 0 {
		return s[index]
	}
	return nil
}

// findKeyring returns the keyring of an epoch, or nil.
func (s epochSet) findKeyring(number uint32) *protocol.Keyring {
	if found := s.findEpoch(number); found != nil {
		return found.keyring
	}
	return nil
}

// hasEpoch reports whether the set holds the secret that yields exchangeKey in that epoch.
func (s epochSet) hasEpoch(number uint32, exchangeKey [32]byte) bool {
	found := s.findEpoch(number)
	return found != nil && found.exchangeKey == exchangeKey
}

// findUnregistered returns the latest epoch if it is above the registered one, or nil.
func (s epochSet) findUnregistered(registered uint32) *epoch {
	if len(s) == 0 || s[len(s)-1].getNumber() <= registered {
		return nil
	}
	return s[len(s)-1]
}

// newEpochSet derives the keyrings of keys. It reuses those of previous, which have warm caches.
func newEpochSet(clusterID protocol.ClusterID, keys *identity.KeyFile, previous epochSet) epochSet {
	var set epochSet
	for _, stored := range keys.Epochs {
		keyring := protocol.NewKeyring(clusterID, keys.SigningKey, stored.Epoch, stored.Secret)
		exchangeKey := [32]byte(keyring.GetEpochKeys().Keys[0])
		if previous.hasEpoch(stored.Epoch, exchangeKey) {
			keyring = previous.findKeyring(stored.Epoch)
		}
		set = append(set, &epoch{keyring: keyring, createdAt: time.Unix(stored.CreatedAt, 0), exchangeKey: exchangeKey})
	}
	return set
}

// epochManager creates, registers and erases epoch secrets. A secret is synced before it is
// registered, and erased only under the rule of listErasableEpochs.
type epochManager struct {
	node *Node
	set  epochSet
	// erasing lists the epochs that have left set, but not yet the key file.
	erasing []uint32
	// registration is the leader's latest one, or zero.
	registration message.Registration
	// reloadedFor is the registration for which the key file was last read and synced.
	reloadedFor message.Registration
	// isKeyFileChanged is set from a call of ReloadKeyFile until the next read starts.
	isKeyFileChanged bool
	// requestedEpoch is the lowest epoch that satisfies all rotation requests.
	requestedEpoch   uint32
	nextReplacement  time.Duration
	replacementDelay time.Duration
	isUpdating       bool
	timer            eventloop.Timer
	// hasNewSecret is set if this process has created a secret since the registered epoch last changed.
	hasNewSecret bool
	rotated      rotatedSecret
}

func (m *epochManager) handleRegistration(registration message.Registration) {
	previous := m.registration
	m.registration = registration
	if registration.Epoch != previous.Epoch {
		m.hasNewSecret = false
	}
	m.node.link.SetRegistration(registration)
	if registration.Epoch != previous.Epoch && registration.Epoch > 0 {
		m.node.logger.Info("epoch registered", "epoch", registration.Epoch)
	}
	if err := checkMembership(registration.Membership); err != nil && registration.Membership != previous.Membership {
		m.node.logger.Warn("membership changed", "reason", err)
	}
	m.reconcileEpochs()
}

func (m *epochManager) hasRegisteredEpoch() bool {
	return m.set.hasEpoch(m.registration.Epoch, m.registration.ExchangeKey)
}

// getLatestEpoch returns the number of the unregistered secret, or else of the registered one.
func (m *epochManager) getLatestEpoch() uint32 {
	if unregistered := m.set.findUnregistered(m.registration.Epoch); unregistered != nil {
		return unregistered.getNumber()
	}
	return m.registration.Epoch
}

// requestRotation starts the registration of a new epoch and returns its number.
func (m *epochManager) requestRotation() (uint32, error) {
	if err := checkMembership(m.registration.Membership); err != nil {
		return 0, err
	}
	m.requestedEpoch = m.getLatestEpoch()
	// An unregistered secret that this process has not created may be old, as after a recovery.
	if !m.hasNewSecret || m.requestedEpoch == m.registration.Epoch {
		m.requestedEpoch++
	}
	m.reconcileEpochs()
	return m.requestedEpoch, nil
}

func (m *epochManager) isRotationDue() bool {
	if m.requestedEpoch > m.registration.Epoch {
		return true
	}
	interval := m.node.options.RotationInterval
	return interval > 0 && m.hasRegisteredEpoch() &&
		m.registration.Epoch-m.registration.RetiredEpoch < maxScheduledEpochCount &&
		// A secret that a fast clock has dated must not outlast its interval by that clock's offset.
		m.node.options.WallClock().Sub(m.set.findEpoch(m.registration.Epoch).createdAt).Abs() >= interval
}

// reconcileEpochs takes the next step towards a registered epoch whose secret is in the key file.
func (m *epochManager) reconcileEpochs() {
	if m.isUpdating || m.registration.Membership == 0 {
		return
	}
	eventloop.StopTimer(m.timer)
	isActive := m.registration.Membership == message.MembershipActive
	unregistered := m.set.findUnregistered(m.registration.Epoch)
	isMissing := m.registration.Epoch == 0 || !m.hasRegisteredEpoch()
	mayCreate := isActive && unregistered == nil
	mustReplace := mayCreate && isMissing && m.node.loop.Now() >= m.nextReplacement
	// Another copy of the operator may have added the missing epoch, or crashed before it synced the unregistered one.
	mustReload := m.isKeyFileChanged || (isMissing || unregistered != nil) && m.reloadedFor != m.registration
	erasable := m.listErasableEpochs()
	isStale := unregistered != nil && unregistered.getNumber() <= m.node.recoveries.staleEpoch
	mustRotate := mayCreate && m.isRotationDue() || isActive && (isStale || m.needsRotatedSecret())
	needsLinks := m.node.transfer.isRequired()
	if needsLinks {
		mustReplace, mustRotate = false, false
	}
	switch {
	case mustReplace || mustRotate || mustReload || len(erasable) > 0:
		m.updateKeyFile(erasable, mustReplace, mustRotate)
	case !isActive:
	case needsLinks:
		m.node.transfer.startTransfer()
	case unregistered != nil:
		m.sendRegistration(m.buildRegistration(unregistered))
		m.timer = m.node.loop.Schedule(registrationRetryInterval, m.reconcileEpochs)
	case isMissing:
		m.timer = m.node.loop.Schedule(m.nextReplacement-m.node.loop.Now(), m.reconcileEpochs)
	case m.node.options.RotationInterval > 0:
		m.timer = m.node.loop.Schedule(min(m.node.options.RotationInterval, rotationCheckInterval), m.reconcileEpochs)
	}
}

// ReloadKeyFile adopts the epochs that another process has put into the key file, and erases retired ones again.
func (n *Node) ReloadKeyFile() {
	n.epochs.isKeyFileChanged = true
	n.epochs.reconcileEpochs()
}

// sendRegistration sends a first epoch to every replica, so that a leader cannot keep the operator out of draws.
func (m *epochManager) sendRegistration(registration *message.EpochRegistration) {
	for _, replica := range m.node.options.Genesis.Referees {
		if m.registration.Epoch == 0 || m.node.link.IsLeader(replica.Key) {
			m.node.options.Sender.Send(replica.Key, registration)
		}
	}
}

// updateKeyFile reloads the key file and erases epochs. It adds the next epoch if mustRotate is set,
// or if mustReplace is set and the file lacks the registered one, unless another copy already has.
func (m *epochManager) updateKeyFile(erasable []uint32, mustReplace, mustRotate bool) {
	options, registration, set := &m.node.options, m.registration, m.set
	next := identity.EpochSecret{Epoch: m.getLatestEpoch() + 1, CreatedAt: options.WallClock().Unix()}
	if _, err := io.ReadFull(options.Random, next.Secret[:]); err != nil {
		m.node.stopOnError(fmt.Errorf("generate an epoch secret: %w", err))
		return
	}
	if err := m.node.resealUnrecorded(erasable); err != nil {
		m.node.stopOnError(fmt.Errorf("re-encrypt the unrecorded shares: %w", err))
		return
	}
	// No share may be encrypted under these secrets while they are being erased.
	m.set = slices.DeleteFunc(slices.Clone(set), func(e *epoch) bool { return slices.Contains(erasable, e.getNumber()) })
	rotationID, followsPoolRotation := m.findPendingRotation()
	var isCreated, isReplacement bool
	update := func(keys *identity.KeyFile) error {
		if keys.SigningKey.GetPublicKey() != options.Keys.SigningKey.GetPublicKey() {
			return errors.New("its signing key has changed since the daemon started")
		}
		stored := newEpochSet(options.Genesis.ClusterID, keys, nil)
		isMissing := !stored.hasEpoch(registration.Epoch, registration.ExchangeKey)
		if stored.findUnregistered(next.Epoch-1) == nil && (mustRotate || mustReplace && isMissing) {
			keys.Epochs = append(keys.Epochs, next)
		}
		isCreated = slices.Contains(keys.Epochs, next) // A write that reported a failure may have stored it.
		isReplacement = isCreated && isMissing && registration.Epoch > 0
		keys.Epochs = slices.DeleteFunc(keys.Epochs, func(e identity.EpochSecret) bool {
			return slices.Contains(erasable, e.Epoch)
		})
		return nil
	}
	var err error
	m.isUpdating, m.erasing, m.isKeyFileChanged = true, erasable, false
	write := func() {
		if len(erasable) > 0 {
			if err = options.Database.Sync(); err != nil {
				return
			}
		}
		var keys *identity.KeyFile
		if keys, err = options.UpdateKeyFile(update); err == nil {
			set = newEpochSet(options.Genesis.ClusterID, keys, set)
		}
	}
	var finishWrite func()
	finishWrite = func() {
		// The operator keeps signing with its stored shares. It uses no new secret and reports no erasure meanwhile.
		if errors.Is(err, identity.ErrKeyFileNotReplaced) {
			m.timer = m.node.loop.Schedule(keyFileRetryInterval, func() { m.node.loop.Offload(write, finishWrite) })
			return
		}
		if err != nil {
			m.node.stopOnError(fmt.Errorf("update the key file: %w", err))
			return
		}
		m.set, m.reloadedFor, m.isUpdating, m.erasing = set, registration, false, nil
		m.hasNewSecret = m.hasNewSecret || isCreated && registration.Epoch == m.registration.Epoch
		if isCreated && followsPoolRotation {
			m.rotated = rotatedSecret{rotationID, next.Epoch}
		}
		if isCreated || len(erasable) > 0 {
			m.node.signer.EraseECDSASetups()
		}
		if len(erasable) > 0 {
			m.node.logger.Info("erased the secrets of retired epochs", "epochs", erasable)
			m.node.reviewUnrecorded()
			m.node.deleteRecipients(erasable)
		}
		if isReplacement {
			m.replacementDelay = eventloop.ComputeBackoff(m.replacementDelay, minReplacementDelay, maxReplacementDelay)
			m.nextReplacement = m.node.loop.Now() + m.replacementDelay
			m.node.logger.Warn("the key file lacks the registered epoch; registering a new one", "missing_epoch",
				registration.Epoch)
		}
		m.node.stream.rewindForRestoredEpochs()
		m.reconcileEpochs()
	}
	m.node.loop.Offload(write, finishWrite)
}

// listMissingEpochs returns the registered epochs that are not retired and not in the key file.
func (m *epochManager) listMissingEpochs() (missing []uint32) {
	const maxListedCount = 100
	for number := m.registration.Epoch; number > m.registration.RetiredEpoch && len(missing) < maxListedCount; number-- {
		if m.set.findEpoch(number) == nil || number == m.registration.Epoch && !m.hasRegisteredEpoch() {
			missing = append(missing, number)
		}
	}
	slices.Reverse(missing)
	return missing
}
