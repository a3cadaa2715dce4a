// Package pebblekv implements kv.Store on disk. It is separate from package kv so that
// the outside checker and the SDK do not link Pebble.
package pebblekv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Profile selects the memory and compaction settings of a Pebble store.
type Profile int

const (
	// ProfileSmall minimizes resident memory, for hundreds of operators per machine.
	ProfileSmall Profile = iota
	// ProfileLarge suits a referee: a high write rate of incompressible values of
	// several kilobytes, which are kept in blob files so that compactions do not
	// rewrite them.
	ProfileLarge
	// ProfileLog is ProfileLarge without a block cache, for data that is appended, rarely read and soon deleted.
	// A value that is deleted before its memtable is full is written only to the write-ahead log.
	ProfileLog
)

// MinRewriteAge is the age from which a file of large values is rewritten without its deleted ones.
const MinRewriteAge = time.Minute

// Options configures Open.
type Options struct {
	Profile Profile
	// Logger receives Pebble's errors. Nil selects slog.Default.
	Logger *slog.Logger
	// OnMissingFile, if set, is called before failstop.Stop if a file or the directory has been deleted.
	OnMissingFile func()
	// scrubDelay replaces firstScrubDelay, unless it is zero.
	scrubDelay time.Duration
}

// Store is a kv.Store on disk. After a failed read, write or sync, a full disk or corruption,
// it passes the cause to failstop.Stop, so the failed call never returns.
type Store struct {
	pebbleReader
	db        *pebble.DB
	stopScrub context.CancelFunc
	scrubber  sync.WaitGroup
}

// Open opens the store in directory and creates it if it does not exist.
func Open(directory string, options Options) (*Store, error) {
	logger := pebbleLogger{logger: options.Logger, directory: directory, onMissingFile: options.OnMissingFile}
	if logger.logger == nil {
		logger.logger = slog.Default()
	}
	if err := fileio.CreateDirectory(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create store directory: %w", err)
	}
	settings := buildPebbleSettings(options.Profile)
	settings.Logger = logger
	settings.FS = failStopFS{walChecksumFS{ownerFS{vfs.Default}}, logger}
	if options.Profile != ProfileSmall {
		settings.FS = tableBufferFS{settings.FS}
	}
	settings.EventListener = &pebble.EventListener{
		BackgroundError: logger.reportBackgroundError,
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			logger.Fatalf("file %s is corrupt: %v", info.Path, info.Details)
		},
	}
	db, err := openDatabase(directory, settings)
	if errors.Is(err, pebble.ErrDBNotPristine) {
		err = fmt.Errorf("the file marker.format-version.* is missing: %w", err)
	}
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("store %s is locked by another process; stop that process first: %w", directory, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w; if it is corrupt, move the data directory away, keep it, and restart "+
			"the node", directory, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	store := &Store{pebbleReader: pebbleReader{db, logger}, db: db, stopScrub: cancel}
	scrub := newScrubber(store.pebbleReader, filepath.Join(directory, scrubCursorFileName))
	store.scrubber.Go(func() { scrub.scrubRows(ctx, cmp.Or(options.scrubDelay, firstScrubDelay)) })
	return store, nil
}

// openDatabase verifies the files under the directory's lock, which the result then holds.
func openDatabase(directory string, settings *pebble.Options) (*pebble.DB, error) {
	lock, err := pebble.LockDirectory(directory, settings.FS)
	if err != nil {
		return nil, err
	}
	defer lock.Close() // pebble.Open takes its own reference.
	settings.Lock = lock
	if err := verifyFiles(directory, settings); err != nil {
		return nil, err
	}
	if err := removeUnusedFiles(settings.FS, directory); err != nil {
		return nil, err
	}
	return pebble.Open(directory, settings)
}

func buildPebbleSettings(profile Profile) *pebble.Options {
	settings := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble reserves the two memtables from the cache, which leaves 1 MiB for blocks.
		CacheSize:    2 << 20,
		MemTableSize: 512 << 10,
		MaxOpenFiles: computeMaxOpenFileCount(profile),
	}
	settings.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if profile == ProfileSmall {
		// This is the default scheduler without its 100 ms ticker, which only watches for a higher
		// concurrency limit. The limit here is always 1 (journal/large-pools.md).
		settings.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
		// Keys are random, so every few memtables rewrite this whole level (journal/operator-storage.md).
		settings.LBaseMaxBytes = 8 << 20
		return settings
	}
	// Pebble reserves the two memtables from the cache, which leaves 32 MiB for blocks (journal/referee-load.md).
	settings.CacheSize = 96 << 20
	settings.MemTableSize = 32 << 20
	garbageRatio := 0.04 // journal/pruning.md
	if profile == ProfileLog {
		garbageRatio = 0.1
		settings.CacheSize = 16 << 20
	}
	settings.MemTableStopWritesThreshold = 4
	// Pebble divides the open files among the shards, of which there is one per core by default.
	settings.Experimental.FileCacheShards = 2
	settings.L0StopWritesThreshold = 64
	settings.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	settings.TargetFileSizes[0] = 8 << 20
	for level := range settings.Levels {
		settings.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		settings.Levels[level].IndexBlockSize = 32 << 10
	}
	settings.Experimental.EnableColumnarBlocks = func() bool { return true }
	settings.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           1024,
			MaxBlobReferenceDepth: 100,
			RewriteMinimumAge:     MinRewriteAge,
			TargetGarbageRatio:    garbageRatio,
		}
	}
	return settings
}

