// Package headerlog keeps the dealers' headers of an operator's open sessions in an append-only log with group commit.
//
// A write starts at once, outside the event loop, so the end of the process loses nothing that the kernel has received.
// A power loss can lose the entries of the last SyncInterval. Damage loses only the entries that it touches, and
// convicts nobody, because evidence needs the dealer's signature. See journal/operator-storage.md.
package headerlog

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// SyncInterval is the longest time from an entry to the start of its sync, and the shortest between the starts of two
	// syncs. The first entry after such an interval is synced at once.
	SyncInterval = 250 * time.Millisecond
	// deletionDelay is long, because a lost deletion only makes the member compare the headers again.
	deletionDelay = 5 * time.Second
	// A file is replaced by one with only the live entries once it exceeds both minCompactionSize and compactionFactor
	// times their size.
	minCompactionSize = 2 << 20
	compactionFactor  = 4
)

// Log is a deterministic state machine, whose methods must be called inside the loop. It offloads one write at a time.
type Log struct {
	directory filedir.Directory
	loop      eventloop.Loop
	onFailure func(error)

	// frames holds the frame of each live entry by its context, and liveSize their total size.
	frames   map[protocol.Digest][]byte
	liveSize int
	// queued holds the frames that await the next write. Deletions alone do not set isWriteDue at once.
	queued     []byte
	isWriteDue bool
	// needsCompaction makes the next write start a file. No process appends to the file of an earlier one.
	needsCompaction bool

	// sequences lists the files in ascending order. fileName and fileSize are those of the last one.
	sequences []uint64
	fileName  string
	fileSize  int64
	// isWriting stays set after a failure.
	isWriting                bool
	hasUnsyncedFrame         bool
	nextSyncTime             time.Duration
	syncTimer, deletionTimer eventloop.Timer
}

// Open reads the log, and returns its live entries. onFailure receives the error that ends all writes.
func Open(directory filedir.Directory, loop eventloop.Loop, onFailure func(error)) (*Log, []*Entry, error) {
	l := &Log{directory: directory, loop: loop, onFailure: onFailure, frames: make(map[protocol.Digest][]byte),
		needsCompaction: true}
	if err := l.readFiles(); err != nil {
		return nil, nil, fmt.Errorf("read the header log: %w", err)
	}
	return l, slices.Collect(iterateEntries(l.concatenateFrames())), nil
}

func (l *Log) readFiles() error {
	sizes, err := l.directory.ListFiles()
	if err != nil {
		return err
	}
	for name := range sizes {
		if sequence, isLogFile := parseFileName(name); isLogFile {
			l.sequences = append(l.sequences, sequence)
		}
	}
	slices.Sort(l.sequences)
	for _, sequence := range l.sequences {
		name := formatFileName(sequence)
		content, err := l.directory.ReadFile(name, 0, sizes[name])
		if err != nil {
			return err
		}
		for entry := range iterateEntries(content) {
			l.applyEntry(entry)
		}
	}
	return nil
}

// HasEntry reports whether the session with context has a live entry.
func (l *Log) HasEntry(context protocol.Digest) bool { return l.frames[context] != nil }

// PutEntry replaces the entry with the same context.
func (l *Log) PutEntry(entry *Entry) {
	l.queueFrame(l.applyEntry(entry))
	if now := l.loop.Now(); !l.isWriteDue && !l.hasUnsyncedFrame && now < l.nextSyncTime {
		l.nextSyncTime = now + SyncInterval
	}
	l.isWriteDue = true
	l.startWrite()
}

// DeleteEntry drops the entry with context. The deletion is written with the next entry, or after deletionDelay.
func (l *Log) DeleteEntry(context protocol.Digest) {
	if !l.HasEntry(context) {
		return
	}
	l.queueFrame(l.applyEntry(&Entry{Context: context}))
	if l.deletionTimer == nil {
		l.deletionTimer = l.loop.Schedule(deletionDelay, func() {
			l.deletionTimer, l.isWriteDue = nil, l.needsCompaction || len(l.queued) > 0
			l.startWrite()
		})
	}
}

func (l *Log) applyEntry(entry *Entry) (frame []byte) {
	frame = encodeFrame(entry)
	l.liveSize -= len(l.frames[entry.Context])
	if len(entry.Headers) == 0 {
		delete(l.frames, entry.Context)
	} else {
		l.frames[entry.Context] = frame
		l.liveSize += len(frame)
	}
	return frame
}

// queueFrame bounds the queue of a stalled disk too, because a compaction needs only the live entries.
func (l *Log) queueFrame(frame []byte) {
	size := l.fileSize + int64(len(l.queued)+len(frame))
	l.needsCompaction = l.needsCompaction || size > int64(max(minCompactionSize, compactionFactor*l.liveSize))
	switch {
	case l.needsCompaction:
		l.queued = nil
	case l.queued == nil:
		l.queued = slices.Clip(frame)
	default:
		l.queued = append(l.queued, frame...)
	}
}

func (l *Log) concatenateFrames() []byte {
	content := make([]byte, 0, l.liveSize)
	compareContexts := func(a, b protocol.Digest) int { return bytes.Compare(a[:], b[:]) }
	for _, context := range slices.SortedFunc(maps.Keys(l.frames), compareContexts) {
		content = append(content, l.frames[context]...)
	}
	return content
}

// startWrite offloads the write or the sync that is due, or schedules the next sync.
func (l *Log) startWrite() {
	if l.isWriting || !l.isWriteDue && !l.hasUnsyncedFrame {
		return
	}
	syncDelay := l.nextSyncTime - l.loop.Now()
	switch {
	case l.isWriteDue && l.needsCompaction:
		l.startCompaction()
	case l.isWriteDue || syncDelay <= 0:
		l.startAppend(syncDelay <= 0)
	case l.syncTimer == nil:
		l.syncTimer = l.loop.Schedule(syncDelay, func() {
			l.syncTimer = nil
			l.startWrite()
		})
	}
}

func (l *Log) startAppend(durability kv.Durability) {
	name, offset, data := l.fileName, l.fileSize, l.queued
	l.fileSize += int64(len(data))
	l.offloadWrite(durability, func() error { return l.directory.WriteFile(name, offset, data, durability) })
}

// startCompaction removes the earlier files only once the new one is durable, and the oldest first.
func (l *Log) startCompaction() {
	earlier, data, sequence := l.sequences, l.concatenateFrames(), uint64(1)
	if len(earlier) > 0 {
		sequence += earlier[len(earlier)-1]
	}
	name := formatFileName(sequence)
	l.sequences, l.fileName, l.fileSize, l.needsCompaction = []uint64{sequence}, name, int64(len(data)), false
	l.offloadWrite(kv.Sync, func() error {
		err := l.directory.WriteFile(name, 0, data, kv.Sync)
		for index := 0; index < len(earlier) && err == nil; index++ {
			err = l.directory.RemoveFile(formatFileName(earlier[index]))
		}
		return err
	})
}

func (l *Log) offloadWrite(durability kv.Durability, write func() error) {
	l.isWriting, l.queued, l.isWriteDue, l.hasUnsyncedFrame = true, nil, false, durability == kv.NoSync
	if durability == kv.Sync {
		eventloop.StopTimer(l.syncTimer)
		l.syncTimer, l.nextSyncTime = nil, l.loop.Now()+SyncInterval
	}
	var err error
	l.loop.Offload(func() { err = write() }, func() {
		if err != nil {
			l.onFailure(fmt.Errorf("write the header log: %w", err))
			return
		}
		l.isWriting = false
		l.startWrite()
	})
}
