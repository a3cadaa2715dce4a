package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	entryPrefix   = 'e'
	segmentPrefix = 's'
	// entryOverheadBytes approximates the cost of an entry beyond its data.
	entryOverheadBytes = 32
	// chunksPerSegment and chunksInCache scale with Limits.ChunkBytes.
	chunksPerSegment = 4
	chunksInCache    = 16
)

var logMetadataKey = []byte{'m'}

// logMetadata is rewritten with every change to Storage.Log.
type logMetadata struct {
	genesisDigest [32]byte
	// initialized is set by Bootstrap and by a completed rejoin. It distinguishes a disk
	// that holds the cluster's history, however old, from a wiped or restored one.
	initialized bool
	term        uint64
	vote        ReplicaID
	// compacted precedes the first stored entry. It is zero while there is no state.
	compacted EntryID
	lastIndex uint64
}

func (m *logMetadata) Transcode(c *wire.Codec) {
	c.Version(formatVersion)
	c.Fixed(m.genesisDigest[:])
	c.Bool(&m.initialized)
	wire.Uint(c, &m.term)
	wire.Uint(c, &m.vote)
	m.compacted.Transcode(c)
	wire.Uint(c, &m.lastIndex)
}

// segment describes consecutive entries of one term. It is the unit of compaction, and
// lets a replica start without reading its entries.
type segment struct {
	first EntryID
	// byteCount includes entries that were truncated after they were appended.
	byteCount uint64
}

func (s *segment) Transcode(c *wire.Codec) {
	s.first.Transcode(c)
	wire.Uint(c, &s.byteCount)
}

// entry is a log entry whose index follows from its context.
type entry struct {
	term uint64
	data []byte
}

func (e *entry) Transcode(c *wire.Codec) {
	wire.Uint(c, &e.term)
	c.Bytes(&e.data, 1+MaxCommandSize)
}

func (e *entry) getSize() uint64 { return uint64(len(e.data)) + entryOverheadBytes }

// replicaLog is the Raft log. Changes are visible at once, and durable after flushWrites.
type replicaLog struct {
	logMetadata
	queue      *writeQueue
	chunkBytes uint64
	segments   []segment
	// cache holds a suffix of the log, including every entry that is not yet on disk.
	cache      []entry
	cacheBytes uint64
	// unwrittenCount is at least the number of entries that are not yet on disk.
	unwrittenCount int
	// queuedMetadata is the last metadata passed to queue.
	queuedMetadata logMetadata
}

func openLog(queue *writeQueue, genesisDigest [32]byte, chunkBytes uint64) (*replicaLog, error) {
	l := &replicaLog{logMetadata: logMetadata{genesisDigest: genesisDigest}, queue: queue, chunkBytes: chunkBytes}
	if err := readRecord(queue.store, logMetadataKey, &l.logMetadata); err != nil {
		return nil, err
	}
	if err := checkGenesisDigest(l.genesisDigest, genesisDigest); err != nil {
		return nil, err
	}
	l.queuedMetadata = l.logMetadata
	err := queue.store.Scan([]byte{segmentPrefix}, []byte{segmentPrefix + 1}, func(_, value []byte) (bool, error) {
		l.segments = append(l.segments, segment{})
		return true, wire.Decode(value, &l.segments[len(l.segments)-1])
	})
	if err == nil && l.lastIndex > l.compacted.Index && (len(l.segments) == 0 ||
		l.segments[0].first.Index != l.compacted.Index+1) {
		err = fmt.Errorf("log entry %d has no segment record", l.compacted.Index+1)
	}
	return l, err
}

func encodeLogKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, index)
}

// getEntryID requires an index from compacted.Index to lastIndex.
func (l *replicaLog) getEntryID(index uint64) EntryID {
	if index == l.compacted.Index {
		return l.compacted
	}
	return EntryID{Term: l.segments[l.countSegmentsThrough(index)-1].first.Term, Index: index}
}

func (l *replicaLog) countSegmentsThrough(index uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].first.Index > index })
}

func (l *replicaLog) getLast() EntryID { return l.getEntryID(l.lastIndex) }

func (l *replicaLog) containsEntryID(entryID EntryID) bool {
	return entryID.Index >= l.compacted.Index && entryID.Index <= l.lastIndex && l.getEntryID(entryID.Index) == entryID
}

// coversEntryID reports whether the log and the state together hold every entry through
// entryID that is or will be committed.
func (l *replicaLog) coversEntryID(entryID EntryID) bool {
	return entryID.Index < l.compacted.Index || l.containsEntryID(entryID)
}

func (l *replicaLog) countBytes() (total uint64) {
	for _, s := range l.segments {
		total += s.byteCount
	}
	return total
}