// NewBatch implements kv.Store.
func (p *Store) NewBatch() kv.Batch {
	batch := p.db.NewIndexedBatch()
	return &pebbleBatch{pebbleReader: pebbleReader{batch, p.logger}, batch: batch}
}

// NewSnapshot implements kv.Store.
func (p *Store) NewSnapshot() kv.Snapshot {
	return pebbleSnapshot{pebbleReader{p.db.NewSnapshot(), p.logger}}
}

// Sync implements kv.Store.
func (p *Store) Sync() error {
	return p.db.LogData(nil, pebble.Sync)
}

// CompactRange implements kv.Compactor. It does not copy large values, whose files Pebble rewrites afterwards.
func (p *Store) CompactRange(ctx context.Context, start, end []byte) error {
	return p.db.Compact(ctx, start, end, false)
}

// Close implements kv.Store.
func (p *Store) Close() error {
	p.stopScrub()
	p.scrubber.Wait()
	return p.db.Close()
}

type pebbleReader struct {
	source pebble.Reader
	logger pebbleLogger
}

func (r pebbleReader) Get(key []byte) ([]byte, error) {
	defer func() { r.logger.stopOnPanic(recover()) }()
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, kv.ErrNotFound
	}
	if err != nil {
		return nil, r.logger.stopOnReadError(err)
	}
	value = bytes.Clone(value)
	return value, r.logger.stopOnReadError(closer.Close())
}

func (r pebbleReader) Scan(start, end []byte, visit kv.Visitor) (err error) {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	isVisiting := false
	defer func() {
		if !isVisiting { // A panic of visit says nothing about the files.
			r.logger.stopOnPanic(recover())
		}
	}()
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return r.logger.stopOnReadError(err)
	}
	defer func() { err = cmp.Or(err, r.logger.stopOnReadError(iterator.Close())) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return r.logger.stopOnReadError(err)
		}
		isVisiting = true
		more, err := visit(iterator.Key(), value)
		if isVisiting = false; !more || err != nil {
			return err
		}
	}
	return nil
}

type pebbleSnapshot struct {
	pebbleReader
}

func (s pebbleSnapshot) Close() {
	_ = s.source.Close() // Closing a snapshot does no I/O.
}

type pebbleBatch struct {
	pebbleReader
	batch *pebble.Batch
	err   error
}

func (b *pebbleBatch) Set(key, value []byte) {
	b.err = errors.Join(b.err, b.batch.Set(key, value, nil))
}

func (b *pebbleBatch) Delete(key []byte) {
	b.err = errors.Join(b.err, b.batch.Delete(key, nil))
}

func (b *pebbleBatch) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		b.err = errors.Join(b.err, b.batch.DeleteRange(start, end, nil))
	}
}

func (b *pebbleBatch) Commit(durability kv.Durability) error {
	defer b.Close()
	if durability == kv.Sync && b.batch.Empty() {
		// Pebble skips the sync of an empty batch.
		b.err = errors.Join(b.err, b.batch.LogData(nil, nil))
	}
	if b.err != nil {
		return b.err
	}
	return b.batch.Commit(&pebble.WriteOptions{Sync: bool(durability)})
}

func (b *pebbleBatch) Close() {
	if b.batch != nil {
		_ = b.batch.Close() // Fails only when called twice.
		b.batch, b.source = nil, nil
	}
}

type pebbleLogger struct {
	logger        *slog.Logger
	directory     string
	onMissingFile func()
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error("storage error", "directory", l.directory, "error", fmt.Sprintf(format, args...))
}

// Fatalf never returns, as Pebble requires.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	isMissingFile := func(argument any) bool {
		err, _ := argument.(error)
		return errors.Is(err, os.ErrNotExist)
	}
	if l.onMissingFile != nil && slices.ContainsFunc(args, isMissingFile) {
		l.onMissingFile()
	}
	failstop.Stop(fmt.Errorf("storage failed in %s: %s; free disk space, or move a damaged data directory away and "+
		"keep it, then start again", l.directory, fmt.Sprintf(format, args...)))
}

// reportBackgroundError stops the process on errors that Pebble would retry forever.
func (l pebbleLogger) reportBackgroundError(err error) {
	fatalErrors := []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EIO, syscall.EROFS}
	if pebble.IsCorruptionError(err) ||
		slices.ContainsFunc(fatalErrors, func(fatal error) bool { return errors.Is(err, fatal) }) {
		l.Fatalf("%v", err)
	}
	l.Errorf("%v", err)
}
