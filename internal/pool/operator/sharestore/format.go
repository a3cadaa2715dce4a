package sharestore

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// formatVersion covers the layout of every value in the store.
const formatVersion = 1

// The first byte of each key, besides obsoletePrefixes. The operator's evidence outbox uses 'e' and 'v' in the same
// kv.Store.
const (
	prefixMetadata   = 'm'
	prefixEntry      = 's' // Followed by the public key.
	prefixRecovery   = 'r' // Followed by the public key. The value is a protocol.Outcome.
	prefixMark       = 'c' // See switchKey.
	prefixUnrecorded = 'd' // See buildUnrecordedKey.
	prefixSuperseded = 'y' // See buildCopyKey.
	prefixRecorded   = 'k' // Followed by the public key. The value is a ledger index. See DeleteIfReshared.
	prefixPin        = 'p' // Followed by the public key.
	prefixVaultPin   = 'h' // Followed by the vault's hash.
	prefixRecipients = 'j' // See buildRecipientsKey.
	prefixLink       = 'l' // Followed by the digest of a protocol.ChainRoot.
	// prefixUnverifiedLink is followed by the same digest.
	prefixUnverifiedLink = 'w'
	// prefixDetachedRecovery is followed as prefixUnrecorded is. The value is a protocol.Outcome.
	prefixDetachedRecovery = 'x'
	// prefixSuccessor is followed as prefixSuperseded is. The value is a Successor.
	prefixSuccessor = 'z'
	// prefixDetachedSuccessor is followed as prefixUnrecorded is. The value is a Successor.
	prefixDetachedSuccessor = 'g'
)

const (
	nonceSize     = 12
	sealedSize    = nonceSize + group.ScalarSize + 16
	maxEpochCount = 1 << 16
)

// State says whether an entry holds a share.
type State uint8

// The states of an entry.
const (
	// StateStored entries hold an encrypted share.
	StateStored State = iota
	// StateRecovering entries wait for the decryption of their justifications.
	StateRecovering
	// StateLost entries could not be derived, usually because the key file lacked their epoch.
	StateLost
	stateCount
)

// Entry describes the operator's share of the latest known generation of one key.
type Entry struct {
	PublicKey   []byte
	Curve       group.ID
	Generation  uint32
	SessionID   protocol.SessionID
	LedgerIndex uint64
	Index       protocol.Index
	Epoch       uint32
	// CanConfirm is set if the operator is a recipient of the record's recovery data and does not need it.
	CanConfirm bool
	// Pin is that of the share's descriptor, or the result of InheritPin. Store.GetPin decides what may use the share.
	Pin   protocol.Digest
	State State
	// sealedShare is a nonce and an AES-256-GCM ciphertext that authenticates the fields above.
	sealedShare []byte
	// TranscriptDigest distinguishes unrecorded shares whose other fields are equal: those of one disputed reshare whose
	// outcome is unknown, and those of two branches. It is the suffix of their kv keys, and otherwise empty.
	TranscriptDigest []byte
}

// Transcode implements wire.Value. PublicKey is the kv key, so it is not part of the value.
func (e *Entry) Transcode(c *wire.Codec) {
	wire.Uint(c, &e.Curve)
	wire.Uint(c, &e.Generation)
	c.Fixed(e.SessionID[:])
	wire.Uint(c, &e.LedgerIndex)
	wire.Uint(c, &e.Index)
	wire.Uint(c, &e.Epoch)
	e.transcodeFlags(c)
	wire.Uint(c, &e.State)
	c.Bytes(&e.sealedShare, sealedSize)
	if c.IsDecoding() && (e.State >= stateCount || e.State == StateStored && len(e.sealedShare) != sealedSize) {
		c.Fail("entry has state %d and %d bytes of ciphertext", e.State, len(e.sealedShare))
	}
}