// readEntries returns the entries from index start, before end, up to maxBytes but at least one.
func (l *replicaLog) readEntries(start, end, maxBytes uint64) ([]entry, error) {
	var entries []entry
	var size uint64
	collect := func(e entry) bool {
		size += e.getSize()
		if size > maxBytes && len(entries) > 0 {
			return false
		}
		entries = append(entries, e)
		return true
	}
	cacheStart := l.lastIndex + 1 - uint64(len(l.cache))
	if diskEnd := min(end, cacheStart); start < diskEnd {
		more := true
		err := l.queue.store.Scan(encodeLogKey(entryPrefix, start), encodeLogKey(entryPrefix, diskEnd),
			func(key, value []byte) (bool, error) {
				if !bytes.Equal(key, encodeLogKey(entryPrefix, start)) {
					return false, nil
				}
				more = collect(entry{term: l.getEntryID(start).Term, data: bytes.Clone(value)})
				if more {
					start++
				}
				return more, nil
			})
		if err != nil || !more {
			return entries, err
		}
		if start < diskEnd {
			return nil, fmt.Errorf("log entry %d is missing from the disk", start)
		}
	}
	for start < end && collect(l.cache[start-cacheStart]) {
		start++
	}
	return entries, nil
}

// appendEntries replaces the log from firstIndex on.
func (l *replicaLog) appendEntries(firstIndex uint64, entries []entry) {
	l.truncateFrom(firstIndex)
	firstChanged := max(len(l.segments)-1, 0)
	for _, e := range entries {
		l.lastIndex++
		if last := len(l.segments) - 1; last < 0 || l.segments[last].first.Term != e.term ||
			l.segments[last].byteCount >= chunksPerSegment*l.chunkBytes {
			l.segments = append(l.segments, segment{first: EntryID{Term: e.term, Index: l.lastIndex}})
		}
		l.segments[len(l.segments)-1].byteCount += e.getSize()
		l.cacheBytes += e.getSize()
	}
	l.cache = append(l.cache, entries...)
	changed := slices.Clone(l.segments[firstChanged:])
	l.queue.addMutation(func(writer kv.Writer) {
		for offset, e := range entries {
			writer.Set(encodeLogKey(entryPrefix, firstIndex+uint64(offset)), e.data)
		}
		for _, s := range changed {
			writer.Set(encodeLogKey(segmentPrefix, s.first.Index), wire.Encode(&s))
		}
	})
	l.unwrittenCount += len(entries)
	l.flushWrites(func() {
		l.unwrittenCount -= len(entries)
		for l.cacheBytes > chunksInCache*l.chunkBytes && len(l.cache) > l.unwrittenCount {
			l.evictOldest()
		}
	})
}

func (l *replicaLog) evictOldest() {
	l.cacheBytes -= l.cache[0].getSize()
	l.cache[0] = entry{}
	l.cache = l.cache[1:]
}

func (l *replicaLog) truncateFrom(index uint64) {
	l.deleteRange(index, l.lastIndex+1)
	for ; l.lastIndex >= index && len(l.cache) > 0; l.lastIndex-- {
		l.cacheBytes -= l.cache[len(l.cache)-1].getSize()
		l.cache = l.cache[:len(l.cache)-1]
	}
	l.lastIndex = index - 1
	l.segments = l.segments[:l.countSegmentsThrough(l.lastIndex)]
}

func (l *replicaLog) deleteRange(start, end uint64) {
	if start < end {
		l.queue.addMutation(func(writer kv.Writer) {
			writer.DeleteRange(encodeLogKey(entryPrefix, start), encodeLogKey(entryPrefix, end))
			writer.DeleteRange(encodeLogKey(segmentPrefix, start), encodeLogKey(segmentPrefix, end))
		})
	}
}

// resetEntries empties the log and continues it after entryID.
func (l *replicaLog) resetEntries(entryID EntryID) {
	l.truncateFrom(l.compacted.Index + 1)
	l.compacted, l.lastIndex = entryID, entryID.Index
}

// compactSegments drops the oldest segments, down to minBytes or to the first that isKept accepts. isKept receives the
// segment's last index, and the size of the log that starts with it.
func (l *replicaLog) compactSegments(minBytes uint64, isKept func(lastIndex, logBytes uint64) bool) {
	previousIndex, total := l.compacted.Index, l.countBytes()
	for len(l.segments) > 1 {
		oldest, last := l.segments[0], l.segments[1].first.Index-1
		if total-oldest.byteCount < minBytes || isKept(last, total) {
			break
		}
		l.compacted = EntryID{Term: oldest.first.Term, Index: last}
		l.segments = l.segments[1:]
		total -= oldest.byteCount
	}
	for uint64(len(l.cache)) > l.lastIndex-l.compacted.Index {
		l.evictOldest()
	}
	if l.compacted.Index > previousIndex {
		// Pebble drops a file at once only if one deletion covers all of it. With adjacent ranges, more than half of
		// the deleted entries stayed on disk (journal/replica-memory.md).
		l.deleteRange(0, l.compacted.Index+1)
	}
	l.flushWrites(func() {})
}

// raiseTerm moves to term, without a vote, unless the current term is at least as high.
func (l *replicaLog) raiseTerm(term uint64) {
	if term > l.term {
		l.term, l.vote = term, 0
	}
}

// flushWrites calls done once all changes so far are durable.
func (l *replicaLog) flushWrites(done func()) {
	if l.logMetadata != l.queuedMetadata {
		l.queuedMetadata = l.logMetadata
		encoded := wire.Encode(&l.logMetadata)
		l.queue.addMutation(func(writer kv.Writer) { writer.Set(logMetadataKey, encoded) })
	}
	l.queue.flushWrites(done)
}
