package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/rowcache"
)

// formatVersion is the version of the stored records and of the messages.
const formatVersion = 1

// stateCacheBytes holds the small rows that 1,000 keys a second write in two to four seconds.
const stateCacheBytes = 16 << 20

// The subdirectories of a data directory that hold Storage.Log and Storage.State.
const (
	LogDirectoryName   = "log"
	StateDirectoryName = "state"
)

var (
	// stateEnd bounds the keys of the state machine in Storage.State.
	stateEnd = []byte{ReservedKeyPrefix}
	// stateMarkerKey holds the stateMarker. It is absent unless the state is complete.
	stateMarkerKey = []byte{ReservedKeyPrefix, 'm'}
	// genesisEntryID precedes the first log entry. It is not zero, so a replica with an
	// empty disk obtains the initial state by state transfer.
	genesisEntryID = EntryID{Term: 1, Index: 1}
)

// EntryID identifies a log entry, and with it all earlier entries.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Transcode implements wire.Value.
func (p *EntryID) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Term)
	wire.Uint(c, &p.Index)
}

// IsAfter reports whether a log that ends at p is more up to date than one that ends at other.
func (p EntryID) IsAfter(other EntryID) bool {
	return p.Term > other.Term || p.Term == other.Term && p.Index > other.Index
}

// Storage is the disk of one replica. The log and the state are separate stores so
// that short-lived log entries never share a file with permanent records.
type Storage struct {
	// Log holds the Raft log, term and vote. Every write is synced.
	Log kv.Store
	// State holds the state machine. Writes are synced before the log is compacted.
	State kv.Store
	// StateCompactor is set only by OpenStorage.
	StateCompactor kv.Compactor
}

// OpenStorage opens or creates the stores in dataDirectory/log and dataDirectory/state.
func OpenStorage(dataDirectory string, logger *slog.Logger) (Storage, error) {
	log, err := pebblekv.Open(filepath.Join(dataDirectory, LogDirectoryName),
		pebblekv.Options{Profile: pebblekv.ProfileLog, Logger: logger})
	if err != nil {
		return Storage{}, err
	}
	state, err := pebblekv.Open(filepath.Join(dataDirectory, StateDirectoryName),
		pebblekv.Options{Profile: pebblekv.ProfileLarge, Logger: logger})
	if err != nil {
		return Storage{}, errors.Join(err, log.Close())
	}
	return Storage{Log: log, State: rowcache.New(state, stateCacheBytes), StateCompactor: state}, nil
}

// Close closes both stores. Stop the Node and close its loop first.
func (s Storage) Close() error {
	return errors.Join(s.Log.Close(), s.State.Close())
}

func (s Storage) requireEmpty() error {
	refuse := func(_, _ []byte) (bool, error) {
		return false, errors.New("the referee data directory is not empty; move it away or choose another one")
	}
	if err := s.Log.Scan(nil, nil, refuse); err != nil {
		return err
	}
	return s.State.Scan(nil, nil, refuse)
}

// Bootstrap prepares the empty storage of one replica of a new cluster. writeGenesis
// writes the initial state, identically on all replicas. It must never be used for an
// existing cluster: the replica would count as a disk that holds the cluster's history.
func Bootstrap(storage Storage, genesisDigest [32]byte, writeGenesis func(kv.ReadWriter) error) error {
	if err := storage.requireEmpty(); err != nil {
		return err
	}
	state := storage.State.NewBatch()
	defer state.Close()
	if err := writeGenesis(state); err != nil {
		return err
	}
	writeStateMarker(state, genesisDigest, genesisEntryID)
	if err := state.Commit(kv.Sync); err != nil {
		return err
	}
	log := storage.Log.NewBatch()
	log.Set(logMetadataKey, wire.Encode(&logMetadata{
		genesisDigest: genesisDigest, initialized: true,
		term: genesisEntryID.Term, compacted: genesisEntryID, lastIndex: genesisEntryID.Index,
	}))
	return log.Commit(kv.Sync)
}

// stateMarker names the last entry applied to Storage.State.
type stateMarker struct {
	genesisDigest [32]byte
	applied       EntryID
}

func (m *stateMarker) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(m.genesisDigest[:])
	m.applied.Transcode(c)
}

func writeStateMarker(writer kv.Writer, genesisDigest [32]byte, applied EntryID) {
	writer.Set(stateMarkerKey, wire.Encode(&stateMarker{genesisDigest, applied}))
}

// readAppliedEntryID returns the zero EntryID if state is empty or incomplete.
func readAppliedEntryID(state kv.Reader, genesisDigest [32]byte) (EntryID, error) {
	marker := stateMarker{genesisDigest: genesisDigest}
	if err := readRecord(state, stateMarkerKey, &marker); err != nil {
		return EntryID{}, err
	}
	return marker.applied, checkGenesisDigest(marker.genesisDigest, genesisDigest)
}

// HasPartialState reports whether a state transfer into the storage was interrupted. A replica discards such a state.
func (s Storage) HasPartialState() (isPartial bool, _ error) {
	if _, err := s.State.Get(stateMarkerKey); !errors.Is(err, kv.ErrNotFound) {
		return false, err
	}
	err := s.State.Scan(nil, stateEnd, func(_, _ []byte) (bool, error) {
		isPartial = true
		return false, nil
	})
	return isPartial, err
}

// readRecord leaves record unchanged if key is absent.
func readRecord(reader kv.Reader, key []byte, record wire.Value) error {
	encoded, err := reader.Get(key)
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return wire.Decode(encoded, record)
}

func checkGenesisDigest(stored, expected [32]byte) error {
	if stored != expected {
		return fmt.Errorf("the data belongs to genesis %x, but the genesis names cluster %x; check both paths", stored,
			expected)
	}
	return nil
}
