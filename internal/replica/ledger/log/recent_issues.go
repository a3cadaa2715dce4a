package log

import (
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// recentIndexCount covers a second of 1,000 keys a second, each of which has two entries.
const recentIndexCount = 1 << 11

// recentIssues holds the latest Issue entries, which a replica reads several times within a second: for the members,
// the witnesses, the client and the address index. It is direct-mapped by ledger index. Copies of a Log share it.
type recentIssues [recentIndexCount]atomic.Pointer[RecentIssue]

// RecentIssue is an Issue entry with its decoded key record. Both are immutable.
type RecentIssue struct {
	Entry []byte
	Key   protocol.KeyRecord
	index uint64
}

// CacheIssue keeps the last entry of l, an Issue with key, in memory. The caller must not modify entry, or anything to
// which key refers.
func CacheIssue(l *Log, entry []byte, key *protocol.KeyRecord) {
	issue := &RecentIssue{Entry: entry, Key: *key, index: l.Size - 1}
	issue.Key.Hints = nil // The entry has none.
	l.recentIssues[issue.index%recentIndexCount].Store(issue)
}

// EvictIssue must precede the deletion of the entry at index.
func EvictIssue(l *Log, index uint64) {
	if l.FindRecentIssue(index) != nil {
		l.recentIssues[index%recentIndexCount].Store(nil)
	}
}

// FindRecentIssue returns nil unless the entry at index is an Issue that is in memory.
func (l *Log) FindRecentIssue(index uint64) *RecentIssue {
	if issue := l.recentIssues[index%recentIndexCount].Load(); issue != nil && issue.index == index && index < l.Size {
		return issue
	}
	return nil
}