// transcodeFlags keeps the encoding of an entry without a pin that of earlier builds, which have only CanConfirm.
func (e *Entry) transcodeFlags(c *wire.Codec) {
	const canConfirm, isPinned = 1, 2
	var flags uint8
	if e.CanConfirm {
		flags |= canConfirm
	}
	if e.Pin != (protocol.Digest{}) {
		flags |= isPinned
	}
	wire.Uint(c, &flags)
	if flags > canConfirm|isPinned {
		c.Fail("entry has the unknown flags %d", flags)
	}
	if c.IsDecoding() {
		e.CanConfirm = flags&canConfirm != 0
	}
	if flags&isPinned != 0 {
		c.Fixed(e.Pin[:])
	}
}

func (e *Entry) encodeAssociatedData() []byte {
	plain := *e
	plain.sealedShare = nil
	return append(wire.Encode(&plain), e.PublicKey...)
}

// newCipher derives the encryption key from the epoch secret, so that erasing that secret also
// erases every copy of the epoch's shares in old database files and backups.
func newCipher(keyring *protocol.Keyring) (cipher.AEAD, error) {
	key := keyring.DeriveKey("share-store")
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// SealShare encrypts share into the entry and sets its state. All other fields must be final.
func (e *Entry) SealShare(keyring *protocol.Keyring, share group.Scalar, random io.Reader) error {
	aead, err := newCipher(keyring)
	if err != nil {
		return err
	}
	nonce := make([]byte, nonceSize, sealedSize)
	if _, err := io.ReadFull(random, nonce); err != nil {
		return fmt.Errorf("generate a nonce: %w", err)
	}
	e.State = StateStored
	e.sealedShare = aead.Seal(nonce, nonce, share.Append(nil), e.encodeAssociatedData())
	return nil
}

// OpenShare decrypts the share with the keyring of the entry's epoch.
func (e *Entry) OpenShare(keyring *protocol.Keyring) (group.Scalar, error) {
	if e.State != StateStored {
		return nil, fmt.Errorf("no share of key %x is stored", e.PublicKey)
	}
	aead, cipherErr := newCipher(keyring)
	g, groupErr := group.Get(e.Curve)
	if err := errors.Join(cipherErr, groupErr); err != nil {
		return nil, err
	}
	plaintext, err := aead.Open(nil, e.sealedShare[:nonceSize], e.sealedShare[nonceSize:], e.encodeAssociatedData())
	if err != nil {
		return nil, fmt.Errorf("the stored share of key %x does not decrypt with the secret of epoch %d", e.PublicKey,
			e.Epoch)
	}
	return g.DecodeScalar(plaintext)
}

// Owner identifies whose shares a store holds.
type Owner struct {
	ClusterID  protocol.ClusterID
	SigningKey signature.PublicKey
}

// Progress is the operator's progress in the outcome stream.
type Progress struct {
	// Cursor is the ledger index through which outcomes have been applied.
	Cursor uint64
	// PinnedSize and PinnedRoot are those of the latest verified checkpoint, or zero.
	PinnedSize uint64
	PinnedRoot protocol.Digest
}

// EpochUsage counts the entries of one epoch.
type EpochUsage struct {
	Epoch uint32
	// EntryCounts is indexed by State.
	EntryCounts [stateCount]uint64
	// MissingKey is the exchange key that the key file lacked, and MissingSince the lowest ledger
	// index of an outcome that needed it. Both are zero if no outcome did.
	MissingKey   [32]byte
	MissingSince uint64
}

// Transcode implements wire.Value.
func (u *EpochUsage) Transcode(c *wire.Codec) {
	wire.Uint(c, &u.Epoch)
	for state := range u.EntryCounts {
		wire.Uint(c, &u.EntryCounts[state])
	}
	c.Fixed(u.MissingKey[:])
	wire.Uint(c, &u.MissingSince)
}

// metadata is written by every commit, so that it always matches the entries.
type metadata struct {
	owner    Owner
	progress Progress
	epochs   []EpochUsage // In ascending order of epoch, without epochs that have no entries.
}

// Transcode implements wire.Value.
func (m *metadata) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(m.owner.ClusterID[:])
	c.Fixed(m.owner.SigningKey[:])
	wire.Uint(c, &m.progress.Cursor)
	wire.Uint(c, &m.progress.PinnedSize)
	c.Fixed(m.progress.PinnedRoot[:])
	wire.List(c, &m.epochs, maxEpochCount)
}
