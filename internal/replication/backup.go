package replication

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/kv"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// A backup is backupMagic and a sequence of frames: the stateMarker, pairLists in key
// order, and an empty pairList. A frame is a 4-byte big-endian length, the payload, and
// the SHA-256 hash of the previous frame's hash followed by the payload.
const (
	backupMagic = "keyforge referee backup\n"
	// restoreSyncInterval is the number of frames between syncs during a restore.
	restoreSyncInterval = 64
)

// ErrBackupDamaged is wrapped by the errors about a truncated or modified backup.
var ErrBackupDamaged = errors.New("the backup is damaged")

// WriteBackup writes the state in snapshot, which must be a snapshot of Storage.State.
// It may run outside the loop, beside a running Node.
func WriteBackup(output io.Writer, snapshot kv.Reader, genesisDigest [32]byte) error {
	applied, err := readAppliedEntryID(snapshot, genesisDigest)
	if err != nil {
		return err
	}
	if applied.Index == 0 {
		return errors.New("this replica has no complete state; back up another replica")
	}
	if _, err := io.WriteString(output, backupMagic); err != nil {
		return err
	}
	var chain hashChain
	if err := chain.writeFrame(output, &stateMarker{genesisDigest, applied}); err != nil {
		return err
	}
	for start := []byte{0}; start != nil; {
		var pairs pairList
		if pairs, start, err = readPairs(snapshot, start, maxChunkBytes); err != nil {
			return err
		}
		if len(pairs) == 0 {
			break
		}
		if err := chain.writeFrame(output, &pairs); err != nil {
			return err
		}
	}
	return chain.writeFrame(output, &pairList{})
}

// RestoreBackup fills empty storage from a backup. The replica starts with that state, but
// counts as wiped until it has rejoined, so a stale backup cannot replace newer history.
// After an error the storage holds no valid state.
func RestoreBackup(input io.Reader, storage Storage, genesisDigest [32]byte) error {
	if err := storage.requireEmpty(); err != nil {
		return err
	}
	frameCount := 0
	applied, err := readBackup(input, genesisDigest, func(pairs pairList) error {
		batch := storage.State.NewBatch()
		pairs.writeTo(batch)
		frameCount++
		return batch.Commit(frameCount%restoreSyncInterval == 0)
	})
	if err != nil {
		return err
	}
	batch := storage.State.NewBatch()
	writeStateMarker(batch, genesisDigest, applied)
	return batch.Commit(kv.Sync)
}

func readBackup(input io.Reader, genesisDigest [32]byte, visit func(pairList) error) (EntryID, error) {
	magic := make([]byte, len(backupMagic))
	if _, err := io.ReadFull(input, magic); err != nil || string(magic) != backupMagic {
		return EntryID{}, errors.Join(errors.New("the input is not a Keyforge referee backup"), ignoreEOF(err))
	}
	var chain hashChain
	var marker stateMarker
	if err := chain.readFrame(input, &marker); err != nil {
		return EntryID{}, err
	}
	if err := checkGenesisDigest(marker.genesisDigest, genesisDigest); err != nil {
		return EntryID{}, err
	}
	for {
		var pairs pairList
		if err := chain.readFrame(input, &pairs); err != nil {
			return EntryID{}, err
		}
		if len(pairs) == 0 {
			break
		}
		if err := visit(pairs); err != nil {
			return EntryID{}, err
		}
	}
	if count, err := io.ReadFull(input, magic[:1]); count > 0 || ignoreEOF(err) != nil {
		return EntryID{}, errors.Join(fmt.Errorf("%w: it does not end after its last frame", ErrBackupDamaged), err)
	}
	return marker.applied, nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

type hashChain struct {
	hash       [sha256.Size]byte
	frameCount int
}

func (c *hashChain) addPayload(payload []byte) {
	hasher := sha256.New()
	hasher.Write(c.hash[:])
	hasher.Write(payload)
	hasher.Sum(c.hash[:0])
	c.frameCount++
}

func (c *hashChain) writeFrame(output io.Writer, value wire.Value) error {
	frame := wire.Append(make([]byte, 4, 2*maxChunkBytes), value)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	c.addPayload(frame[4:])
	_, err := output.Write(append(frame, c.hash[:]...))
	return err
}

func (c *hashChain) readFrame(input io.Reader, value wire.Value) error {
	readBytes := func(count uint32) ([]byte, error) {
		buffer := make([]byte, count)
		if _, err := io.ReadFull(input, buffer); err != nil {
			if ignoreEOF(err) == nil {
				err = fmt.Errorf("%w: it is truncated in frame %d", ErrBackupDamaged, c.frameCount+1)
			}
			return nil, err
		}
		return buffer, nil
	}
	header, err := readBytes(4)
	if err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(header)
	if length > MaxMessageSize {
		return fmt.Errorf("%w: frame %d has %d bytes, the limit is %d", ErrBackupDamaged, c.frameCount+1, length,
			MaxMessageSize)
	}
	frame, err := readBytes(length + sha256.Size)
	if err != nil {
		return err
	}
	if c.addPayload(frame[:length]); !bytes.Equal(frame[length:], c.hash[:]) {
		return fmt.Errorf("%w: frame %d does not match its hash", ErrBackupDamaged, c.frameCount)
	}
	return wire.Decode(frame[:length], value)
}
