package writeback

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// keyRange is [start, end). An empty end is unbounded.
type keyRange struct{ start, end string }

func (r keyRange) containsKey(key string) bool { return key >= r.start && (r.end == "" || key < r.end) }

// layer holds the net effect of a sequence of mutations: first the deletedRanges, then the values. It implements
// kv.Writer. The zero value is empty.
type layer struct {
	deletedRanges []keyRange
	// values holds nil for a deleted key. Its slices are immutable.
	values map[string][]byte
	// size estimates the memory of the layer in bytes.
	size int
}

// mutationOverhead is the memory of a mutation besides its key and its value.
const mutationOverhead = 64

// Set implements kv.Writer.
func (l *layer) Set(key, value []byte) { l.putValue(string(key), append([]byte{}, value...)) }

// Delete implements kv.Writer.
func (l *layer) Delete(key []byte) { l.putValue(string(key), nil) }

// DeleteRange implements kv.Writer.
func (l *layer) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		l.deleteRange(keyRange{string(start), string(end)})
	}
}

func (l *layer) putValue(key string, value []byte) {
	if l.values == nil {
		l.values = make(map[string][]byte)
	}
	if previous, found := l.values[key]; found {
		l.size -= len(key) + len(previous) + mutationOverhead
	}
	l.values[key] = value
	l.size += len(key) + len(value) + mutationOverhead
}

func (l *layer) deleteRange(deleted keyRange) {
	maps.DeleteFunc(l.values, func(key string, _ []byte) bool { return deleted.containsKey(key) })
	l.deletedRanges = append(l.deletedRanges, deleted)
	l.size += len(deleted.start) + len(deleted.end) + mutationOverhead
}

// mergeLayer adds the mutations of later, except for its values outside bounds.
func (l *layer) mergeLayer(later *layer, bounds keyRange) {
	for _, deleted := range later.deletedRanges {
		l.deleteRange(deleted)
	}
	for key, value := range later.values {
		if bounds.containsKey(key) {
			l.putValue(key, value)
		}
	}
}

// findValue reports whether the layer decides the value of key, which is nil if it deletes key.
func (l *layer) findValue(key []byte) (value []byte, isDecided bool) {
	if value, found := l.values[string(key)]; found {
		return value, true
	}
	return nil, slices.ContainsFunc(l.deletedRanges, func(r keyRange) bool { return r.containsKey(string(key)) })
}

// listKeys returns the keys of l.values within bounds, in ascending order.
func (l *layer) listKeys(bounds keyRange) (keys []string) {
	for key := range l.values {
		if bounds.containsKey(key) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, strings.Compare)
	return keys
}

func (l *layer) writeMutations(writer kv.Writer) {
	for _, deleted := range l.deletedRanges {
		writer.DeleteRange([]byte(deleted.start), []byte(deleted.end))
	}
	for _, key := range l.listKeys(keyRange{}) {
		if value := l.values[key]; value == nil {
			writer.Delete([]byte(key))
		} else {
			writer.Set([]byte(key), value)
		}
	}
}

// layeredReader implements kv.Reader for base with the mutations of top.
type layeredReader struct {
	top  *layer
	base kv.Reader
}

func copyValue(value []byte) ([]byte, error) {
	if value == nil {
		return nil, kv.ErrNotFound
	}
	return bytes.Clone(value), nil
}

// Get implements kv.Reader.
func (r layeredReader) Get(key []byte) ([]byte, error) {
	if value, isDecided := r.top.findValue(key); isDecided {
		return copyValue(value)
	}
	return r.base.Get(key)
}

// Scan implements kv.Reader.
func (r layeredReader) Scan(start, end []byte, visit kv.Visitor) error {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	keys, more := r.top.listKeys(keyRange{string(start), string(end)}), true
	// visitTop visits the remaining keys of r.top that are within bounds.
	visitTop := func(bounds keyRange) (err error) {
		for ; more && err == nil && len(keys) > 0 && bounds.containsKey(keys[0]); keys = keys[1:] {
			if value := r.top.values[keys[0]]; value != nil {
				more, err = visit([]byte(keys[0]), value)
			}
		}
		return err
	}
	err := r.base.Scan(start, end, func(key, value []byte) (bool, error) {
		err := visitTop(keyRange{end: string(key)})
		if _, isDecided := r.top.findValue(key); more && err == nil && !isDecided {
			more, err = visit(key, value)
		}
		return more, err
	})
	if err != nil {
		return err
	}
	return visitTop(keyRange{})
}
